#include "protocol/guards/answer_guard.h"

#include "protocol/flow/tuning.h"
#include "protocol/health/triage.h"

namespace abreast::replica {

// All output waits meanwhile.
constexpr Duration kAnswerMayLagBy = 300ms;
constexpr Duration kRacesAreRememberedFor = 5min;
// Only a request shows that a lost file is back, and only another that the primary has lost it too.
constexpr Duration kSetbackCountsFor = 5s;
constexpr Duration kLostFileCountsFor = 60s;

bool AnswerGuard::was_shown_here(const Tally& tally) const {
  return clocks_.awake < tally.shown_here_at + kRacesAreRememberedFor;
}

bool AnswerGuard::is_servers_habit(Tally& tally) {
  if (clocks_.awake > tally.recurred_at + kRacesAreRememberedFor) tally.takeovers = 0;
  if (tally.takeovers < tuning::kMostFutileTakeovers || !was_shown_here(tally)) return false;
  tally.recurred_at = clocks_.awake;
  return true;
}

AnswerGuard::Sign AnswerGuard::sign_against_primary(const Signs& signs) {
  const auto& [batch, primarys, twins, twin_runs, files_differ, drops_client, has_runaway,
               is_at_work, differences] = signs;
  judged_batch_ = batch;
  primary_is_at_work_ = is_at_work;
  if (differences.backup_owes_answers) missing_answers_.shown_here_at = clocks_.awake;
  if (primarys > twins && primarys == wire::Consumed::kGivenUp) return Sign::kGivenUp;
  if (primarys > twins && (twin_runs || !is_servers_habit(setbacks_))) return Sign::kSetback;
  if (twins > primarys) return Sign::kNone;
  if (files_differ && !drops_client) files_differed_harmlessly_at_ = clocks_.awake;
  if (files_differ && clocks_.awake >= files_differed_harmlessly_at_ + kRacesAreRememberedFor)
    return Sign::kSetback;
  if (has_runaway) return Sign::kRunaway;
  const bool twins_race = differences.has_others && was_shown_here(missing_answers_);
  return differences.primary_owes_answers && !twins_race && !is_servers_habit(missing_answers_)
             ? Sign::kMissingAnswer
             : Sign::kNone;
}

bool AnswerGuard::holds_checkpoint(const Signs& signs) {
  const Time now = clocks_.awake;
  if (signs.twins_setbacks > signs.primarys_setbacks) {
    twin_fared_worse_at_ = now;
  } else if (signs.primarys_setbacks > 0) {
    twin_fared_worse_at_ = Time::min();
  }
  sign_ = sign_against_primary(signs);
  const bool holds = sign_ != Sign::kNone;
  holding_since_ = holds ? std::optional(holding_since_.value_or(now)) : std::nullopt;
  return holds;
}

std::optional<std::string> AnswerGuard::verdict() const {
  if (!holding_since_) return std::nullopt;
  if (sign_ == Sign::kGivenUp)
    return "the primary's server stopped listening, and its twin did not";
  if (sign_ == Sign::kSetback)
    return "the primary's machine failed its server over a file, and its twin's did not";
  if (primary_is_at_work_ || clocks_.awake < *holding_since_ + kAnswerMayLagBy) return std::nullopt;
  return sign_ == Sign::kRunaway
             ? describe(Health::kGuestStuck)
             : "the primary's guest left a client waiting that its twin had answered";
}

bool AnswerGuard::twin_is_unfit(const wire::Consumed& twins_latest) const {
  return clocks_.awake < twin_fared_worse_at_ + (twins_latest.lacks_file != 0 ? kLostFileCountsFor
                                                                              : kSetbackCountsFor);
}

void AnswerGuard::on_takeover() {
  if (!verdict() || sign_ == Sign::kRunaway) return;
  Tally& tally = sign_ == Sign::kMissingAnswer ? missing_answers_ : setbacks_;
  ++tally.takeovers;
  tally.recurred_at = clocks_.awake;
}

}  // namespace abreast::replica
