#pragma once

#include <algorithm>
#include <array>
#include <bit>
#include <cstdint>

#include "base/time.h"

namespace abreast {

// Counts durations in buckets that double, from 1/32 ms to 2048 ms. Cheap enough for each request.
class Histogram {
 public:
  // One more bucket takes whatever is beyond these.
  static constexpr size_t kBounds = 17;
  using Counts = std::array<uint64_t, kBounds + 1>;

  // The longest duration that a bucket takes.
  static constexpr Duration bound(size_t bucket) { return kFirstBound * (int64_t{1} << bucket); }

  void add(Duration duration, uint32_t times = 1) {
    auto firsts = static_cast<uint64_t>((std::max(duration, 1ns) - 1ns) / kFirstBound);
    counts_[std::min<size_t>(std::bit_width(firsts), kBounds)] += times;
    sum_ += duration * times;
  }

  const Counts& counts() const { return counts_; }
  Duration sum() const { return sum_; }

 private:
  static constexpr Duration kFirstBound = 31'250ns;

  Duration sum_{};
  Counts counts_{};
};

}  // namespace abreast
