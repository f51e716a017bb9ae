// Judges at each cut which guest has fared worse. A primary that has is not copied over its twin,
// which takes over instead. A twin that has is mended by the checkpoint, but is no protection.
//
// There are three signs. One is setbacks (wire::Consumed::setbacks): a guest has had more than its
// twin, so its machine has failed it, or it is on its way out.
//
// Another is a thread that RunawayGuard has let through the cut with no excuse, until it is done.
//
// The third is a client that only the primary has left waiting. A thread that waits for ever looks
// idle, whatever it waits for, so RunawayGuard can't count it. But its twin has answered where it
// has not. So the checkpoint is held back until the primary, which runs on meanwhile, has written
// something there too. Its input is soon pushed back, so it gets to the end of any backlog.
//
// Twins that race can differ like that for no fault, as when each gives a queue's last item to
// another client. So that sign is only for a server that has wire::Consumed::has_inner_waits, and
// not if the backup has left a client waiting too, or has lately done so and the twins differ in
// more now. A setback is as doubtful if the twin doesn't run, since both machines may have lost the
// file.
//
// Doubt never overwrites (rule 26). A hold has no deadline: it ends when the sign does, or by a
// takeover. A doubtful sign is passed over only if this machine's own guest has lately shown it
// too, and taking over has twice failed to end it.
#pragma once

#include <optional>

#include "protocol/environment/clocks.h"
#include "protocol/lockstep/comparator.h"

namespace abreast::replica {

// It lasts through changes of role, to see whether taking over helps.
class AnswerGuard {
 public:
  // Of both guests, at one cut.
  struct Signs {
    uint64_t batch = 0;
    uint8_t primarys_setbacks = 0;
    uint8_t twins_setbacks = 0;
    bool twin_runs = true;
    // Together these are a setback, unless the first has lately come alone, as it does by design.
    bool files_differ = false;  // though both asked for the same paths
    bool primary_drops_client = false;
    bool primary_has_runaway = false;
    bool primary_is_at_work = false;  // so the answer may only be further back in its backlog
    lockstep::Comparator::Differences differences;  // none unless the server may hang
  };

  // `clocks` must outlive it.
  explicit AnswerGuard(const Clocks& clocks) : clocks_(clocks) {}

  // Ask in each round in which a checkpoint could be installed.
  bool holds_checkpoint(const Signs& signs);
  // It has judged that cut, and found nothing against the primary.
  bool has_cleared(uint64_t batch) const { return judged_batch_ == batch && sign_ == Sign::kNone; }
  bool suspects_primary() const { return holding_since_.has_value(); }
  // The reason to take over, if there is one by now.
  std::optional<std::string> verdict() const;
  // This machine has lately failed its guest, and the primary's has not.
  bool twin_is_unfit(const wire::Consumed& twins_latest) const;

  void on_takeover();
  // This machine's guest has had one as the primary.
  void on_own_setback() { setbacks_.shown_here_at = clocks_.awake; }
  void on_primary_gone() { holding_since_.reset(); }

 private:
  enum class Sign { kNone, kMissingAnswer, kRunaway, kSetback, kGivenUp };

  // Each sign has its own, so a server that races is still guarded against a failing machine.
  struct Tally {
    Time shown_here_at = Time::min();
    Time recurred_at{};
    int takeovers = 0;
  };

  Sign sign_against_primary(const Signs& signs);
  bool was_shown_here(const Tally& tally) const;
  // Call when the sign shows.
  bool is_servers_habit(Tally& tally);

  const Clocks& clocks_;
  Sign sign_ = Sign::kNone;            // for which the checkpoint is held
  std::optional<Time> holding_since_;  // by the awake clock, as are all times here
  uint64_t judged_batch_ = 0;
  bool primary_is_at_work_ = false;
  Time files_differed_harmlessly_at_ = Time::min();
  Time twin_fared_worse_at_ = Time::min();
  Tally missing_answers_;
  Tally setbacks_;
};

}  // namespace abreast::replica
