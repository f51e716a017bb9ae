#include "protocol/replica/answer_guard.h"

#include "protocol/flow/tuning.h"

namespace abreast::replica {

// All output waits meanwhile. With the deadline it stays under the second for which that may last.
constexpr Duration kAnswerMayLagBy = 300ms;
constexpr Duration kRacesAreRememberedFor = 5min;

bool AnswerGuard::holds_checkpoint(const lockstep::Comparator::Differences& differences) {
  const Time now = clocks_.awake;
  if (differences.backup_owes_answers) backup_owed_at_ = now;
  const bool twins_race = differences.has_others && now < backup_owed_at_ + kRacesAreRememberedFor;
  const bool may_have_hung = differences.primary_owes_answers && !twins_race;
  if (now > recurred_at_ + kRacesAreRememberedFor) takeovers_ = 0;
  const bool is_futile = may_have_hung && takeovers_ >= tuning::kMostFutileTakeovers;
  if (is_futile) recurred_at_ = now;
  const Time since = holding_since_.value_or(now);
  const bool holds =
      may_have_hung && !is_futile && now < since + kAnswerMayLagBy + tuning::kTakeoverComesWithin;
  holding_since_ = holds ? std::optional(since) : std::nullopt;
  return holds;
}

bool AnswerGuard::primary_has_hung() const {
  return holding_since_ && clocks_.awake >= *holding_since_ + kAnswerMayLagBy;
}

void AnswerGuard::on_takeover() {
  if (!primary_has_hung()) return;
  ++takeovers_;
  recurred_at_ = clocks_.awake;
}

}  // namespace abreast::replica
