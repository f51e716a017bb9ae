// Keeps a backup from installing a checkpoint of a primary that has left a client waiting.
//
// A thread that waits for ever looks idle, whatever it waits for, so RunawayGuard can't count it.
// But its twin has answered where it has not. So the checkpoint is held back until the primary,
// which runs on meanwhile, has written something there too. If it doesn't, the backup takes over.
//
// Twins that race can differ like that for no fault, as when each gives a queue's last item to
// another client. So the guard is only for a server that has wire::Consumed::has_inner_waits. And
// it stands aside on signs of a race: the backup has left a client waiting too, or has lately done
// so and the twins differ in more now, or taking over has not made an end of it.
#pragma once

#include <optional>

#include "protocol/environment/clocks.h"
#include "protocol/lockstep/comparator.h"

namespace abreast::replica {

// It lasts through changes of role, to see whether taking over helps.
class AnswerGuard {
 public:
  // `clocks` must outlive it.
  explicit AnswerGuard(const Clocks& clocks) : clocks_(clocks) {}

  // Ask in each round in which a checkpoint could be installed. The wait has a deadline, for a
  // backup that can't take over.
  bool holds_checkpoint(const lockstep::Comparator::Differences& differences);
  bool suspects_primary() const { return holding_since_.has_value(); }
  bool primary_has_hung() const;

  void on_takeover();
  void on_primary_gone() { holding_since_.reset(); }

 private:
  const Clocks& clocks_;
  std::optional<Time> holding_since_;  // by the awake clock, as are the next two
  Time backup_owed_at_ = Time::min();
  Time recurred_at_{};
  int takeovers_ = 0;
};

}  // namespace abreast::replica
