// Gives the backup the primary's table of connections before a switchover, so that clients wait
// only for the few that have changed since: see journal/switching-over.md.
//
// The first round lists every connection, and each later one those that changed during the last.
#pragma once

#include "lockstep/comparator.h"
#include "replica/peer.h"

namespace abreast::replica {

class Briefing {
 public:
  // Both must outlive it.
  Briefing(lockstep::Comparator& comparator, const Peer& peer);
  Briefing(const Briefing&) = delete;
  ~Briefing() { comparator_.stop_noting_changes(); }

  // Sends a part if one is due. Says when to call again at the latest.
  Time advance(Time now);
  bool has_little_left() const { return rounds_done_ >= kRoundsBeforePause; }
  // Sends all the rest. Only call it while the comparator is at rest.
  void finish();
  // There will be no switchover, so the backup can forget what it has been told.
  void call_off() const { peer_.send(0, Summaries{}); }

 private:
  static constexpr int kRoundsBeforePause = 3;

  void send(size_t count);

  lockstep::Comparator& comparator_;
  const Peer& peer_;
  std::vector<lockstep::Incarnation> round_;  // what is left of it
  const size_t part_size_;
  int rounds_done_ = 0;
  Time next_part_at_{};
};

}  // namespace abreast::replica
