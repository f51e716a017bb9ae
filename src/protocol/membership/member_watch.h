// Notices a restart of the arbiter that falls between two of a replica's writes.
//
// A survivor that first sees most members restarted when its partner is already silent must wait:
// see Canvass. So a pair is protected only once both replicas have inspected the new processes, and
// heard from each other since. A replica that writes seldom, as a fleet's does, would learn of them
// seconds late. It pings the members in turn, which costs them far less than a write. A restart
// takes longer than the pings need to go round, so most of those fail before it is over.
#pragma once

#include <vector>

#include "protocol/environment/clocks.h"
#include "protocol/environment/environment.h"

namespace abreast::replica {

class MemberWatch {
 public:
  // All but `touch_interval` must outlive it.
  MemberWatch(ArbiterPort& arbiter, const Clocks& clocks, uint64_t& last_request_id,
              Duration touch_interval);

  // Call it in each round while the replica has a partner, and forget() otherwise. `in_touch_at` is
  // when the partner is last known not to have gone on alone.
  void advance(size_t members, bool is_inspecting, Time in_touch_at);
  void forget();
  // Says whether the reply was to a ping.
  bool on_reply(const ArbiterReply& reply);
  void on_write_answered();

  // True once for each write that should be tried before its time, to learn the arbiter's term.
  bool wants_write();
  // Most members may be other processes than those which this replica knows.
  bool may_have_missed_restart() const { return stage_ != Stage::kKnown; }

 private:
  enum class Stage { kKnown, kAway, kAwaitsWrite, kInspecting, kAwaitsPartner };
  struct Ping {
    uint64_t unanswered_id = 0;
    Time sent_at{};
    bool has_worked = false;  // ever, since a proxy may pass none on
    bool has_failed = false;  // the last that has ended
  };

  void enter(Stage stage);

  ArbiterPort& arbiter_;
  const Clocks& clocks_;
  uint64_t& last_request_id_;
  const Duration touch_interval_;
  std::vector<Ping> pings_;  // by member
  size_t turn_ = 0;
  Time next_ping_at_{};
  Time next_write_at_{};
  Stage stage_ = Stage::kKnown;
  Time entered_at_{};
};

}  // namespace abreast::replica
