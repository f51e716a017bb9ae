// The moments after an outage, in which the comparator doubts the timestamps that it has: see
// protocol/lockstep/timestamp_echo.h.
#pragma once

#include "protocol/lockstep/comparator.h"

namespace abreast::replica {

class RtoRecovery {
 public:
  // For the guests to answer the last of the backlog.
  static constexpr Duration kDoubtsAfterBacklog = 500ms;
  static constexpr Duration kDoubtsForAtMost = 5s;
  // Replies may have found the input queue full. Linux answers one keepalive in 500 ms.
  static constexpr Duration kAskEvery = 600ms;
  static constexpr int kMostAsks = 2;
  // A reply that has waited longer would itself leave a long timer.
  static constexpr Duration kLongestUsefulWait = 1s;

  // `comparator` must outlive it. Clients last heard from the service at `served_at`.
  RtoRecovery(lockstep::Comparator& comparator, Time served_at)
      : comparator_(comparator), served_at_(served_at) {}

  // Call it before anything is released. To serve takes a lease, and a guest that is not stuck.
  void advance(Time now, bool serving) {
    Duration silence = serving ? now - std::exchange(served_at_, now) : Duration{};
    // One never cuts another short, or outages in quick succession could keep an ACK for ever.
    if (under_way()) [[unlikely]] {
      if (now >= ask_at_) ask_again(now);
    } else if (silence > kStaleAfter) [[unlikely]] {
      comparator_.doubt_timestamps();
      began_at_ = now;
      ask_at_ = now + kDoubtsAfterBacklog;
      asks_ = 0;
    }
  }

  void on_segment(const wire::Segment& segment, Time now, Duration waited) {
    if (!under_way() || segment.is_datagram()) return;
    bool is_since = now - waited >= began_at_;
    if (is_since && waited <= kLongestUsefulWait) comparator_.hear(segment);
    if (asks_ == 0 && (!is_since || waited > kStaleAfter)) {
      ask_at_ = std::min(now + kDoubtsAfterBacklog, began_at_ + kDoubtsForAtMost);
    }
  }

  // A question names the end of what has been released, so all of that must really have left.
  void ask_no_sooner_than(Time time) { ask_at_ = std::max(ask_at_, time); }

  Time began_at() const { return began_at_; }
  bool under_way() const { return ask_at_ != Time::max(); }
  void end() {
    comparator_.trust_timestamps();
    ask_at_ = Time::max();
  }

 private:
  static constexpr Duration kStaleAfter = lockstep::TimestampEcho::kStaleAfter;

  void ask_again(Time now) {
    ask_at_ = now + kAskEvery;
    if (++asks_ > kMostAsks || !comparator_.ask_again()) end();
  }

  lockstep::Comparator& comparator_;
  Time served_at_;
  Time began_at_{};
  Time ask_at_ = Time::max();
  int asks_ = 0;
};

}  // namespace abreast::replica
