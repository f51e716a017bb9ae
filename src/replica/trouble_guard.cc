#include "replica/trouble_guard.h"

namespace abreast::replica {

constexpr Duration kLongestCutDelay = 100ms;
constexpr Duration kLongestWaitForBackup = 200ms;

void TroubleGuard::primary_consumed(const wire::Consumed& consumed) {
  primary_troubles_ = consumed.troubles;
  if (consumed.batch >= cut_) cut_ = 0;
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
  return worse_since_ && replica_.clocks.awake < *worse_since_ + kLongestCutDelay;
}

void TroubleGuard::guard(uint64_t cut) {
  cut_ = cut;
  allow(0);
  unheard_since_ = replica_.clocks.awake;
}

void TroubleGuard::advance(bool has_twin) {
  if (cut_ == 0) return;
  bool too_slow = unheard_since_ && replica_.clocks.awake > *unheard_since_ + kLongestWaitForBackup;
  if (has_twin && !too_slow) return;
  allow(UINT8_MAX);
  cut_ = 0;
}

void TroubleGuard::allow(uint8_t troubles) {
  unheard_since_.reset();
  replica_.machine.guard_cut(cut_, troubles);
}

}  // namespace abreast::replica
