// The moments after an outage, in which the comparator doubts the timestamps that it has: see
// lockstep/timestamp_echo.h.
#pragma once

#include "lockstep/comparator.h"

namespace abreast::replica {

class Aftermath {
 public:
  // For a client's round trip and its delayed ACK, once the outage's input has all been read.
  static constexpr Duration kLastsFor = 500ms;

  // `comparator` must outlive it. Clients last heard from the service at `served_at`.
  Aftermath(lockstep::Comparator& comparator, Time served_at)
      : comparator_(comparator), served_at_(served_at) {}

  // Call it before anything is released. To serve takes a vote, and a guest that is not stuck.
  void advance(Time now, bool serving) {
    Duration silence = serving ? now - std::exchange(served_at_, now) : Duration{};
    // One never cuts another short, or outages in quick succession could keep an ACK for ever.
    if (under_way()) [[unlikely]] {
      if (now >= ends_at_) end();
    } else if (silence > lockstep::TimestampEcho::kStaleAfter) [[unlikely]] {
      comparator_.doubt_timestamps();
      began_at_ = now;
      ends_at_ = now + kLastsFor;
    }
  }

  void on_segment(const wire::Segment& segment, Time now, Duration waited) {
    if (!under_way()) return;
    if (now - waited < began_at_) {
      ends_at_ = now + kLastsFor;  // clients' answers are queueing behind this
    } else {
      comparator_.hear(segment);
    }
  }

  void end() {
    comparator_.trust_timestamps();
    ends_at_ = Time::max();
  }

 private:
  bool under_way() const { return ends_at_ != Time::max(); }

  lockstep::Comparator& comparator_;
  Time served_at_;
  Time began_at_{};
  Time ends_at_ = Time::max();
};

}  // namespace abreast::replica
