// Before the server is given a file of which the image will have no copy, the primary's guest asks
// whether the backup's can open an equal one. Questions and answers may be lost, so the guest asks
// again until it has an answer, or there is no backup.
#pragma once

#include <array>
#include <cstdint>

namespace abreast::wire {

struct FileQuestion {
  static constexpr uint8_t kNumbers = 32;  // enough, since only one is open at a time

  uint8_t number = 0;
  uint8_t is_last_chance = 0;  // only an earlier runtime says so, to its own twin
  std::array<uint8_t, 32> key{};
  std::array<char, 4096> path{};  // ends with a zero
};

// Each batch has the latest.
struct FileAnswer {
  uint8_t has_backup : 1 = 0;  // that could take over from this batch
  uint8_t is_given : 1 = 0;    // Without one: another machine may get this state all the same
  uint8_t has_file : 1 = 0;
  uint8_t number : 5 = 0;  // the question's
};

}  // namespace abreast::wire
