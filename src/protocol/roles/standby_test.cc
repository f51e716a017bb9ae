// Rules 20, 21 and 25 with two scripted machines and a keeper. The simulator has spares and disks.
#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include "support/scripted_pair.h"

namespace abreast::replica {
namespace {

using support::ScriptedEnvironment;

class StandbyTest : public testing::Test {
 protected:
  explicit StandbyTest(Settings settings = {}) : pair(std::move(settings)) {}

  void start(Warmth spare) {
    ASSERT_TRUE(pair.run_until_protected());
    b().spare = spare;
    client = &pair.connect();
    ASSERT_NE(pair.ask(*client, "one"), "");
    pair.run(50ms);
  }
  ScriptedEnvironment& a() { return pair.machine('A'); }
  ScriptedEnvironment& b() { return pair.machine('B'); }
  ScriptedEnvironment& c() { return pair.machine('C'); }
  Record record() const { return pair.arbiter.record(); }
  bool comes_to_stand_by(const std::string& name) {
    return pair.run_until([&] { return record().standby && record().standby->name == name; });
  }
  // For how long a request that is sent now waits.
  Duration wait_for_answer() {
    const Time asked_at = pair.now();
    EXPECT_NE(pair.ask(*client, "two"), "");
    return pair.now() - asked_at;
  }

  support::ScriptedPair pair;
  support::Client* client = nullptr;
};

TEST_F(StandbyTest, TheSurvivorAnswersAtOnceAndNeverAlone) {
  start(Warmth::kWarm);
  pair.kill('B');
  EXPECT_LT(wait_for_answer(), 200ms);
  EXPECT_EQ(a().status().keeper, "C");
  EXPECT_EQ(a().status().released_alone_bytes, 0U);
}

TEST_F(StandbyTest, APairIsNotProtectedWithoutItsThirdSeat) {
  start(Warmth::kNone);
  pair.kill('C');
  EXPECT_TRUE(pair.run_until([&] { return a().status().obstacle == Obstacle::kSeatAway; }));
  EXPECT_TRUE(pair.run_until([&] { return !b().status().is_protected; }, 200ms));
  EXPECT_LT(wait_for_answer(), 20ms);
}

TEST_F(StandbyTest, ABackupThatIsAskedToStopWaitsForTheThirdSeat) {
  start(Warmth::kNone);
  c().frozen = true;
  pair.run(500ms);
  b().node().leave();
  EXPECT_FALSE(pair.run_until([&] { return !record().backup; }, 5s));
  c().frozen = false;
  EXPECT_TRUE(pair.run_until([&] { return b().node().may_end(); }));
  EXPECT_TRUE(c().keeper_status().holding.is_whole);
}

TEST_F(StandbyTest, AndDoesNotEndWithTheAnchorIfThePrimaryDiesMeanwhile) {
  start(Warmth::kNone);
  b().node().leave();
  ASSERT_TRUE(comes_to_stand_by("B"));
  a().tail_grows = false;
  wait_for_answer();
  ASSERT_FALSE(c().keeper_status().holding.is_whole);
  pair.kill('A');
  EXPECT_FALSE(pair.run_until([&] { return b().node().may_end(); }));
  EXPECT_EQ(b().status().role, std::string("spare"));
}

TEST_F(StandbyTest, TheLoserKeepsIfTheThirdSeatGoes) {
  start(Warmth::kNone);
  b().node().leave();
  b().image_held = true;
  ASSERT_TRUE(pair.run_until([&] { return a().status().keeper == "C"; }));
  pair.kill('C');
  EXPECT_LT(wait_for_answer(), 500ms);
  EXPECT_EQ(a().status().keeper, "B");
  EXPECT_FALSE(pair.run_until([&] { return b().node().may_end(); }));
}

// The parameter is the machine that is left.
class TwoSeatsAreDown : public StandbyTest, public testing::WithParamInterface<char> {
 protected:
  void SetUp() override {
    start(Warmth::kNone);
    EXPECT_NE(left().node().serve_alone(), std::nullopt);
    pair.kill('C');
    pair.kill(GetParam() == 'A' ? 'B' : 'A');
    pair.run(10s);
  }
  ScriptedEnvironment& left() { return pair.machine(GetParam()); }
};

INSTANTIATE_TEST_SUITE_P(EitherReplica, TwoSeatsAreDown, testing::Values('A', 'B'));

TEST_P(TwoSeatsAreDown, AndNoTimerOpensTheGate) {
  EXPECT_EQ(pair.ask(*client, "two"), "");
  EXPECT_FALSE(left().status().serving);
  EXPECT_THAT(left().status().note, testing::HasSubstr("abreast serve-alone"));
}

TEST_P(TwoSeatsAreDown, AndAnOperatorLetsOneAnswerUntilASecondIsBack) {
  ASSERT_EQ(left().node().serve_alone(), std::nullopt);
  ASSERT_TRUE(pair.run_until([&] { return left().status().serving; }));
  wait_for_answer();
  const uint64_t alone = left().status().released_alone_bytes;
  EXPECT_GT(alone, 0U);
  pair.restart('C');
  ASSERT_TRUE(pair.run_until([&] { return !record().serves_alone; }));
  pair.run(10ms);
  wait_for_answer();
  EXPECT_EQ(left().status().released_alone_bytes, alone);
  pair.kill('C');
  EXPECT_EQ(pair.ask(*client, "three"), "");
}

TEST_F(StandbyTest, APlannedStopKeepsNobodyWaitingForASpareThatIsSlowToJoin) {
  start(Warmth::kWarm);
  b().node().leave();
  pair.run_until([&] { return !record().backup; }, 1s);
  const Duration waited = wait_for_answer();
  EXPECT_LT(waited / 1ms, 100);
}

TEST_F(StandbyTest, NoSignalIsCalledSafeUntilAKeeperHasIt) {
  start(Warmth::kWarm);
  pair.kill('B');
  ASSERT_TRUE(pair.run_until([&] { return a().status().record->standby.has_value(); }));
  a().keeper_cut = true;
  ASSERT_TRUE(a().node().give({.kind = wire::Order::kSignal, .value = 1}));
  pair.run(550ms);
  EXPECT_TRUE(a().status().has_unsaved_order);
  a().keeper_cut = false;
  wait_for_answer();
  EXPECT_FALSE(a().status().has_unsaved_order);
}

TEST_F(StandbyTest, ABackupThatIsPutOutTakesOverIfTheWinnerDies) {
  start(Warmth::kWarm);
  b().frozen = true;
  ASSERT_TRUE(comes_to_stand_by("B"));
  pair.kill('A');  // before its first commit
  b().frozen = false;
  ASSERT_TRUE(pair.run_until([&] { return b().status().serving; }));
  EXPECT_EQ(b().guests_started, 1);
  EXPECT_LT(wait_for_answer(), 50ms);
}

TEST_F(StandbyTest, AndSoDoesAPrimary) {
  start(Warmth::kWarm);
  a().frozen = true;
  ASSERT_TRUE(comes_to_stand_by("A"));
  pair.kill('B');
  a().frozen = false;
  ASSERT_TRUE(pair.run_until([&] { return record().epoch == 3 && a().status().serving; }));
  EXPECT_EQ(a().guests_started, 1);
  EXPECT_LT(wait_for_answer(), 50ms);
}

TEST_F(StandbyTest, ItRejoinsWithItsGuestIfNoSpareComes) {
  start(Warmth::kWarm);
  b().frozen = true;
  ASSERT_TRUE(comes_to_stand_by("B"));
  b().frozen = false;
  ASSERT_TRUE(pair.run_until([&] { return !record().standby; }));
  EXPECT_TRUE(record().backup);
  EXPECT_EQ(b().guests_started, 1);
}

TEST_F(StandbyTest, APrimaryThatWasOnlyHeldUpIsPairedWithAgainThoughItsResyncIsSlow) {
  start(Warmth::kWarm);
  a().frozen = true;
  ASSERT_TRUE(comes_to_stand_by("A"));
  a().frozen = false;
  a().image_held = true;
  pair.run(1300ms);
  a().image_held = false;
  wait_for_answer();
  EXPECT_EQ(b().status().released_alone_bytes, 0U);
}

TEST_F(StandbyTest, APrimaryThatLearnsLateOfItsEvictionIsPairedWithAgain) {
  start(Warmth::kWarm);
  a().frozen = true;
  ASSERT_TRUE(comes_to_stand_by("A"));
  pair.run(500ms);
  a().frozen = false;
  wait_for_answer();
  EXPECT_EQ(b().status().released_alone_bytes, 0U);
}

TEST_F(StandbyTest, OneThatCannotReachTheArbiterOffersNoStateAndSoKeepsNobodyWaiting) {
  const auto offers = [&] {
    return b().node().seats().own_word().stock.offer != store::Position{};
  };
  start(Warmth::kNone);
  b().node().leave();
  ASSERT_TRUE(pair.run_until([&] { return c().keeper_status().holding.is_whole; }));
  pair.kill('A');
  ASSERT_TRUE(pair.run_until(offers));
  b().arbiter_cut = true;
  EXPECT_TRUE(pair.run_until([&] { return !offers(); }, 3s));
  b().arbiter_cut = false;
  EXPECT_TRUE(pair.run_until(offers, 200ms));
}

TEST_F(StandbyTest, ASpareThatCanBeNoTwinGoesOnForAsLongAsItKeepsCommits) {
  start(Warmth::kNone);
  pair.kill('C');
  b().fingerprint.hashes["programs"] = {2};
  b().node().on_guest_lost("was killed");
  pair.run(15s);
  EXPECT_EQ(b().failure, std::nullopt);
  EXPECT_THAT(b().status().note, testing::HasSubstr("cannot be the twin"));
  EXPECT_LT(wait_for_answer(), 100ms);
}

class LateEnrolment : public StandbyTest {
 protected:
  // A has asked for that, and the arbiter has yet to get the request.
  void hold_enrolment() {
    const auto enrols = [](const ArbiterRequest& request) {
      return decode_record(request.next).value_or(Record{}).backup.has_value();
    };
    ASSERT_TRUE(pair.run_until([&] { return std::ranges::any_of(a().requests, enrols); }, 5s));
    enrolment = *std::ranges::find_if(a().requests, enrols);
  }
  // The keeper gets no commit, so only the guests have the last answer.
  void join_as_spare() {
    start(Warmth::kNone);
    a().tail_held = true;
    pair.restart('B');
    ASSERT_TRUE(comes_to_stand_by("B"));
    hold_enrolment();
  }
  void lose_primary() {
    pair.kill('A');
    b().node().on_link_down("it was closed");
    ASSERT_TRUE(pair.run_until([&] { return b().status().role != "joining"; }));
  }
  void expect_takeover() {
    ASSERT_TRUE(pair.run_until([&] { return b().status().serving; })) << b().logged;
    EXPECT_EQ(b().guests_started, 1);
    EXPECT_LT(wait_for_answer(), 50ms);
  }

  ArbiterRequest enrolment;
};

TEST_F(LateEnrolment, AStandbyThatIsNamedAsTheBackupTakesOver) {
  start(Warmth::kNone);
  b().frozen = true;
  ASSERT_TRUE(comes_to_stand_by("B"));
  b().frozen = false;
  hold_enrolment();
  lose_primary();
  pair.arbiter.answer(enrolment);
  expect_takeover();
}

TEST_F(LateEnrolment, SoDoesASpareThatHasCaughtUp) {
  join_as_spare();
  lose_primary();
  pair.arbiter.answer(enrolment);
  expect_takeover();
}

TEST_F(LateEnrolment, EvenIfItIsNeverNamed) {
  join_as_spare();
  lose_primary();
  expect_takeover();
}

TEST_F(LateEnrolment, OfAGuestThatHasGoneLeavesTheKeepersCommitsOfUse) {
  join_as_spare();
  const store::Position end = record().end_of_epoch();
  b().node().on_guest_lost("was killed");
  ASSERT_TRUE(pair.run_until([&] { return record().backup.has_value(); }));
  ASSERT_TRUE(pair.run_until([&] { return !record().backup; }));
  pair.run(50ms);
  EXPECT_LT(c().node().seats().table().floor(), end);
}

class StandbyOfAPairThatPauses : public StandbyTest {
 protected:
  StandbyOfAPairThatPauses() : StandbyTest({.pause_when_alone = true}) {}

  // The keeper gets no commit, so B's guest has the only other state.
  void put_backup_out() {
    start(Warmth::kNone);
    a().tail_held = b().frozen = true;
    ASSERT_TRUE(comes_to_stand_by("B"));
    b().frozen = false;
  }
};

TEST_F(StandbyOfAPairThatPauses, JoinsAgainWithoutGivingItsGuestUp) {
  put_backup_out();
  ASSERT_TRUE(pair.run_until([&] { return record().backup.has_value(); }));
  EXPECT_LT(wait_for_answer(), 100ms);
  EXPECT_EQ(b().guests_started, 1);
  EXPECT_EQ(a().status().released_alone_bytes, 0U);
}

TEST_F(StandbyOfAPairThatPauses, StillHasTheStateIfThePrimaryDiesDuringThatJoin) {
  put_backup_out();
  b().image_held = true;
  ASSERT_TRUE(pair.run_until([&] { return b().status().role == "joining"; }));
  pair.run(20ms);
  pair.kill('A');
  b().image_held = false;
  ASSERT_TRUE(pair.run_until([&] { return record().primary.name == "B"; }, 5s));
  pair.restart('A');
  ASSERT_TRUE(pair.run_until_protected());
  EXPECT_LT(wait_for_answer(), 100ms);
  EXPECT_EQ(b().guests_started, 1);
}

TEST_F(StandbyOfAPairThatPauses, KeepsAGuestThatHangsSinceThatMayYetHaveTheLastState) {
  put_backup_out();
  b().guest_hung = true;
  pair.run(10s);
  ASSERT_EQ(b().guests_started, 1);
  EXPECT_THAT(b().status().note, testing::HasSubstr("Its guest is stuck"));
  pair.kill('A');
  b().guest_hung = false;
  ASSERT_TRUE(pair.run_until([&] { return record().primary.name == "B"; }, 5s));
  pair.restart('A');
  ASSERT_TRUE(pair.run_until_protected());
  EXPECT_LT(wait_for_answer(), 100ms);
}

TEST_F(StandbyTest, AGuestThatHangsIsKeptBesideATailAndGivenUpBesideAWholeCopy) {
  start(Warmth::kNone);
  a().tail_grows = false;
  b().guest_hung = true;
  ASSERT_TRUE(comes_to_stand_by("B"));
  wait_for_answer();
  pair.run(10s);
  ASSERT_EQ(b().guests_started, 1);
  a().tail_grows = true;
  wait_for_answer();
  EXPECT_TRUE(pair.run_until([&] { return b().guests_started == 2; }));
}

TEST_F(StandbyOfAPairThatPauses, AndOneThatIsFoundStoppedAsItJoins) {
  put_backup_out();
  b().image_held = true;
  ASSERT_TRUE(pair.run_until([&] { return b().status().role == "joining"; }));
  b().node().on_image(ImageEvent::kGuestStopped, 0);
  ASSERT_TRUE(pair.run_until([&] { return b().status().role != "joining"; }));
  b().image_held = false;
  ASSERT_TRUE(pair.run_until_protected());
  EXPECT_EQ(b().guests_started, 1);
}

TEST_F(StandbyOfAPairThatPauses, EndsWhenItIsAskedToIfNoOtherMachineJoins) {
  start(Warmth::kNone);
  b().node().leave();
  EXPECT_TRUE(pair.run_until([&] { return b().node().may_end(); }, 2s));
}

class PairThatBearsASlowGuest : public StandbyTest {
 protected:
  PairThatBearsASlowGuest() : StandbyTest({.guest_timeout = 900ms}) {}
};

TEST_F(PairThatBearsASlowGuest, StaysWholeThroughAShorterHang) {
  start(Warmth::kWarming);
  a().guest_hung = true;
  pair.send(*client, "two");
  pair.run(600ms);
  a().guest_hung = false;
  wait_for_answer();
  EXPECT_EQ(record().epoch, 1U);
}

}  // namespace
}  // namespace abreast::replica
