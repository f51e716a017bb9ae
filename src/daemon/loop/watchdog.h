// Ends a process whose main loop is stuck, so that it can be started again, but never one that may
// have the only state. So silence alone is no reason, as it would be to systemd's watchdog.
#pragma once

#include <functional>
#include <thread>

#include "base/time.h"

namespace abreast::daemon {

// A main loop that has not come round for this long.
inline constexpr Duration kLoopIsStuckAfter = 2s;

class Watchdog {
 public:
  // All are called on the watchdog's thread, and only while it exists.
  struct Loop {
    std::function<bool()> is_stuck;
    // Asked only of one that has been stuck at 60 looks in a row. It may throw, which means no.
    std::function<bool()> can_be_spared;
    std::function<void()> end = end_process;
  };

  explicit Watchdog(Loop loop, Duration look_every = 1s);

 private:
  static void end_process();

  std::jthread thread_;
};

}  // namespace abreast::daemon
