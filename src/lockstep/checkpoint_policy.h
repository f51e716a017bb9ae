#pragma once

#include <algorithm>

#include "base/time.h"

namespace abreast::lockstep {

// Says when the next checkpoint may begin.
//
// A mismatch after a quiet spell gets its checkpoint at once. In a storm checkpoints follow each
// other at a fixed spacing, and so the pair behaves as if it were periodic until the storm passes.
// A guest that is nearly saturated takes long to make up for a pause, so the next one waits for
// that. Nothing is remembered beyond the last checkpoint, so there is no throttle that could grow.
class CheckpointPolicy {
 public:
  explicit CheckpointPolicy(Duration spacing) : spacing_(spacing) {}

  Time earliest() const { return earliest_; }
  // `backlog` is how far the slower guest is behind its input.
  Time earliest_with(Duration backlog) const {
    return backlog > kSmallBacklog ? earliest_ + kLongestRest : earliest_;
  }

  void committed(Time began, Time cut, Time now) {
    // All output waits from cut to commit. Leave it at least as long again to flow.
    earliest_ = std::max(began + spacing_, now + std::min(now - cut, kLongestRest));
  }

 private:
  static constexpr Duration kLongestRest = 50ms;
  static constexpr Duration kSmallBacklog = 2ms;

  Duration spacing_;
  Time earliest_{};
};

}  // namespace abreast::lockstep
