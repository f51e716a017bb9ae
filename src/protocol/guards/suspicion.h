// The primary's side of AnswerGuard: whether its twin may have the only sound state. A primary that
// dropped its backup then would lose that state as surely as a checkpoint would.
//
// The primary knows of its own setbacks before the backup does, so nothing here depends on which of
// the backup's messages comes first.
#pragma once

#include <optional>

#include "protocol/environment/clocks.h"
#include "protocol/wire/guest_records.h"

namespace abreast::replica {

class Suspicion {
 public:
  void on_guest_consumed(const wire::Consumed& consumed) {
    if (consumed.setbacks != 0) setback_in_ = consumed.batch;
  }
  // The backup has compared the guests after `batch`, and has taken the checkpoint.
  void on_confirmed(uint64_t batch) {
    if (setback_in_ <= batch) setback_in_.reset();
  }
  void on_backups_word(bool suspects_primary) { is_voiced_ = suspects_primary; }
  void on_withdrawal() { backup_has_withdrawn_ = true; }

  // The backup says that it holds a checkpoint back.
  bool is_voiced() const { return is_voiced_; }
  bool exists() const { return is_voiced_ || setback_in_; }
  // The backup is taking over from a guest that has had a setback. It keeps its place however slow
  // it is, unless it seems to have died, which is a second failure.
  bool spares_backup(Duration unheard_for) const {
    return setback_in_ && (is_voiced_ || backup_has_withdrawn_) && unheard_for < kBackupIsDeadAfter;
  }

 private:
  static constexpr Duration kBackupIsDeadAfter = 5s;

  std::optional<uint64_t> setback_in_;  // the last batch that reported one, until it is judged
  bool is_voiced_ = false;
  bool backup_has_withdrawn_ = false;
};

}  // namespace abreast::replica
