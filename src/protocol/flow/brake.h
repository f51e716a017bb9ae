// Slows a guest that writes its memory faster than the pair can copy that.
//
// A guest runs only while it has a batch, so it is held by getting none. It takes turns with the
// copy of its image. Clients then wait a little for each turn, and not for seconds at a checkpoint.
#pragma once

#include "protocol/flow/tuning.h"

namespace abreast::replica {

class Brake {
 public:
  // A server whose timers drive it writes as much in a short turn as in a long one. So a turn goes
  // on for a while if `input_waits`, or the timers would have all of the pair and the clients none.
  void update(Time now, bool image_is_behind, bool input_waits, Duration longest_hold) {
    if (!image_is_behind || (holds_ && now > held_since_ + longest_hold)) {
      holds_ = false;
      turn_began_at_ = now;
    } else if (!holds_) {
      holds_ = now > turn_began_at_ + (input_waits ? tuning::kLongestTurn : tuning::kShortestTurn);
      held_since_ = now;
    }
    if (holds_) held_at_ = now;
    is_on_ = now < held_at_ + 2 * tuning::kLongestTurn;
  }

  // The guest is to get no input, nor its timers a batch.
  bool holds() const { return holds_; }
  // Or it is having a turn.
  bool is_on() const { return is_on_; }

 private:
  bool holds_ = false;
  bool is_on_ = false;
  Time turn_began_at_{};
  Time held_since_{};
  Time held_at_ = Time::min();
};

}  // namespace abreast::replica
