#include "protocol/membership/arbiter_session.h"

#include <gtest/gtest.h>

#include "support/scripted_environment.h"

namespace abreast::replica {
namespace {

using support::ScriptedArbiter;
using Trust = ArbiterSession::Trust;

const Member kUs{"A", "a:1", 11};
const Member kThem{"B", "b:1", 22};
const Record kPaired{.lineage = 7, .epoch = 3, .primary = kUs, .backup = kThem};
const Record kWeAreAlone{.lineage = 7, .epoch = 4, .primary = kUs};
const Record kTheyTookOver{.lineage = 7, .epoch = 4, .primary = kThem};

class ArbiterSessionTest : public ::testing::Test {
 protected:
  // The session's next request, which nobody has seen yet.
  ArbiterRequest next_request() {
    for (int i = 0; i < 10000 && environment.requests.empty(); ++i) {
      clocks.now += 1ms;
      session.advance(100ms);
    }
    return std::exchange(environment.requests, {}).at(0);
  }
  void exchange() { session.on_reply(arbiter.answer(next_request())); }
  bool vouched() const { return session.vouched_at() != Time::min(); }

  ScriptedArbiter arbiter{encode_record(kPaired), 5};
  Clocks clocks{Time(1h)};
  support::ScriptedEnvironment environment{{.name = "A"}, 1, arbiter, clocks.now};
  uint64_t last_request_id = 0;
  ArbiterSession session{environment, environment, clocks, last_request_id, kUs, kPaired, 5};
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

TEST_F(ArbiterSessionTest, ASoleDisksAnswersWaitForTheirNoticeHoweverSlowTheArbiterIs) {  // bug 998
  const auto exchange_slowly = [&] {
    const ArbiterRequest request = next_request();
    clocks.now += 330ms;
    session.on_reply(arbiter.answer(request));
  };
  Record alone = kWeAreAlone;
  alone.disks = {{"A", "a:1"}, {"B", "b:1"}};
  session.note_saved({0, 4, 10});
  session.swap(alone);
  exchange_slowly();
  exchange_slowly();
  alone.disks.pop_back();
  session.swap(alone);
  EXPECT_EQ(session.noted_batch(), 0);
  exchange_slowly();
  session.note_saved({0, 4, 11});
  EXPECT_EQ(session.noted_batch(), 10);
  exchange_slowly();
  EXPECT_EQ(session.noted_batch(), 11);
}

TEST_F(ArbiterSessionTest, VersionThatItHasOnlyLookedAtExposesARollback) {
  const ScriptedArbiter snapshot = arbiter;
  arbiter.write(kPaired);
  session.hold_writes(true);
  exchange();
  arbiter = snapshot;
  session.hold_writes(false);
  exchange();
  EXPECT_EQ(session.trust(), Trust::kRolledBack);
}

TEST_F(ArbiterSessionTest, PartnersWritesDoNotHideARollback) {
  exchange();
  const ScriptedArbiter snapshot = arbiter;
  exchange();
  arbiter = snapshot;
  arbiter.write(kPaired);
  exchange();
  EXPECT_EQ(session.trust(), Trust::kRolledBack);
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
  session.swap(kWeAreAlone);
  session.on_reply({.id = next_request().id});
  EXPECT_TRUE(session.swapping());
  session.on_reply({.id = arbiter.answer(next_request()).id});
  EXPECT_TRUE(session.swapping());
  EXPECT_EQ(session.record(), kPaired);

  exchange();
  EXPECT_FALSE(session.swapping());
  EXPECT_EQ(session.record(), kWeAreAlone);
  EXPECT_FALSE(vouched()) << "a refusal is only a read";
  exchange();
  EXPECT_TRUE(vouched());
}

TEST_F(ArbiterSessionTest, SwapWhoseAnswerIsOvertakenByItsRepeatsStillVouches) {  // bug 1161
  session.swap(kWeAreAlone);
  const ArbiterReply won = arbiter.answer(next_request());
  const Time sent = clocks.now;
  const ArbiterReply refused = arbiter.answer(next_request());
  exchange();
  EXPECT_EQ(session.record(), kWeAreAlone);
  session.on_reply(refused);
  EXPECT_FALSE(vouched());
  session.on_reply(won);
  EXPECT_EQ(session.vouched_at(), sent);
}

TEST_F(ArbiterSessionTest, SwapThatLostEndsWithTheWinnersRecord) {
  session.swap(kWeAreAlone);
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
  session.swap(kWeAreAlone);
  exchange();
  session.on_reply(late);
  EXPECT_EQ(session.record(), kWeAreAlone);
  EXPECT_EQ(session.trust(), Trust::kSound);
}

TEST_F(ArbiterSessionTest, SilentArbiterGetsFewRequestsButAlwaysAnother) {
  session.swap(kWeAreAlone);
  for (Time end = clocks.now + 1s; clocks.now < end; clocks.now += 1ms) session.advance(100ms);
  EXPECT_LE(std::exchange(environment.requests, {}).size(), 8U);
  exchange();
  EXPECT_EQ(session.record(), kWeAreAlone);
}

TEST_F(ArbiterSessionTest, WipedArbiterStaysEmptyUntilTheRecordIsRestored) {
  exchange();
  arbiter = {};
  for (int i = 0; i < 5; ++i) exchange();
  EXPECT_EQ(session.trust(), Trust::kWiped);
  EXPECT_FALSE(vouched());
  EXPECT_FALSE(arbiter.text);

  session.restore();
  exchange();
  EXPECT_EQ(session.trust(), Trust::kSound);
  EXPECT_EQ(arbiter.record().restoration, 1U);
  EXPECT_TRUE(vouched());
}

TEST_F(ArbiterSessionTest, RollbackToTheVerySameRecordIsNoticedAndStopsSwaps) {
  ScriptedArbiter earlier = arbiter;
  exchange();
  arbiter = earlier;
  session.swap(kWeAreAlone);
  exchange();
  arbiter.version += 100;  // someone else's writes must not hide it
  for (int i = 0; i < 5; ++i) exchange();
  EXPECT_EQ(session.trust(), Trust::kRolledBack);
  EXPECT_FALSE(vouched());
  EXPECT_EQ(arbiter.record(), kPaired);
}

TEST_F(ArbiterSessionTest, RollbackToAnEarlierEpochIsNotAdopted) {
  session.swap(kWeAreAlone);
  exchange();
  arbiter.write(kPaired);
  exchange();
  EXPECT_EQ(session.trust(), Trust::kRolledBack);
  EXPECT_EQ(session.record(), kWeAreAlone);

  arbiter.write(kTheyTookOver);
  exchange();
  EXPECT_EQ(session.trust(), Trust::kForeign);
}

TEST_F(ArbiterSessionTest, PeersRestorationIsAdopted) {
  arbiter = {};
  exchange();
  Record restored = kPaired;
  restored.restoration = 1;
  arbiter.write(restored);
  exchange();
  EXPECT_EQ(session.trust(), Trust::kSound);
  EXPECT_EQ(session.record(), restored);
}

TEST_F(ArbiterSessionTest, AnotherLineageIsForeign) {
  arbiter.write({.lineage = 8, .epoch = 9, .primary = kUs});
  exchange();
  EXPECT_EQ(session.trust(), Trust::kForeign);
  EXPECT_EQ(session.record(), kPaired);
}

TEST_F(ArbiterSessionTest, TextThatIsNoRecordIsForeign) {
  arbiter.text = "{}";
  exchange();
  EXPECT_EQ(session.trust(), Trust::kForeign);
}

}  // namespace
}  // namespace abreast::replica
