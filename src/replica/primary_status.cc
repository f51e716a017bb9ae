// What the primary says of itself.
#include "replica/primary.h"

namespace abreast::replica {

void Primary::note_miscompares() {
  Miscompares& latest = replica_.miscompares;
  int64_t now_ms = unix_ms(replica_.machine);
  for (const lockstep::Divergence& found : comparator_.divergences()) {
    wire::Sequence first_byte = guest_.rewriter().initial_sequence(found.incarnation) + 1;
    latest.push_back({now_ms, seat_.record().epoch, found.tuple,
                      found.agreed_until.distance_from(first_byte), found.cause});
    if (latest.size() > kMaxMiscompares) latest.pop_front();
  }
  comparator_.divergences().clear();
}

bool Primary::is_protected() const {
  return serving() && seat_.record().backup && !seat_.swapping() && !peer_fault() &&
         sickness() == Sickness::kNone;
}

// Without a backup by design, it has nobody to wait for.
bool Primary::may_end() const {
  return replica_.settings.mode == Mode::kSolo || (seat_.record().epoch == 0 && !seat_.swapping());
}

void Primary::describe(Status& status) const {
  status.role = "primary";
  status.serving = serving();
  status.is_protected = is_protected();
  status.wants_backup = replica_.settings.mode != Mode::kSolo && !founding_ &&
                        !seat_.record().backup && seat_.trust() == Seat::Trust::kSound;
  status.note = seat_.record().backup ? "" : note_;
  if (!status.serving) {
    status.note =
        has_listened_ ? "Waiting for a second vote." : "Waiting for the server to listen.";
  }
  status.checkpoints = counts_.committed;
  status.forced_checkpoints = counts_.forced;
  status.checkpoints_paused = counts_.paused;
  status.checkpoints_waited = counts_.waited;
  status.miscompares = comparator_.miscompares();
  const lockstep::Comparator::Measures& measures = comparator_.measures();
  status.output_held = measures.held;
  status.backup_lag = backup_lag_;
  if (takeover_) status.takeover = takeover_->result(measures.inherited, measures.inherited_heard);
  status.connections = comparator_.connections();
  status.held_bytes = held_bytes();
}

}  // namespace abreast::replica
