// Tells how long frames had lain unread at one moment of the node's clock.
//
// The kernel stamps them with the time of day. The node subtracts an age from its own time to learn
// when a frame came, so an age that was too great would put a probe's answer before its request.
#pragma once

#include <algorithm>

#include "base/time.h"

namespace abreast::daemon {

class FrameAges {
 public:
  // The time of day is read first, so that a pause between the readings makes frames seem younger.
  explicit FrameAges(Time now) : wall_clock_(wall_clock()) { wall_clock_ -= Clock::now() - now; }

  Duration of(Duration arrived_at) const { return std::max(wall_clock_ - arrived_at, Duration{}); }

 private:
  Duration wall_clock_;  // as it was at `now`
};

}  // namespace abreast::daemon
