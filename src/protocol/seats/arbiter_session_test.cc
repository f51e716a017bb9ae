#include "protocol/seats/arbiter_session.h"

#include <gtest/gtest.h>

#include "support/scripted_seats.h"

namespace abreast::replica {
namespace {

using support::ScriptedArbiter;
using Trust = ArbiterSession::Trust;

// With no seats, so no claim needs a vote: see seats_test.cc and lost_record_test.cc for those.
const Member kUs{"A", "A", 11};
const Member kThem{"B", "B", 22};
const Record kPaired{.lineage = 7, .epoch = 3, .primary = kUs, .backup = kThem};
const Record kTheyTookOver{.lineage = 7, .epoch = 4, .primary = kThem};

class ArbiterSessionTest : public ::testing::Test {
 protected:
  void advance() {
    environment.sync();
    environment.seats.advance({});
    session.follow_seats();
    session.advance(100ms);
  }
  // Up to its write.
  void claim() {
    session.swap(session.with_only(kUs, ""));
    while (environment.seats.claim() != Seats::Claim::kWon) advance();
    std::erase_if(environment.requests,
                  [](const auto& each) { return each.next == each.expected; });
  }
  bool we_are_alone() const { return session.record().primary == kUs && !session.record().backup; }
  // The session's next request, which nobody has seen yet.
  ArbiterRequest next_request() {
    for (int i = 0; i < 10000 && environment.requests.empty(); ++i) {
      clocks.now += 1ms;
      advance();
    }
    return std::exchange(environment.requests, {}).at(0);
  }
  void exchange() { session.on_reply(arbiter.answer(next_request())); }
  bool vouched() const { return session.vouched_at() != Time::min(); }

  ScriptedArbiter arbiter{encode_record(kPaired), 5};
  Clocks clocks{Time(1h)};
  support::ScriptedSeat environment{'A', 1, arbiter, clocks};
  uint64_t last_request_id = 0;
  ArbiterSession session{environment, environment.seats, clocks, last_request_id, kUs, kPaired, 5};
};

TEST_F(ArbiterSessionTest, IsVouchedForFromWhenAWriteWasSent) {
  EXPECT_FALSE(vouched());
  ArbiterRequest request = next_request();
  Time sent = clocks.now;
  clocks.now += 10s;
  session.on_reply(arbiter.answer(request));
  EXPECT_EQ(session.vouched_at(), sent);
  EXPECT_EQ(arbiter.version, 6);
}

TEST_F(ArbiterSessionTest, DoubtsAnArbiterThatHasForgottenWritesButNotOneThatAnswersOutOfOrder) {
  const ArbiterRequest first = next_request();
  const ArbiterRequest second = next_request();
  const ArbiterReply overtaken = arbiter.answer(second);
  session.on_reply(arbiter.answer(first));
  session.on_reply(overtaken);
  exchange();
  advance();
  EXPECT_EQ(environment.stance().doubts_arbiter, 0);
  arbiter.version = 5;
  exchange();
  advance();
  EXPECT_EQ(environment.stance().doubts_arbiter, 1);
}

TEST_F(ArbiterSessionTest, LateAnswerDoesNotShowThatItIsStillInTouch) {
  const ArbiterReply late = arbiter.answer(next_request());
  clocks.now += 1500ms;
  session.on_reply(late);
  EXPECT_TRUE(session.is_out_of_touch(100ms));
}

TEST_F(ArbiterSessionTest, NorDoesALuckyAnswerAmongLateOnes) {
  for (int turn = 0; turn < 30; ++turn) {
    ArbiterReply reply = arbiter.answer(next_request());
    reply.is_late = turn % 2 == 0;
    session.on_reply(reply);
  }
  EXPECT_TRUE(vouched());
  EXPECT_TRUE(session.is_out_of_touch(100ms));
  for (int turn = 0; turn < 10; ++turn) exchange();
  EXPECT_FALSE(session.is_out_of_touch(100ms));
}

TEST_F(ArbiterSessionTest, LatenessThatRecursIsRememberedButIsNoOutage) {
  const auto answer_late = [&] {
    ArbiterReply reply = arbiter.answer(next_request());
    clocks.now += 400ms;
    reply.is_late = true;
    session.on_reply(reply);
  };
  answer_late();
  for (int turn = 0; turn < 10; ++turn) exchange();
  EXPECT_FALSE(session.is_unreliable(100ms));
  for (int turn = 0; turn < 10; ++turn) answer_late();
  EXPECT_FALSE(session.is_cut_off(100ms));
  for (int turn = 0; turn < 40; ++turn) exchange();
  EXPECT_TRUE(session.is_unreliable(100ms));
  for (int turn = 0; turn < 15; ++turn) exchange();
  EXPECT_FALSE(session.is_unreliable(100ms));
  clocks.now += 1200ms;
  EXPECT_TRUE(session.is_cut_off(100ms));
}

TEST_F(ArbiterSessionTest, AnswerThatItHadGivenUpStillTellsOfALaterRecord) {
  const ScriptedArbiter snapshot = arbiter;
  arbiter.write(kTheyTookOver);
  const ArbiterReply late = arbiter.answer(next_request());
  clocks.now += 5s;
  arbiter = snapshot;
  session.advance(100ms);
  session.on_reply(late);
  exchange();
  EXPECT_EQ(session.record(), kTheyTookOver);
  EXPECT_FALSE(vouched());
}

TEST_F(ArbiterSessionTest, ArbiterMustAnswerAfterASwapIsWanted) {
  ArbiterRequest earlier = next_request();
  clocks.now += 1ms;
  EXPECT_FALSE(session.arbiter_answers());
  session.on_reply(arbiter.answer(earlier));
  EXPECT_FALSE(session.arbiter_answers());
  exchange();
  EXPECT_TRUE(session.arbiter_answers());
}

TEST_F(ArbiterSessionTest, UnknownOutcomeIsSettledWhetherOrNotTheSwapHappened) {
  claim();
  session.on_reply({.id = next_request().id});
  EXPECT_TRUE(session.swapping());
  session.on_reply({.id = arbiter.answer(next_request()).id});
  EXPECT_TRUE(session.swapping());
  EXPECT_EQ(session.record(), kPaired);

  exchange();
  EXPECT_FALSE(session.swapping());
  EXPECT_TRUE(we_are_alone());
  EXPECT_FALSE(vouched()) << "a refusal is only a read";
  exchange();
  EXPECT_TRUE(vouched());
}

TEST_F(ArbiterSessionTest, SwapWhoseAnswerIsOvertakenByItsRepeatsStillVouches) {  // bug 1161
  claim();
  const ArbiterReply won = arbiter.answer(next_request());
  const Time sent = clocks.now;
  const ArbiterReply refused = arbiter.answer(next_request());
  exchange();
  EXPECT_TRUE(we_are_alone());
  session.on_reply(refused);
  EXPECT_FALSE(vouched());
  session.on_reply(won);
  EXPECT_EQ(session.vouched_at(), sent);
}

TEST_F(ArbiterSessionTest, SwapThatLostEndsWithTheWinnersRecord) {
  claim();
  ArbiterRequest delayed = next_request();
  arbiter.write(kTheyTookOver);
  exchange();
  EXPECT_FALSE(session.swapping());
  session.on_reply(arbiter.answer(delayed));
  EXPECT_EQ(session.record(), kTheyTookOver);
  EXPECT_EQ(arbiter.record(), kTheyTookOver);
}

TEST_F(ArbiterSessionTest, LateAnswerAboutAnOldRecordChangesNothing) {
  ArbiterReply late = arbiter.answer(next_request());
  claim();
  exchange();
  session.on_reply(late);
  EXPECT_TRUE(we_are_alone());
  EXPECT_EQ(session.trust(), Trust::kSound);
}

TEST_F(ArbiterSessionTest, SilentArbiterGetsFewRequestsButAlwaysAnother) {
  claim();
  for (Time end = clocks.now + 1s; clocks.now < end; clocks.now += 1ms) advance();
  EXPECT_LE(std::exchange(environment.requests, {}).size(), 8U);
  exchange();
  EXPECT_TRUE(we_are_alone());
}

TEST_F(ArbiterSessionTest, WipedArbiterStaysEmptyWithoutASecondSeatsWord) {
  exchange();
  arbiter = {};
  for (int i = 0; i < 5; ++i) exchange();
  EXPECT_EQ(session.trust(), Trust::kBehind);
  EXPECT_FALSE(vouched());
  claim();
  for (int i = 0; i < 5; ++i) exchange();
  EXPECT_FALSE(arbiter.text);
}

TEST_F(ArbiterSessionTest, RollbackToAnEarlierEpochIsNotAdopted) {
  arbiter.write({.lineage = 7, .epoch = 2, .primary = kThem});
  exchange();
  EXPECT_EQ(session.trust(), Trust::kBehind);
  EXPECT_EQ(session.record(), kPaired);
}

TEST_F(ArbiterSessionTest, AnotherLineageIsForeign) {
  arbiter.write({.lineage = 8, .epoch = 9, .primary = kThem});
  exchange();
  EXPECT_EQ(session.trust(), Trust::kForeign);
  EXPECT_EQ(session.record(), kPaired);
}

TEST_F(ArbiterSessionTest, TextThatIsNoRecordIsForeign) {
  arbiter.text = "{";
  exchange();
  EXPECT_EQ(session.trust(), Trust::kForeign);
}

TEST_F(ArbiterSessionTest, ReplicaThatHasGoneBackIsNeitherVouchedForNorClaims) {  // bug 29
  exchange();
  session.note_gone_back();
  session.swap(session.with_only(kUs, ""));
  for (int i = 0; i < 5; ++i) exchange();
  EXPECT_FALSE(vouched());
  EXPECT_EQ(arbiter.record(), kPaired);
}

}  // namespace
}  // namespace abreast::replica
