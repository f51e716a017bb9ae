// Checks that the answers about each card, from all connections, could have come from one server
// that applied each request once, at some moment between its sending and its answer. No I/O.
//
// Answers come in any order. One is checked, and forgotten, as soon as all that the server can have
// applied before it is in, so memory grows with the cards touched and not with the run's length.
#pragma once

#include <deque>
#include <functional>
#include <iosfwd>
#include <optional>
#include <vector>

#include "load/exchange.h"

namespace abreast::load {

class Ledger {
 public:
  using Complain = std::function<void(const Problem&)>;

  // A card is taken to be fresh unless an inquiry of the opening phase says otherwise.
  Ledger(uint64_t first_card, uint32_t cards, Complain complain);

  // Takes any finished exchange.
  void add(const Exchange& exchange);

  // Every exchange that was sent before `horizon` has been added.
  void settle(Time horizon);

  // Every exchange has been added. Each card that was touched must have had a closing inquiry.
  void finish();

  // Hands the cards' state on to a later run against the same server, which then need not ask for
  // it. Save after `finish`, and restore before the first `add`. Cards out of range are forgotten.
  void save(std::ostream& output) const;
  void restore(std::istream& input);

  uint64_t cards_touched() const { return cards_touched_; }
  uint64_t cards_verified() const { return cards_verified_; }
  size_t unsettled() const { return unsettled_.size(); }

 private:
  struct Card {
    uint64_t sequence = 0;
    int64_t balance_cents = 100'000'000'000;
    uint64_t digest = 0xcbf29ce484222325;
    // The last to be sent of: all that is ordered up to `sequence`'s own purchase or refund, and
    // the inquiries that saw `sequence`, which have no order among themselves.
    Time last_change_sent;
    Time last_inquiry_sent;
    uint32_t lost_changes = 0;  // The server may or may not have applied these.
    bool digest_known = true;
    bool touched = false;
    bool verified = false;
  };

  Card& card(uint64_t number);
  void apply(const Exchange& exchange);
  static std::optional<std::string> find_flaw(const Card& card, const Exchange& exchange);

  uint64_t first_card_;
  Complain complain_;
  std::vector<uint32_t> places_;  // For each card, 1 + its place in `cards_`, or 0.
  std::deque<Card> cards_;
  // At most the answers of one `patience`, since the horizon never lags further.
  std::vector<Exchange> unsettled_;
  Time horizon_ = Time::min();
  uint64_t cards_touched_ = 0;
  uint64_t cards_verified_ = 0;
};

}  // namespace abreast::load
