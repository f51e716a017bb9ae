#include "load/ledger.h"

#include <gmock/gmock.h>

#include <random>
#include <sstream>

namespace abreast::load {
namespace {

using testing::Contains;
using testing::ElementsAre;
using testing::HasSubstr;
using testing::IsEmpty;

// A faultless server with two cards, whose history a test may then doctor. It applies request
// number n at n seconds, and the request is out for `spread` either side of that.
class LedgerTest : public testing::Test {
 protected:
  struct Account {
    uint64_t sequence = 0;
    int64_t balance_cents = 100'000'000'000;
    uint64_t digest = 0xcbf29ce484222325;
  };

  void serve(Kind kind, int64_t cents = 100, uint64_t card = 0, Duration spread = 100ms) {
    Account& account = accounts_.at(card);
    Time applied{(history_.size() + 1) * 1s};
    Exchange exchange{applied - spread, applied - spread, applied + spread, card, cents};
    exchange.kind = kind;
    exchange.outcome = Outcome::kAnswered;
    int64_t after = account.balance_cents + (kind == Kind::kRefund ? cents : -cents);
    account.sequence += exchange.moves_money() ? 1 : 0;
    exchange.approved = exchange.moves_money() && after >= 0 && after <= kMaxBalanceCents;
    if (exchange.approved) {
      account.balance_cents = after;
      exchange.approval_code.fill(static_cast<char>('A' + history_.size() % 26));
      for (char byte : exchange.approval_code) {
        account.digest = (account.digest ^ byte) * 0x100000001b3;
      }
    }
    exchange.sequence = account.sequence;
    exchange.balance_cents = account.balance_cents;
    exchange.digest = account.digest;
    history_.push_back(exchange);
  }

  void close(uint64_t card = 0) {
    serve(Kind::kInquiry, 0, card);
    history_.back().phase = Phase::kClosing;
  }

  void serve_a_day() {
    serve(Kind::kPurchase);                    // 0
    serve(Kind::kInquiry);                     // 1
    serve(Kind::kRefund);                      // 2
    serve(Kind::kPurchase, kMaxBalanceCents);  // 3
    serve(Kind::kPurchase);                    // 4
    close();                                   // 5
  }

  // Adds the answers in the order in which they came, settling as early as is allowed.
  std::vector<std::string> problems() {
    std::vector<std::string> found;
    Ledger ledger(0, 2, [&](const Problem& problem) { found.push_back(problem.description); });
    std::istringstream earlier(saved_);
    ledger.restore(earlier);
    std::ranges::stable_sort(history_, {}, &Exchange::answered);
    for (auto next = history_.begin(); next != history_.end(); ++next) {
      ledger.settle(std::ranges::min_element(next, history_.end(), {}, &Exchange::sent)->sent);
      ledger.add(*next);
      most_unsettled_ = std::max(most_unsettled_, ledger.unsettled());
    }
    ledger.finish();
    std::ostringstream state;
    ledger.save(state);
    last_state_ = state.str();
    return found;
  }

  std::array<Account, 2> accounts_;
  std::vector<Exchange> history_;
  std::string saved_;  // What the ledger starts from.
  std::string last_state_;
  size_t most_unsettled_ = 0;
};

TEST_F(LedgerTest, PassesOverlappingRequestsInBoundedMemory) {
  std::mt19937 random(1);
  for (int i = 0; i < 3000; ++i) {
    serve(static_cast<Kind>(random() % 3), i % 9 == 0 ? kMaxBalanceCents : 7, random() % 2,
          random() % 10'000 * 1ms);
  }
  close(0);
  close(1);
  EXPECT_THAT(problems(), IsEmpty());
  EXPECT_LT(most_unsettled_, 100);
}

TEST_F(LedgerTest, HoldsALaterRunToWhatAnEarlierOneSaw) {
  serve_a_day();
  EXPECT_THAT(problems(), IsEmpty());
  saved_ = last_state_;
  history_.clear();
  serve_a_day();
  EXPECT_THAT(problems(), IsEmpty());

  history_.clear();
  accounts_ = {};
  serve_a_day();
  EXPECT_THAT(problems(), Contains(HasSubstr("a repeat")));
}

TEST_F(LedgerTest, CatchesARequestAppliedTwice) {
  serve_a_day();
  history_.erase(history_.begin() + 2);
  EXPECT_THAT(problems(), ElementsAre(HasSubstr("a gap")));
}

TEST_F(LedgerTest, CatchesAPurchaseThatTheServerForgot) {
  serve(Kind::kPurchase);
  accounts_ = {};
  serve(Kind::kPurchase);
  close();
  EXPECT_THAT(problems(), ElementsAre(HasSubstr("a repeat")));
}

TEST_F(LedgerTest, CatchesALastPurchaseThatTheServerForgot) {
  serve(Kind::kPurchase);
  accounts_ = {};
  close();
  EXPECT_THAT(problems(), Contains(HasSubstr("a repeat")));
}

TEST_F(LedgerTest, CatchesAWrongBalance) {
  serve_a_day();
  ++history_[2].balance_cents;
  EXPECT_THAT(problems(), Contains(HasSubstr("number 2, on connection 0: the balance")));
}

TEST_F(LedgerTest, CatchesAnInquiryWithAWrongBalance) {
  serve_a_day();
  ++history_[5].balance_cents;
  EXPECT_THAT(problems(), Contains(HasSubstr("the balance")));
}

TEST_F(LedgerTest, CatchesWrongDecisions) {
  serve_a_day();
  history_[3].approved = true;
  history_[4].approved = false;
  EXPECT_THAT(problems(), testing::IsSupersetOf(
                              {HasSubstr("wrongly approved"), HasSubstr("wrongly declined")}));
}

TEST_F(LedgerTest, CatchesAnApprovalCodeThatTheSurvivorLacks) {
  serve_a_day();
  history_[4].approval_code[5] = '0';
  EXPECT_THAT(problems(), Contains(HasSubstr("the digest")));
}

TEST_F(LedgerTest, CatchesChangesOutOfRealTimeOrder) {
  serve_a_day();
  history_[3].sent = history_[4].answered + 1ns;
  history_[3].answered = history_[3].sent + 1ms;
  history_[0].answered = history_[5].sent;  // Keeps the horizon back, so both are seen together.
  EXPECT_THAT(problems(), ElementsAre(HasSubstr("real-time order")));
}

TEST_F(LedgerTest, CatchesAStaleInquiryWhetherOrNotTheCardWasSettled) {
  serve_a_day();
  history_[1].sent = history_[2].answered + 1ns;
  history_[1].answered = history_[1].sent + 1ms;
  std::vector<Exchange> stale = history_;
  EXPECT_THAT(problems(), Contains(HasSubstr("a repeat")));
  history_ = stale;
  history_[0].answered = history_[5].sent;
  EXPECT_THAT(problems(), ElementsAre(HasSubstr("real-time order")));
}

TEST_F(LedgerTest, CatchesAnInquiryThatSawTheFuture) {
  serve_a_day();
  history_[1].sent = history_[0].sent - 2ms;
  history_[1].answered = history_[0].sent - 1ms;
  EXPECT_THAT(problems(), Contains(HasSubstr("a gap")));
}

TEST_F(LedgerTest, DemandsAClosingInquiryOfEveryTouchedCard) {
  serve(Kind::kPurchase, 100, 1);
  serve_a_day();
  EXPECT_THAT(problems(), ElementsAre(HasSubstr("1 cards were not confirmed")));
}

TEST_F(LedgerTest, ALostAnswerExcusesOneGapOnly) {
  serve_a_day();
  history_[0].outcome = Outcome::kLost;
  EXPECT_THAT(problems(), IsEmpty());
  history_.erase(history_.begin() + 3);
  EXPECT_THAT(problems(), ElementsAre(HasSubstr("a gap")));
}

TEST_F(LedgerTest, StartsFromAnOpeningInquiry) {
  accounts_[0] = {7, 5000, 99};
  serve(Kind::kInquiry);
  history_[0].phase = Phase::kOpening;
  serve_a_day();
  EXPECT_THAT(problems(), IsEmpty());
}

}  // namespace
}  // namespace abreast::load
