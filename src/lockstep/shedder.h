#pragma once

#include <optional>

#include "base/time.h"

namespace abreast::lockstep {

// Decides when input that has waited too long is better dropped.
//
// A request that waits over 200 ms is sent again by its client, and then so is its answer. That
// triples the work, so a pair that has once fallen so far behind never catches up by itself. A
// dropped request is sent again too, but has cost nothing. A backlog that is shrinking, as after a
// failover, is left alone.
class Shedder {
 public:
  bool admits(Duration waited, Time now) {
    if (waited < kLongestWait) {
      *this = {};
    } else if (!since_ || now > *since_ + 2 * kJudgedOver) {
      watch(waited, now);
    } else if (now > *since_ + kJudgedOver) {
      shedding_ |= waited > waited_then_ - kJudgedOver / 10;
      watch(waited, now);
    }
    return !shedding_;
  }

 private:
  static constexpr Duration kLongestWait = 80ms;
  static constexpr Duration kJudgedOver = 50ms;

  void watch(Duration waited, Time now) {
    since_ = now;
    waited_then_ = waited;
  }

  std::optional<Time> since_;
  Duration waited_then_{};
  bool shedding_ = false;
};

}  // namespace abreast::lockstep
