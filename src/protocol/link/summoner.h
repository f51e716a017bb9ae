// A spare's part in deciding who serves after an eviction: see standby.h. It times the primary's
// turn, and summons the standby once that turn is over, provided that the standby has answered.
//
// It outlasts the spare's changes of role, since a join that fails must not begin the turn anew.
#pragma once

#include "protocol/environment/environment.h"
#include "protocol/membership/testimony.h"

namespace abreast::replica {

class Summoner {
 public:
  // All of these must outlive it.
  Summoner(Environment& environment, const Clocks& clocks, uint64_t& last_request_id)
      : environment_(environment), clocks_(clocks), last_request_id_(last_request_id) {}

  // Call it in each round in which this machine tries to join the primary of `record`, which
  // `has_welcomed` it or not. The last is JoinWatch's. True if the standby should be summoned now.
  bool advance(const Record& record, bool has_welcomed, Duration join_still_for = {});
  // Says whether it is the answer of the standby's machine.
  bool on_testimony(uint64_t id, const Testimony& testimony);
  // Ends the link, and dials the standby.
  void dial(const Record& record);
  // It has only just done so.
  bool awaits_claim() const;
  // The link is up.
  void summon();
  // The primary may still be within its window, or its overtime.
  bool is_urgent(const Record& record);

 private:
  void follow(const Record& record);
  Time turn_ends_at(bool has_welcomed) const;
  Time window_ends_at() const { return began_at_ + place_.window_ms * 1ms; }

  Environment& environment_;
  const Clocks& clocks_;
  uint64_t& last_request_id_;
  uint64_t epoch_ = 0;
  StandbyPlace place_;
  Time began_at_{};
  Time tried_since_{};
  bool was_welcomed_ = false;
  Time next_question_{};
  uint64_t first_question_id_ = 0;
  uint64_t last_question_id_ = 0;
  Time standby_heard_at_ = Time::min();
  Time summoned_at_ = Time::min();
};

}  // namespace abreast::replica
