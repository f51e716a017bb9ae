// The primary's part in a switchover, at either end of it: see switchover.h.
#include <fmt/core.h>

#include "replica/primary.h"

namespace abreast::replica {

void Primary::inherit(const Turn& turn) {
  peer_.emplace(replica_, seat_.record().backup.value_or(Member{}));
  if (turn.link_lost) on_link_down(*turn.link_lost);
  checkpointer_.emplace(replica_, batcher_, comparator_, *peer_, counts_,
                        Checkpointer::Start::kEqual);
  troubles_.backup_consumed({.troubles = UINT8_MAX});  // it is a twin, until it says otherwise
  first_batch_flags_ = 0;                              // nothing was lost, so nothing is sent again
}

// Either replica may have been asked.
bool Primary::wants_to_hand_over() const {
  return replica_.switchover.asked() || (peer_ && peer_->last_echo().asks_for_turn != 0);
}

Time Primary::keep_briefing() {
  if (wants_to_hand_over() && checkpointer_ && seat_.record().backup) {
    if (!briefing_) briefing_.emplace(comparator_, *peer_);
    return briefing_->advance(replica_.clocks.now);
  }
  if (briefing_) briefing_->call_off();
  briefing_.reset();
  return Time::max();
}

bool Primary::may_hand_over() const {
  if (!briefing_ || !briefing_->has_little_left() || !is_protected()) return false;
  // Or it would not believe its successor's news, and neither would have a vote.
  if (seat_.trust() != Seat::Trust::kSound) return false;
  const Echo& echo = peer_->last_echo();
  return echo.ready_for_turn != 0 &&
         (echo.reaches_clients != 0 || !replica_.client_side.witness_answers());
}

void Primary::yield_if_drained() {
  if (handover_ != Handover::kDraining || !checkpointer_->stands_still()) return;
  if (!comparator_.at_rest() || !replica_.machine.frames_have_left()) return;
  briefing_->finish();
  briefing_.reset();
  peer_->send(checkpointer_->last_cut(), Yield{comparator_.connections()});
  handover_ = Handover::kYielded;
  replica_.client_side.silence();
}

// The arbiter would say the same, a round trip later. A backup's place gives no authority, so the
// new primary's word for it is enough.
bool Primary::on_turned(const Turned& turned) {
  if (handover_ != Handover::kYielded) return false;
  if (seat_.record().epoch == peer_->epoch()) seat_.on_exchanged(turned.version);
  keep_seat();
  return true;
}

void Primary::step_down() {
  const Record& record = seat_.record();
  if (handover_ != Handover::kYielded || record.backup != replica_.self) {
    return become(RoleName::kSpare, fmt::format("{} is the primary in epoch {}: {}.",
                                                record.primary.name, record.epoch, record.reason));
  }
  replica_.turn.emplace(Turn{peer_->lost(), std::move(comparator_)});
  become(RoleName::kBackup,
         fmt::format("Handed over to {} in epoch {}.", record.primary.name, record.epoch));
}

}  // namespace abreast::replica
