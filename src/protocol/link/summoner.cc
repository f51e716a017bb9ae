#include "protocol/link/summoner.h"

#include <fmt/core.h>

#include "protocol/flow/tuning.h"
#include "protocol/link/messages.h"

namespace abreast::replica {

constexpr Duration kAskEvery = 100ms;
constexpr Duration kAnswerCountsFor = 500ms;
constexpr Duration kSummonEvery = 300ms;
constexpr Duration kWelcomeLapsesAfter = 350ms;  // more than TCP takes to repeat a segment
constexpr uint32_t kMostDoublings = 16;

void Summoner::follow(const Record& record) {
  if (record.epoch == epoch_ && record.standby == place_) return;
  epoch_ = record.epoch;
  place_ = record.standby.value();
  began_at_ = next_question_ = clocks_.now;
  standby_heard_at_ = summoned_at_ = Time::min();
  was_welcomed_ = false;
  first_question_id_ = last_request_id_ + 1;
}

bool Summoner::is_urgent(const Record& record) {
  if (!record.standby) return false;
  follow(record);
  return clocks_.now < window_ends_at() + tuning::overtime_after(place_.window_ms * 1ms);
}

// Only the first winner is ever cut short in a resync, and each later one gets twice as long to
// answer. So the two replicas can't take turns for ever.
Time Summoner::turn_ends_at(bool has_welcomed) const {
  const Duration window = place_.window_ms * 1ms;
  if (has_welcomed) {
    const bool is_shared = place_.attempt == 1 && !place_.is_sick && clocks_.now < window_ends_at();
    return is_shared ? began_at_ + std::max(window / 2, tuning::kLeastTurn) : Time::max();
  }
  const Duration turn =
      tuning::kWinnerWelcomesWithin * (1 << std::min(place_.attempt - 1, kMostDoublings));
  // That the standby is sick may be a wrong verdict, which must not leave the state with a winner
  // that this machine has never reached. But such a standby is the last resort.
  if (place_.is_sick && !was_welcomed_)
    return std::max(window_ends_at() - tuning::kClaimLandsWithin, tried_since_ + 2 * turn);
  return (place_.is_sick || place_.attempt > 1 ? std::max(window_ends_at(), tried_since_)
                                               : tried_since_) +
         turn;
}

bool Summoner::advance(const Record& record, bool has_welcomed, Duration join_still_for) {
  if (!record.standby) return false;
  follow(record);
  const Time now = clocks_.now;
  const bool is_first = last_question_id_ < first_question_id_;
  if (is_first) tried_since_ = now;
  was_welcomed_ |= has_welcomed;
  // A winner whose image does not get here has not been reached, whatever it has said.
  if (place_.is_sick && join_still_for >= kWelcomeLapsesAfter) was_welcomed_ = has_welcomed = false;
  const Time ends_at = turn_ends_at(has_welcomed);
  if (is_first || now >= std::max(ends_at - kAskEvery, next_question_)) {
    next_question_ = now + kAskEvery;
    last_question_id_ = ++last_request_id_;
    environment_.ask_machine(last_question_id_, place_.member.address);
  }
  return now >= std::max(ends_at, summoned_at_ + kSummonEvery) &&
         now < standby_heard_at_ + kAnswerCountsFor;
}

bool Summoner::on_testimony(uint64_t id, const Testimony& testimony) {
  if (testimony.witness == place_.member && testimony.would_claim) standby_heard_at_ = clocks_.now;
  return id >= first_question_id_ && id <= last_question_id_ &&
         testimony.witness.name == place_.member.name;
}

bool Summoner::awaits_claim() const {
  return clocks_.now < summoned_at_ + tuning::kClaimLandsWithin;
}

void Summoner::dial(const Record& record) {
  environment_.log(fmt::format("Cannot pair with {}, so {} is asked to take over.",
                               record.primary.name, place_.member.name));
  summoned_at_ = clocks_.now;
  environment_.hang_up();
  environment_.dial(place_.member.address);
}

void Summoner::summon() { send_message(environment_, {epoch_, 0, Summons{}}); }

}  // namespace abreast::replica
