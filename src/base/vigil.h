// How a thread that answers wait for passes the time until its next job.
//
// Linux may wake a thread that is seldom busy on the core of one that spins, where it waits for the
// next tick: 4 ms. One that doesn't sleep keeps a core of its own. So while jobs come close
// together it spins from each to the next. journal/threads-stay-awake-between-commits.md
#pragma once

#include <sched.h>

#include "base/time.h"

namespace abreast {

class Vigil {
 public:
  // It always polls for `spin`, and bridges gaps of several times that. With 0 it only sleeps.
  explicit Vigil(Duration spin) : spin_(spin) {}

  // Polls `has_work()`, and calls `sleep()` if that takes too long.
  template <typename Timepiece = Clock>
  void wait(auto has_work, auto sleep) {
    const Time began = Timepiece::now();
    const Time sleep_at = began + (last_gap_ < kSpinsInGap * spin_ ? kSpinsInGap * spin_ : spin_);
    while (!has_work()) {
      if (Timepiece::now() >= sleep_at) {
        sleep();
        break;
      }
      sched_yield();  // the thread that it waits for may have this core too
    }
    // Jobs come in bursts, and only the gaps between those tell of the next.
    if (const Duration gap = Timepiece::now() - began; gap > spin_) last_gap_ = gap;
  }

 private:
  static constexpr int kSpinsInGap = 5;

  const Duration spin_;
  Duration last_gap_ = Duration::max();
};

}  // namespace abreast
