// The timestamps that one connection's segments carry. See journal/a-timer-that-remembers.md.
//
// A client takes the age of the echo on a new ACK for a round trip, and sets its timer by that. A
// fresh one undoes its backing off. One from before an outage would leave it slower than ever.
#pragma once

#include "base/time.h"
#include "protocol/lockstep/report.h"

namespace abreast::lockstep {

class TimestampEcho {
 public:
  // An echo that is no older than this leaves a client's timer well under a second.
  static constexpr Duration kStaleAfter = 400ms;

  TimestampEcho() = default;
  TimestampEcho(bool negotiated, uint32_t value)
      : value_(value), state_(negotiated ? State::kTrusted : State::kAbsent) {}

  // The latest that the primary's guest has had from the client.
  void take_guests(uint32_t value) {
    bool older = value == wire::Timestamps::kNoEcho || static_cast<int32_t>(value - value_) < 0;
    if (state_ != State::kHeard || !older) value_ = value;
  }

  // There has been an outage, so the guest's may be old.
  void doubt() {
    if (negotiated()) state_ = State::kDoubted;
  }
  // It is doubted, and a new ACK is due, which must now wait for hear() or trust().
  void await() { state_ = State::kAwaited; }
  // The client has sent `value` since the outage. The guest may still be reading older ones.
  void hear(uint32_t value) {
    if (!in_doubt()) return;
    value_ = value;
    state_ = State::kHeard;
  }
  void trust() {
    if (awaited()) value_ = wire::Timestamps::kNoEcho;
    if (negotiated()) state_ = State::kTrusted;
  }

  bool negotiated() const { return state_ != State::kAbsent; }
  bool doubted() const { return state_ == State::kDoubted; }
  bool awaited() const { return state_ == State::kAwaited; }
  uint32_t value() const { return in_doubt() ? wire::Timestamps::kNoEcho : value_; }
  std::optional<wire::Timestamps> timestamps() const {
    if (!negotiated()) return std::nullopt;
    return wire::Timestamps{.echo = value()};
  }

 private:
  enum class State : uint8_t { kAbsent, kTrusted, kDoubted, kAwaited, kHeard };

  bool in_doubt() const { return doubted() || awaited(); }

  uint32_t value_ = 0;
  State state_ = State::kAbsent;
};

}  // namespace abreast::lockstep
