#pragma once
#include <atomic>
#include <cstdio>
#include <string>
#include "base/time.h"
namespace abreast {
// Milliseconds in each second, or thousands of things, by a letter.
inline std::atomic<int64_t> tallies[128];
struct Tally {
  char letter;
  Time began = Clock::now();
  ~Tally() { tallies[int(letter)] += (Clock::now() - began) / 1us; }
};
inline void show_tallies() {
  static Time shown = Clock::now();
  const int64_t ms = (Clock::now() - shown) / 1ms;
  if (ms < 1000) return;
  shown = Clock::now();
  std::string line;
  for (int letter = 0; letter < 128; ++letter) {
    if (int64_t each = tallies[letter].exchange(0) / ms; each > 4) line += std::string(" ") + char(letter) + std::to_string(each);
  }
  fprintf(stderr, "TALLY %ld%s\n", time(nullptr), line.c_str());
}
}  // namespace abreast
