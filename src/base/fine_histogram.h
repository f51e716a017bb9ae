#pragma once

#include <algorithm>
#include <bit>
#include <cmath>
#include <vector>

#include "base/time.h"

namespace abreast {

// Counts durations in constant memory. A percentile is never too low, and too high by less than one
// part in 2 to the power of `precision_bits`.
class FineHistogram {
 public:
  FineHistogram() = default;
  explicit FineHistogram(int precision_bits) : precision_bits_(precision_bits) {}

  void add(Duration duration, uint32_t times = 1) {
    auto nanoseconds = static_cast<uint64_t>(std::max(duration, 0ns).count());
    int shift = std::max(0, static_cast<int>(std::bit_width(nanoseconds)) - precision_bits_ - 1);
    size_t bucket = (size_t{1} << precision_bits_) * shift + (nanoseconds >> shift);
    if (bucket >= buckets_.size()) buckets_.resize(bucket + 1);
    buckets_[bucket] += times;
    count_ += times;
    max_ = std::max(max_, duration);
  }

  uint64_t count() const { return count_; }
  Duration max() const { return max_; }

  // The least duration that at least `fraction` of all are within. Zero if there are none.
  Duration percentile(double fraction) const {
    auto wanted = static_cast<uint64_t>(std::ceil(fraction * static_cast<double>(count_)));
    uint64_t seen = 0;
    for (size_t bucket = 0; bucket < buckets_.size(); ++bucket) {
      seen += buckets_[bucket];
      if (seen >= wanted) return std::min(max_, top_of(bucket));
    }
    return max_;
  }

  // Calls `visit(the longest duration that it stands for, count)` for each bucket that is in use.
  template <typename Visit>
  void for_each_bucket(Visit visit) const {
    for (size_t bucket = 0; bucket < buckets_.size(); ++bucket) {
      if (buckets_[bucket] > 0) visit(std::min(max_, top_of(bucket)), buckets_[bucket]);
    }
  }

 private:
  Duration top_of(size_t bucket) const {
    size_t shift = std::max<size_t>(bucket >> precision_bits_, 1) - 1;
    return Duration(((bucket - (shift << precision_bits_) + 1) << shift) - 1);
  }

  int precision_bits_ = 7;
  std::vector<uint64_t> buckets_;
  uint64_t count_ = 0;
  Duration max_{};
};

}  // namespace abreast
