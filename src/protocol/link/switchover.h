// A planned exchange of roles, in which the pair never stops being protected.
//
//   ask      the primary's heartbeats, or the backup's acks, say that one is wanted
//   ready    the backup's acks say that the arbiter is answering it
//   pause    the primary takes no more input, and cuts a last checkpoint. Both guests stay parked
//   demote   once that is confirmed, the primary says so, and falls silent
//   swap     the backup releases all that it holds, withdraws, and exchanges the record's places
//   promote  each takes the other's role on the same link. The images are equal, so none is sent
//
// If the backup suspects a hang at that cut, the primary runs on, and both ask anew.
//
// Frames that still reach the old primary are relayed to the new one. If anything fails on the way,
// the usual rules apply: one or the other wins the next epoch alone.
#pragma once

#include <optional>
#include <string>

#include "base/time.h"

namespace abreast::replica {

// How the latest went, as this machine saw it.
class Switchover {
 public:
  enum class State { kNone, kAsked, kPaused, kDone, kFailed };

  State state() const { return state_; }
  // By an operator, on this machine.
  bool asked() const { return state_ == State::kAsked; }
  bool under_way() const { return asked() || state_ == State::kPaused; }
  // From the last cut until the guest here had finished its first batch in its new role.
  Duration stall() const { return stall_; }
  const std::string& failure() const { return failure_; }

  void ask(Time now) { enter(State::kAsked, now); }
  void pause(Time now) { enter(State::kPaused, now); }
  void finish(Time now) {
    if (state_ != State::kPaused) return;
    stall_ = now - since_;
    enter(State::kDone, now);
  }
  void fail(std::string why) {
    if (!under_way()) return;
    state_ = State::kFailed;
    failure_ = std::move(why);
  }
  Duration in_state_for(Time now) const { return now - since_; }

 private:
  void enter(State state, Time now) {
    state_ = state;
    since_ = now;
  }

  State state_ = State::kNone;
  Time since_{};
  Duration stall_{};
  std::string failure_;
};

}  // namespace abreast::replica
