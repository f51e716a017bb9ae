#pragma once

#include <unistd.h>

#include <cctype>
#include <cstdio>
#include <string>

#include "base/time.h"

namespace abreast::cli {

// One line that is redrawn on a terminal. Elsewhere, a line for each change, but only now and then
// if just its figures have changed.
class Progress {
 public:
  ~Progress() { redraw(""); }

  void show(const std::string& line) {
    redraw(line.substr(0, kMaxRedrawnColumns));
    if (on_terminal_ || line == logged_) return;
    if (Clock::now() < log_at_ && without_figures(line) == without_figures(logged_)) return;
    std::fprintf(stderr, "%s\n", line.c_str());
    logged_ = line;
    log_at_ = Clock::now() + kLogAtMostEvery;
  }

 private:
  static constexpr Duration kLogAtMostEvery = 1s;
  static constexpr size_t kMaxRedrawnColumns = 79;

  static std::string without_figures(std::string line) {
    std::erase_if(line, [](unsigned char character) { return std::isdigit(character) != 0; });
    return line;
  }

  void redraw(const std::string& line) const {
    if (on_terminal_) std::fprintf(stderr, "\r\033[K%s", line.c_str());
  }

  const bool on_terminal_ = isatty(STDERR_FILENO) != 0;
  std::string logged_;
  Time log_at_{};
};

}  // namespace abreast::cli
