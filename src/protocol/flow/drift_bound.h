// How far the twins' memory may differ. After a takeover all of that crosses the link to a keeper
// before any answer leaves, so the bound follows what the link has been seen to carry.
#pragma once

#include <algorithm>

#include "protocol/flow/tuning.h"

namespace abreast::replica {

class DriftBound {
 public:
  // The link `is_limit` while the image waits for nothing else.
  void update(Time now, double bytes_per_second, bool is_limit) {
    if (!is_limit) unlimited_at_ = now;
    const double carried = bytes_per_second * (1.0 * kDriftCrossesWithin / 1s);
    const bool is_measured = now > unlimited_at_ + kMeasuredAfter && bytes_per_second > 0;
    bytes_ = std::clamp(is_measured ? carried : std::max(bytes_, carried), kLeastBytes,
                        double{tuning::kMaxStaleBytes});
  }
  uint64_t bytes() const { return static_cast<uint64_t>(bytes_); }

 private:
  static constexpr Duration kDriftCrossesWithin = 400ms;
  static constexpr Duration kMeasuredAfter = 3 * tuning::kAveragingTime;
  static constexpr double kLeastBytes = 1 << 20;

  double bytes_ = tuning::kMaxStaleBytes;
  Time unlimited_at_{};
};

}  // namespace abreast::replica
