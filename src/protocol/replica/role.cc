#include "protocol/replica/role.h"

namespace abreast::replica {

Record Replica::eviction(const std::string& reason, Duration waited, bool partner_is_sick) const {
  const Record& pair = session.value().record();
  Record next = session.value().with_only(self, reason);
  if (!has_warm_spare && !settings.pause_when_alone) return next;
  // The fault may be this machine's, so its window must outlast its turn and a standby's claim.
  const Duration least = partner_is_sick ? tuning::kLeastPairingWindow
                                         : tuning::kLeastTurn + tuning::kClaimLandsWithin;
  const Duration window =
      has_warm_spare ? std::max(tuning::kPairingDeadline - waited, least) : Duration{};
  next.standby = {.member = pair.primary == self ? pair.backup.value() : pair.primary,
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
