// The moments after an outage, in which the comparator doubts the timestamps that it has: see
// lockstep/timestamp_echo.h.
#pragma once

#include "lockstep/comparator.h"

namespace abreast::replica {

class Aftermath {
 public:
  // An echo that is no older than this leaves a client's timer well under a second.
  static constexpr Duration kOutageAfter = 400ms;
  // For a client's round trip and its delayed ACK, once the outage's input has all been read.
  static constexpr Duration kLastsFor = 500ms;

  // `comparator` must outlive it. Clients last heard from the service at `spoke_at`.
  Aftermath(lockstep::Comparator& comparator, Time spoke_at)
      : comparator_(comparator), spoke_at_(spoke_at) {}

  // Call it whenever there is a vote, before anything is released.
  void note_vote(Time now) {
    if (now - std::exchange(spoke_at_, now) > kOutageAfter) [[unlikely]] {
      comparator_.doubt_timestamps();
      began_at_ = now;
      ends_at_ = now + kLastsFor;
    } else if (now >= ends_at_) [[unlikely]] {
      end();
    }
  }

  void on_segment(const wire::Segment& segment, Time now, Duration waited) {
    if (ends_at_ == Time::max()) [[likely]] {
      return;
    }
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
  lockstep::Comparator& comparator_;
  Time spoke_at_;
  Time began_at_{};
  Time ends_at_ = Time::max();
};

}  // namespace abreast::replica
