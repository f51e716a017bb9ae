// For how long clients' packets are left to gather, because there are so many.
//
// Each batch costs both guests and both loops as much as several requests do. So once batches
// would follow each other without a break, they are made larger. journal/the-main-loops-costs.md
#pragma once

#include <algorithm>

#include "protocol/flow/average.h"

namespace abreast::daemon {

class Gathering {
 public:
  // Threads that don't spin must be woken for each batch, which costs far more.
  explicit Gathering(bool spins)
      : from_(spins ? replica::tuning::kGatherFromPacketsPerSecond
                    : replica::tuning::kGatherAsleepFromPacketsPerSecond) {}

  // Call it when the port has been emptied, with the count of all packets so far.
  Duration after(uint64_t packets, Time now) {
    if (now < measured_at_ + kMeasureEvery) return time_;
    measured_at_ = now;
    rate_.update(now, static_cast<double>(packets));
    const double excess = std::max(rate_.per_second() / from_ - 1, 0.0);
    time_ = std::min(duration_cast<Duration>(excess * replica::tuning::kGatherForAsManyAgain),
                     replica::tuning::kLongestGather);
    return time_;
  }

 private:
  static constexpr Duration kMeasureEvery = 1ms;

  double from_;
  replica::AverageRate rate_;
  Time measured_at_{};
  Duration time_{};
};

}  // namespace abreast::daemon
