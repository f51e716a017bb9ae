#include "protocol/replica/answer_guard.h"

#include "protocol/flow/tuning.h"

namespace abreast::replica {

// All output waits meanwhile. With the deadline it stays under the second for which that may last.
constexpr Duration kAnswerMayLagBy = 300ms;
constexpr Duration kRacesAreRememberedFor = 5min;
// Only a request shows that a lost file is back, and only another that the primary has lost it too.
constexpr Duration kSetbackCountsFor = 5s;
constexpr Duration kLostFileCountsFor = 60s;

AnswerGuard::Sign AnswerGuard::sign_against_primary(const Signs& signs) {
  const Time now = clocks_.awake;
  const auto& [primarys, twins, twin_runs, is_at_work, differences] = signs;
  primary_is_at_work_ = is_at_work;
  if (differences.backup_owes_answers) backup_owed_at_ = now;
  if (primarys > twins)
    return primarys == wire::Consumed::kGivenUp ? Sign::kGivenUp : Sign::kSetback;
  const bool twins_race = differences.has_others && now < backup_owed_at_ + kRacesAreRememberedFor;
  const bool may_have_hung = differences.primary_owes_answers && !twins_race && twins == primarys;
  return may_have_hung ? Sign::kMissingAnswer : Sign::kNone;
}

bool AnswerGuard::holds_checkpoint(const Signs& signs) {
  const Time now = clocks_.awake;
  if (signs.twins_setbacks > signs.primarys_setbacks) {
    twin_fared_worse_at_ = now;
  } else if (signs.primarys_setbacks > 0) {
    twin_fared_worse_at_ = Time::min();
  }
  sign_ = sign_against_primary(signs);
  auto& [recurred_at, takeovers] = tally();
  if (now > recurred_at + kRacesAreRememberedFor) takeovers = 0;
  const bool is_futile = sign_ != Sign::kNone && takeovers >= tuning::kMostFutileTakeovers;
  if (is_futile) recurred_at = now;
  const Time since = holding_since_.value_or(now);
  const bool is_overdue = now >= since + kAnswerMayLagBy + tuning::kTakeoverComesWithin;
  const bool is_sure = sign_ == Sign::kGivenUp || (sign_ == Sign::kSetback && signs.twin_runs);
  const bool holds = is_sure || (sign_ != Sign::kNone && !is_futile && !is_overdue);
  holding_since_ = holds ? std::optional(since) : std::nullopt;
  return holds;
}

std::optional<std::string> AnswerGuard::verdict() const {
  if (!holding_since_) return std::nullopt;
  if (sign_ == Sign::kGivenUp)
    return "the primary's server stopped listening, and its twin did not";
  if (sign_ == Sign::kSetback)
    return "the primary's machine failed its server over a file, and its twin's did not";
  if (primary_is_at_work_ || clocks_.awake < *holding_since_ + kAnswerMayLagBy) return std::nullopt;
  return "the primary's guest left a client waiting that its twin had answered";
}

bool AnswerGuard::twin_is_unfit(const wire::Consumed& twins_latest) const {
  return clocks_.awake < twin_fared_worse_at_ + (twins_latest.lacks_file != 0 ? kLostFileCountsFor
                                                                              : kSetbackCountsFor);
}

void AnswerGuard::on_takeover() {
  if (!verdict()) return;
  ++tally().takeovers;
  tally().recurred_at = clocks_.awake;
}

}  // namespace abreast::replica
