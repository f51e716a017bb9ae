// The primary's dealings with the record: its second vote, a backup's joining, and going alone.
#include <fmt/core.h>

#include "base/planted.h"
#include "replica/primary.h"

namespace abreast::replica {

// How long the arbiter's word lasts. No other replica can take over from a lone primary, so this
// guards only against one that an operator has replaced.
constexpr Duration kArbiterVoteLasts = 750ms;
// A slow backup holds output until it is dropped. If each new one did so in turn, none would flow.
constexpr Duration kFirstRest = 1s;
constexpr Duration kLongestRest = 4s;
constexpr Duration kNewcomerFor = 3s;

Time Primary::vote_until() const {
  const Settings& settings = replica_.settings;
  if (founding_ || seat_.swapping() || seat_.trust() == Seat::Trust::kForeign ||
      handover_ == Handover::kYielded) {
    return Time::min();
  }
  Time by_arbiter = seat_.vouched_at() + kArbiterVoteLasts;
  if (!seat_.record().backup) return settings.pause_when_alone ? Time::min() : by_arbiter;
  Time by_backup = peer_ ? peer_->vote_until() : Time::min();
  return settings.pause_without_arbiter ? std::min(by_backup, by_arbiter) : by_backup;
}

void Primary::keep_seat() {
  if (peer_) peer_->note_lag(throttled() ? checkpointer_->outrun_for() : batcher_.backup_lag());
  if (seat_.swapping()) return;
  const Record& record = seat_.record();
  if (record.epoch == 0) return claim_first_epoch();
  if (record.primary != replica_.self) return step_down();
  if (std::exchange(founding_, false)) {
    replica_.machine.started_empty();
    replica_.machine.log("The service has started.");
  }
  if (peer_ && peer_->epoch() != record.epoch) {
    note_ = fmt::format("Alone in epoch {}: {}.", record.epoch, record.reason);
    drop_peer();
  }
  if (record.backup) {
    keep_backup();
  } else if (peer_) {
    keep_joiner();
  }
}

// Only once the guest is up, so a server that can't start doesn't use up the operator's word.
void Primary::claim_first_epoch() {
  if (seat_.trust() != Seat::Trust::kSound) {
    return become(RoleName::kSpare, "The record changed before the service had started.");
  }
  if (!started()) return;
  seat_.swap(seat_.with_only(replica_.self, "the service started"));
}

void Primary::keep_joiner() {
  if (auto fault = peer_fault()) {
    note_ = fmt::format("A backup could not join: {}.", *fault);
    seat_.never_mind();
    return drop_peer();
  }
  if (!checkpointer_) return;
  bool has_state = checkpointer_->last_confirmed() > 0 || planted(Bug::kJoinRecordedEarly);
  if (!has_state || !seat_.arbiter_answers()) return;
  Record next = seat_.record();
  next.backup = peer_->member();
  replica_.machine.log(fmt::format("{} has caught up, and enters the record.", next.backup->name));
  seat_.swap(std::move(next));
}

void Primary::keep_backup() {
  std::optional<std::string> fault = peer_fault();
  if (!fault) seat_.on_restoration_needed(peer_->last_echo().restoration_needed);
  // A backup that still agreed after the rollback had won no later epoch, so our record is right.
  // An earlier vote shows that only by the clock.
  if (seat_.trust() == Seat::Trust::kRolledBack && replica_.client_side.has_vote() && !fault &&
      Time(Duration(peer_->last_echo().heartbeat_sent_ns)) > seat_.distrusted_at()) {
    seat_.restore();
  }
  if (!fault) return seat_.never_mind();
  // A sick primary still asks, to learn soon that it has been replaced.
  if (!seat_.arbiter_answers() || sickness() != Sickness::kNone) return;
  seat_.swap(seat_.with_only(replica_.self, *fault));
}

void Primary::drop_peer() {
  Time now = replica_.clocks.now;
  bool slow = peer_->lags() || (checkpointer_ && checkpointer_->fault());
  bool newcomer = checkpointer_ && checkpointer_->paired_for() < kNewcomerFor;
  rest_ = slow && newcomer ? std::clamp(2 * rest_, kFirstRest, kLongestRest) : Duration{};
  next_join_at_ = now + rest_;
  replica_.machine.log(note_);
  replica_.machine.hang_up();
  if (checkpointer_) checkpointer_->abandon();
  handover_ = Handover::kNone;
  replica_.switchover.fail(seat_.record().reason);
  briefing_.reset();
  checkpointer_.reset();
  peer_.reset();
}

std::optional<std::string> Primary::peer_fault() const {
  if (!peer_) return "the backup was gone";
  if (throttled() && peer_->lags()) return kOutrun;
  if (auto fault = peer_->fault()) return fault;
  if (handover_ != Handover::kNone && checkpointer_->still_for() > replica_.settings.hold_limit) {
    return "a switchover took too long";
  }
  return checkpointer_ ? checkpointer_->fault() : std::nullopt;
}

Sickness Primary::sickness() const {
  if (!seat_.record().backup || !checkpointer_) return Sickness::kNone;
  Duration timeout = replica_.settings.guest_timeout;
  // If the backup's guest is stuck at the same input, the server is just busy, and a failover
  // would gain nothing.
  bool twin_does_better = batcher_.backup_is_ahead() || !batcher_.mirroring();
  if ((batcher_.guest_stuck_for() > timeout && twin_does_better) ||
      checkpointer_->parking_for() > timeout) {
    return Sickness::kGuestStuck;
  }
  if (replica_.client_side.witness_is_lost() && peer_->last_echo().reaches_clients != 0) {
    return Sickness::kClientsUnreachable;
  }
  return Sickness::kNone;
}

// A join slows the guest, so it waits for a backlog to pass. But not for ever, or a flood could
// keep the pair unprotected.
bool Primary::accepts_link() const {
  return replica_.settings.mode != Mode::kSolo && !peer_ && !founding_ && !seat_.swapping() &&
         !seat_.record().backup && seat_.trust() == Seat::Trust::kSound && started() &&
         replica_.clocks.now >= next_join_at_ + (batcher_.has_backlog() ? kLongestRest : 0s);
}

void Primary::on_link_up() { peer_.emplace(replica_); }

void Primary::on_link_down(const std::string& reason) {
  if (peer_) peer_->lose(reason);
}

}  // namespace abreast::replica
