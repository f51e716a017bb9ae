// Walks a guest's image over and over, a slice at a time, on a fixed share of the caller's time.
#pragma once

#include <algorithm>
#include <utility>

#include "base/time.h"
#include "io/dirty/existing_extents.h"

namespace abreast::dirty {

class Patrol {
 public:
  struct Pace {
    checkpoint::PageNumber pages_in_slice;  // a power of two
    int times_as_long_at_rest;              // as at work
    Duration shortest_lap;
  };

  Patrol(int image_fd, Pace pace) : image_fd_(image_fd), pace_(pace) {}

  // Calls `visit` with the slices that are due. Each begins with a page that exists.
  template <typename Visit>
  void advance(Visit visit) {
    Time now = Clock::now();
    // Neither a long absence nor a thread that was preempted in a slice is made up for.
    due_at_ = std::max(due_at_, now - kLongestCarried);
    while (now >= std::max(due_at_, next_lap_at_)) {
      if (next_page_ == 0) lap_began_at_ = now;
      const std::optional<Extent> slice = slice_from(next_page_);
      if (slice) visit(*slice);
      next_page_ = slice ? slice->end : 0;
      if (next_page_ == 0) next_lap_at_ = lap_began_at_ + pace_.shortest_lap;
      const Time began = std::exchange(now, Clock::now());
      due_at_ += std::min((now - began) * (pace_.times_as_long_at_rest + 1), kLongestCarried);
    }
  }

 private:
  static constexpr Duration kLongestCarried = 10ms;

  std::optional<Extent> slice_from(checkpoint::PageNumber page) const {
    const auto first = next_existing_page(image_fd_, page);
    if (!first) return std::nullopt;
    const uint64_t end = (uint64_t{*first} | (pace_.pages_in_slice - 1)) + 1;
    return Extent{*first, static_cast<checkpoint::PageNumber>(std::min<uint64_t>(end, UINT32_MAX))};
  }

  const int image_fd_;
  const Pace pace_;
  checkpoint::PageNumber next_page_ = 0;
  Time due_at_{};
  Time lap_began_at_{};
  Time next_lap_at_{};
};

}  // namespace abreast::dirty
