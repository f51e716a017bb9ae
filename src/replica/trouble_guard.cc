#include "replica/trouble_guard.h"

namespace abreast::replica {

constexpr Duration kLongestCutDelay = 100ms;
constexpr Duration kLongestWaitForBackup = 200ms;

void TroubleGuard::primary_consumed(const wire::Consumed& consumed) {
  primary_troubles_ = consumed.troubles;
  if (consumed.batch == cut_) {
    backup_troubles_ = consumed.troubles;
    cut_ = 0;
    unheard_since_.reset();
  }
  compare();
}

void TroubleGuard::backup_consumed(const wire::Consumed& consumed) {
  backup_troubles_ = consumed.troubles;
  if (consumed.batch == cut_ && unheard_since_) allow(consumed.troubles);
  compare();
}

void TroubleGuard::compare() {
  if (primary_troubles_ <= backup_troubles_) {
    worse_since_.reset();
  } else if (!worse_since_) {
    worse_since_ = replica_.clocks.awake;
  }
}

bool TroubleGuard::delays_cut() const {
  return worse_since_ && has_backup() && replica_.clocks.awake < *worse_since_ + kLongestCutDelay;
}

void TroubleGuard::guard(uint64_t cut) {
  cut_ = cut;
  if (!has_backup()) return allow(UINT8_MAX);
  if (replica_.settings.mode == Mode::kPeriodic) return allow(backup_troubles_);
  allow(0);
  unheard_since_ = replica_.clocks.awake;
}

void TroubleGuard::advance() {
  if (cut_ == 0) return;
  bool too_slow = unheard_since_ && replica_.clocks.awake > *unheard_since_ + kLongestWaitForBackup;
  if (too_slow || !has_backup()) allow(UINT8_MAX);
}

void TroubleGuard::allow(uint8_t troubles) {
  unheard_since_.reset();
  replica_.machine.guard_cut(cut_, troubles);
}

}  // namespace abreast::replica
