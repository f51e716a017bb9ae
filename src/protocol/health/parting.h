// Holds back a replica that has been asked to stop, until its partner has shown that it can serve.
//
// The partner may have fallen sick just before, or have joined sick, and that takes up to a second
// to be found. So the proof must be newer than the wish. Where none can be had, as from a gateway
// that is down, the replica waits until any sickness would have been found. A guest that crawls
// gives such proof too, so the pair must also have kept up with its load for a while.
#pragma once

#include <algorithm>
#include <optional>

#include "base/time.h"

namespace abreast::replica {

class Parting {
 public:
  explicit Parting(Duration guest_timeout) : patience_(std::max(kFoundWithin, 2 * guest_timeout)) {}

  // `proven_at` is when the partner last showed it, and `lagged_at` when a guest was last behind.
  // All times are by the awake clock.
  void advance(bool is_wished, Time now, Time proven_at, Time lagged_at) {
    wished_at_ = is_wished ? std::optional(wished_at_.value_or(now)) : std::nullopt;
    const Time since = wished_at_.value_or(now);
    const bool is_proven =
        proven_at > since + kOldProofsCome && now > std::max(since, lagged_at) + kCrawlShowsWithin;
    is_safe_ = is_proven || now > since + patience_;
  }
  bool is_safe() const { return is_safe_; }

 private:
  static constexpr Duration kFoundWithin = 1500ms;  // see EchoProbe
  static constexpr Duration kOldProofsCome = 20ms;  // they were on their way already
  static constexpr Duration kCrawlShowsWithin = 150ms;

  const Duration patience_;
  std::optional<Time> wished_at_;
  bool is_safe_ = false;
};

}  // namespace abreast::replica
