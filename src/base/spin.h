#pragma once

#include "base/time.h"

namespace abreast {

// Polls until `met()` or for about `longest`, and says which. It seldom reads the clock, since that
// takes time from whatever shares the core.
template <typename Timepiece = Clock, typename Condition>
bool spin_until(Condition met, Duration longest) {
  constexpr int kPollsPerLookAtClock = 64;
  for (auto end = Timepiece::now() + longest; Timepiece::now() < end;) {
    for (int poll = 0; poll < kPollsPerLookAtClock; ++poll) {
      if (met()) return true;
      __builtin_ia32_pause();
    }
  }
  return met();
}

}  // namespace abreast
