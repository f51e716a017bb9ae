#include "load/ledger.h"

#include <fmt/format.h>

#include <algorithm>
#include <istream>
#include <ostream>
#include <tuple>
#include <utility>

namespace abreast::load {
namespace {

// The order in which the server says that it applied them.
bool applied_before(const Exchange& a, const Exchange& b) {
  return std::tuple(a.card, a.sequence, !a.moves_money(), a.sent) <
         std::tuple(b.card, b.sequence, !b.moves_money(), b.sent);
}

uint64_t fold_into_digest(uint64_t digest, const std::array<char, 6>& code) {
  for (char byte : code) {
    digest ^= static_cast<uint8_t>(byte);
    digest *= 1'099'511'628'211;
  }
  return digest;
}

}  // namespace

Ledger::Ledger(uint64_t first_card, uint32_t cards, Complain complain)
    : first_card_(first_card), complain_(std::move(complain)), places_(cards) {}

Ledger::Card& Ledger::card(uint64_t number) {
  uint32_t& place = places_.at(number - first_card_);
  if (place == 0) {
    cards_.emplace_back();
    place = cards_.size();
  }
  return cards_[place - 1];
}

void Ledger::add(const Exchange& exchange) {
  if (!exchange.reaches_card()) return;
  Card& state = card(exchange.card);
  if (exchange.phase != Phase::kOpening && !std::exchange(state.touched, true)) ++cards_touched_;
  if (exchange.outcome != Outcome::kAnswered) {
    state.lost_changes += exchange.moves_money() ? 1 : 0;
  } else if (exchange.phase == Phase::kOpening) {
    state.sequence = exchange.sequence;
    state.balance_cents = exchange.balance_cents;
    state.digest = exchange.digest;
  } else {
    unsettled_.push_back(exchange);
  }
}

void Ledger::settle(Time horizon) {
  if (horizon <= horizon_) return;
  horizon_ = horizon;
  auto end = std::partition(unsettled_.begin(), unsettled_.end(),
                            [&](const Exchange& exchange) { return exchange.sent < horizon; });
  std::sort(unsettled_.begin(), end, applied_before);

  // Whatever the server applied before an answer was sent before that answer came. So once an
  // answer is behind the horizon, its card's history is complete up to it.
  auto kept = unsettled_.begin();
  auto next = unsettled_.begin();
  for (auto scan = unsettled_.begin(); scan != end; ++scan) {
    while (next->card != scan->card) *kept++ = *next++;
    if (scan->answered >= horizon) continue;
    while (next <= scan) apply(*next++);
  }
  unsettled_.erase(kept, next);
}

void Ledger::finish() {
  settle(Time::max());
  if (cards_verified_ == cards_touched_) return;
  complain_({Failure::kUnanswered, fmt::format("{} cards were not confirmed by a closing inquiry",
                                               cards_touched_ - cards_verified_)});
}

void Ledger::save(std::ostream& output) const {
  for (size_t index = 0; index < places_.size(); ++index) {
    if (places_[index] == 0) continue;
    const Card& state = cards_[places_[index] - 1];
    output << fmt::format("{} {} {} {}\n", first_card_ + index, state.sequence, state.balance_cents,
                          state.digest);
  }
}

void Ledger::restore(std::istream& input) {
  uint64_t number = 0;
  Card state;
  while (input >> number >> state.sequence >> state.balance_cents >> state.digest) {
    if (number - first_card_ < places_.size()) card(number) = state;
  }
}

void Ledger::apply(const Exchange& exchange) {
  Card& state = card(exchange.card);
  uint64_t expected = state.sequence + (exchange.moves_money() ? 1 : 0);
  uint64_t skipped = exchange.sequence > expected ? exchange.sequence - expected : 0;
  bool excused = skipped > 0 && skipped <= state.lost_changes;
  if (excused) state.lost_changes -= skipped;

  std::optional<std::string> flaw = excused ? std::nullopt : find_flaw(state, exchange);
  if (flaw) {
    complain_({Failure::kWrong,
               fmt::format("card {} at sequence number {}, on connection {}: {}", exchange.card,
                           exchange.sequence, exchange.connection, *flaw)});
  } else if (exchange.phase == Phase::kClosing && !std::exchange(state.verified, true)) {
    ++cards_verified_;
  }

  // Follow the server from here even if it was wrong, so that one slip is not reported for ever.
  state.sequence = exchange.sequence;
  state.balance_cents = exchange.balance_cents;
  if (exchange.moves_money()) {
    if (exchange.approved) state.digest = fold_into_digest(state.digest, exchange.approval_code);
    if (exchange.sequence != expected) state.digest_known = false;
    state.last_change_sent =
        std::max({state.last_change_sent, state.last_inquiry_sent, exchange.sent});
  } else {
    state.digest = exchange.digest;
    state.digest_known = true;
    state.last_inquiry_sent = std::max(state.last_inquiry_sent, exchange.sent);
  }
}

std::optional<std::string> Ledger::find_flaw(const Card& card, const Exchange& exchange) {
  uint64_t sequence = card.sequence + (exchange.moves_money() ? 1 : 0);
  if (exchange.sequence > sequence) return fmt::format("a gap, as {} was due", sequence);
  if (exchange.sequence < sequence) return fmt::format("a repeat, as {} was due", sequence);

  Time must_follow = card.last_change_sent;
  if (exchange.moves_money()) must_follow = std::max(must_follow, card.last_inquiry_sent);
  if (exchange.answered < must_follow) {
    return "out of real-time order: it was answered before an earlier one was sent";
  }

  int64_t balance_cents = card.balance_cents;
  if (exchange.moves_money()) {
    int64_t sign = exchange.kind == Kind::kPurchase ? -1 : 1;
    int64_t after_cents = balance_cents + sign * exchange.amount_cents;
    bool allowed = after_cents >= 0 && after_cents <= kMaxBalanceCents;
    if (allowed != exchange.approved) return allowed ? "wrongly declined" : "wrongly approved";
    if (allowed) balance_cents = after_cents;
  }
  if (exchange.balance_cents != balance_cents) {
    return fmt::format("the balance is {}, not {}", exchange.balance_cents, balance_cents);
  }
  if (!exchange.moves_money() && card.digest_known && exchange.digest != card.digest) {
    return "the digest is not that of the approval codes that clients were given";
  }
  return std::nullopt;
}

}  // namespace abreast::load
