#include "protocol/roles/role.h"

namespace abreast::replica {

static const Member& partner_in(const Record& pair, const Member& self) {
  return pair.primary == self ? pair.backup.value() : pair.primary;
}

// It goes only by what the arbiter and the feed have shown, and by nothing that a role has decided.
static bool owes_partner_a_turn(const Replica& replica) {
  const ArbiterSession& session = replica.session.value();
  if (replica.settings.pause_when_alone) return true;
  if (!session.record().standby) return replica.has_warm_spare;
  const bool wants_turn = session.lonely_writes() < tuning::kWritesMissedByTheDead;
  return replica.clocks.now < (wants_turn ? replica.overtime_ends_at() : session.pairing_ends_at());
}

void Replica::swap_partner_out(Record next) {
  const Record& record = session.value().record();
  if (!next.standby && owes_partner_a_turn(*this)) [[unlikely]] {
    if (std::exchange(gate_refused_in_epoch, record.epoch) != record.epoch)
      environment.report_own_bug("Rule 25 kept this replica from going alone too soon.");
    if (record.standby) return;
    next.standby = {.member = partner_in(record, self),
                    .window_ms = tuning::kLeastPairingWindow / 1ms};
  }
  session.value().swap(std::move(next));
}

Record Replica::eviction(const std::string& reason, Duration waited, bool partner_is_sick) const {
  const Record& pair = session.value().record();
  Record next = session.value().with_only(self, reason);
  if (!has_warm_spare && !settings.pause_when_alone) return next;
  // The fault may be this machine's, so its window must outlast its turn and a standby's claim.
  const Duration least = partner_is_sick ? tuning::kLeastPairingWindow
                                         : tuning::kLeastTurn + tuning::kClaimLandsWithin;
  const Duration window =
      has_warm_spare ? std::max(tuning::kPairingDeadline - waited, least) : Duration{};
  next.standby = {.member = partner_in(pair, self),
                  .window_ms = static_cast<uint32_t>(window / 1ms),
                  .is_sick = partner_is_sick};
  return next;
}

Time Replica::overtime_ends_at() const {
  const Time window_ends_at = session.value().pairing_ends_at();
  if (settings.pause_when_alone) return window_ends_at;
  return window_ends_at + tuning::overtime_after(window_ends_at - session.value().epoch_began_at());
}

}  // namespace abreast::replica
