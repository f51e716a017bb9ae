// Rules 20 and 21 with two scripted machines. The simulator has the third.
#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include "protocol/datapath/join_watch.h"
#include "protocol/flow/tuning.h"
#include "protocol/link/summoner.h"
#include "support/known_bug.h"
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
  Record record() const { return pair.arbiter.record(); }
  bool comes_to_stand_by(const std::string& name) {
    return pair.run_until(
        [&] { return record().standby && record().standby->member.name == name; });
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

TEST_F(StandbyTest, WithoutAWarmSpareTheSurvivorGoesAloneAtOnce) {
  start(Warmth::kWarming);
  pair.kill('B');
  EXPECT_LT(wait_for_answer(), 200ms);
  EXPECT_FALSE(record().standby);
}

TEST_F(StandbyTest, WithOneNothingIsReleasedAloneBeforeTheDeadline) {
  start(Warmth::kWarm);
  pair.kill('B');
  EXPECT_EQ(a().status().released_alone_bytes, 0U);
  const Duration waited = wait_for_answer();
  EXPECT_GT(waited, tuning::kPairingDeadline - 50ms);
  EXPECT_LT(waited, tuning::kPairingDeadline + 50ms);
  EXPECT_GT(a().status().released_alone_bytes, 0U);
  EXPECT_EQ(record().epoch, 2U);
}

TEST_F(StandbyTest, APlannedStopKeepsNobodyWaitingForASpareThatIsSlowToJoin) {
  start(Warmth::kWarm);
  b().node().leave();
  pair.run_until([&] { return !record().backup; }, 1s);
  const Duration waited = wait_for_answer();
  support::known_bug(337, [&] { EXPECT_LT(waited / 1ms, 100); });
}

TEST_F(StandbyTest, NoSignalIsCalledSafeWhileTheStandbyMayTakeOver) {
  start(Warmth::kWarm);
  pair.kill('B');
  ASSERT_TRUE(pair.run_until([&] { return a().status().record->standby.has_value(); }));
  ASSERT_TRUE(a().node().give({.kind = wire::Order::kSignal, .value = 1}));
  pair.run(tuning::kPairingDeadline / 2);
  EXPECT_TRUE(a().status().has_unsaved_order);
  wait_for_answer();
  EXPECT_FALSE(a().status().has_unsaved_order);
}

TEST_F(StandbyTest, ASpareWhoseFeedIsStarvedStillCounts) {
  start(Warmth::kWarm);
  b().spare = Warmth::kWarming;
  pair.run(2 * tuning::kSpareCountsFor);
  pair.kill('A');
  EXPECT_TRUE(comes_to_stand_by("A"));
}

TEST_F(StandbyTest, ButNotOneThatIsLongGone) {
  start(Warmth::kWarm);
  b().spare = Warmth::kNone;
  pair.run(2 * tuning::kSpareCountsFor);
  pair.kill('B');
  EXPECT_LT(wait_for_answer(), 200ms);
}

TEST_F(StandbyTest, ABackupThatIsPutOutTakesOverIfTheWinnerDies) {
  start(Warmth::kWarm);
  b().frozen = true;
  ASSERT_TRUE(comes_to_stand_by("B"));
  pair.kill('A');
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

TEST_F(StandbyTest, APrimaryThatItsMachineHasFailedLetsNoSpareSummonItButOutlivesTheWinner) {
  start(Warmth::kWarm);
  a().guest().setbacks = 1;
  pair.send(*client, "?");
  ASSERT_TRUE(pair.run_until([&] { return a().status().role == "standby"; }));
  EXPECT_FALSE(a().node().accepts_link());
  pair.kill('B');
  EXPECT_TRUE(pair.run_until([&] { return record().epoch == 3 && a().status().serving; }));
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

TEST_F(StandbyTest, ALateSummonsStillReachesItWhileItsOwnJoinGetsNowhere) {
  start(Warmth::kWarm);
  b().frozen = true;
  ASSERT_TRUE(comes_to_stand_by("B"));
  b().frozen = false;
  b().image_held = true;
  ASSERT_TRUE(pair.run_until([&] { return b().status().role == "standby"; }));
  ASSERT_TRUE(b().node().accepts_link());
  ASSERT_TRUE(pair.run_until([&] { return b().status().role != "standby"; }));
  pair.run(100ms);
  ASSERT_TRUE(record().standby);
  support::known_bug(1150, [&] { EXPECT_TRUE(b().node().accepts_link()); });
}

TEST_F(StandbyTest, APrimaryThatWasOnlyHeldUpIsPairedWithAgainThoughItsResyncIsSlow) {
  start(Warmth::kWarm);
  a().frozen = true;
  ASSERT_TRUE(comes_to_stand_by("A"));
  a().frozen = false;
  a().image_held = true;
  pair.run(tuning::kPairingDeadline + 200ms);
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

class StandbyBehindACutLink : public StandbyTest {
 protected:
  // For how long the primary keeps it in the record.
  Duration stands_by_for(bool spare_calls) {
    start(Warmth::kWarm);
    a().control_held = b().control_held = true;
    const Time cut_at = pair.now();
    EXPECT_TRUE(comes_to_stand_by("B"));
    EXPECT_TRUE(pair.run_until(
        [&] {
          if (spare_calls) b().node().on_question();
          return !record().standby;
        },
        3s));
    EXPECT_EQ(record().epoch, 2U);
    return pair.now() - cut_at;
  }
};

TEST_F(StandbyBehindACutLink, IsAwaitedBeyondTheWindowIfASpareHasReachedIt) {
  const Duration waited = stands_by_for(/*spare_calls=*/true);
  EXPECT_GT(waited, 1500ms);
  EXPECT_LT(waited, 1700ms);
}

TEST_F(StandbyBehindACutLink, ButKeepsNobodyWaitingIfItHearsNoMachine) {
  EXPECT_LT(stands_by_for(/*spare_calls=*/false), tuning::kPairingDeadline + 50ms);
}

TEST_F(StandbyTest, AStandbyGetsItsTurnAlsoInTheShortWindowOfALateVerdict) {
  start(Warmth::kWarm);
  b().frozen = a().arbiter_cut = true;
  pair.run(750ms);
  a().arbiter_cut = false;
  ASSERT_TRUE(comes_to_stand_by("B"));
  ASSERT_EQ(record().standby->window_ms, 400U);
  pair.run(20ms);
  b().frozen = false;
  ASSERT_TRUE(pair.run_until([&] { return !record().standby; }));
  EXPECT_TRUE(record().backup);
}

TEST_F(StandbyTest, APrimaryThatIsSlowForAMomentKeepsItsCopyWhileTheSpareWarms) {
  start(Warmth::kWarming);
  a().guest_hung = true;
  pair.send(*client, "two");
  a().image_held = true;  // as if the image were large
  pair.run(600ms);
  a().guest_hung = false;
  wait_for_answer();
  EXPECT_EQ(b().status().released_alone_bytes, 0U);
  EXPECT_EQ(record().epoch, 1U);
}

TEST_F(StandbyTest, AndOneThatIsSlowForLonger) {
  start(Warmth::kWarming);
  a().guest_hung = true;
  EXPECT_LT(wait_for_answer(), 800ms);
  support::known_bug(415, [&] { EXPECT_EQ(b().status().released_alone_bytes, 0U); });
}

TEST_F(StandbyTest, ItGivesItsGuestUpOnlyOnceItIsOvertaken) {
  start(Warmth::kWarm);
  b().frozen = true;
  ASSERT_TRUE(comes_to_stand_by("B"));
  b().control_held = true;  // so it can't rejoin
  b().frozen = false;
  ASSERT_TRUE(pair.run_until([&] { return !record().standby; }));
  EXPECT_EQ(b().guests_started, 1);
  EXPECT_EQ(record().primary.name, "A");
  EXPECT_TRUE(pair.run_until([&] { return b().guests_started == 2; }));
}

class PrimaryLeftOutOnTrial : public StandbyTest {
 protected:
  PrimaryLeftOutOnTrial() : StandbyTest({.probed_gateway = support::kClientAddress}) {}

  // It loses pings, and reads its clients' packets late.
  void SetUp() override {
    for (ScriptedEnvironment* each : {&a(), &b()})
      each->probes_lost_percent = each->pings_lost_percent = 0;
    start(Warmth::kWarm);
    pair.run(3s);
    a().pings_lost_percent = 36;
    wire::Segment segment = support::segment_from({support::kClientAddress, 9, 9});
    segment.flags = wire::kAck;
    const Buffer frame = support::client_frame(wire::kEtherTypeIpv4, support::packet_of(segment));
    for (int step = 0; step < 5000 && !record().standby; ++step, pair.run(1ms))
      a().node().on_frame(frame, true, 150ms);
    ASSERT_EQ(record().reason, describe(Health::kLeftOutOnTrial));
    ASSERT_TRUE(pair.run_until([&] { return a().status().role == "standby"; }));
  }
};

// Or it may fail to pair too, and go alone on the crowded machine: bug 417.
TEST_F(PrimaryLeftOutOnTrial, IsNotSummonedByASpareThatIsSlowToJoinItsSuccessor) {
  const Testimony standbys = decode_testimony(a().node().testimony()).value();
  ASSERT_TRUE(standbys.would_claim);
  ScriptedEnvironment spare({.name = "C"}, 3, pair.arbiter, pair.now());
  Clocks clocks{.now = pair.now()};
  uint64_t last_question = 0;
  Summoner summoner(spare, clocks, last_question);
  for (; clocks.now < pair.now() + tuning::kPairingDeadline; clocks.now += 1ms) {
    ASSERT_FALSE(summoner.advance(record(), /*has_welcomed=*/true))
        << "after " << (clocks.now - pair.now()) / 1ms << " ms";
    ASSERT_TRUE(summoner.on_testimony(last_question, standbys));
  }
}

class WelcomedSpare : public PrimaryLeftOutOnTrial {
 protected:
  // How much of the window is left at the summons, if there is one.
  std::optional<Duration> left_at_summons(Duration image_moves_every) {
    const Testimony standbys = decode_testimony(a().node().testimony()).value();
    const Time window_ends_at = pair.now() + record().standby.value().window_ms * 1ms;
    Clocks clocks{.now = pair.now()};
    uint64_t last_question = 0;
    Summoner summoner(spare, clocks, last_question);
    JoinWatch watch(spare, clocks);
    for (; clocks.now < window_ends_at; clocks.now += 1ms, clocks.awake += awake_in_each_ms) {
      watch.update((clocks.now - pair.now()) % image_moves_every);
      if (summoner.advance(record(), /*has_welcomed=*/true, watch.still_for()))
        return window_ends_at - clocks.now;
      summoner.on_testimony(last_question, standbys);
    }
    return std::nullopt;
  }

  struct Machine : ScriptedEnvironment {
    using ScriptedEnvironment::ScriptedEnvironment;
    bool copier_has_work() override { return copy_held; }
  };
  Machine spare{{.name = "C"}, 3, pair.arbiter, pair.now()};
  Duration awake_in_each_ms = 1ms;
};

// Or the winner, whose link is at fault, would go alone beside two sound machines: bug 471.
TEST_F(WelcomedSpare, SummonsASickStandbyAtLastIfItsJoinStandsStill) {
  EXPECT_EQ(left_at_summons(1h), tuning::kClaimLandsWithin);
}

TEST_F(WelcomedSpare, ButNotIfTheImageMovesNowAndThen) { EXPECT_FALSE(left_at_summons(300ms)); }

TEST_F(WelcomedSpare, NorWhileItsCopierIsAtWork) {
  spare.copy_held = true;
  EXPECT_FALSE(left_at_summons(1h));
}

TEST_F(WelcomedSpare, NorIfItsOwnMachineHasStoodStill) {
  awake_in_each_ms = 250us;
  EXPECT_FALSE(left_at_summons(1h));
}

TEST_F(PrimaryLeftOutOnTrial, BecomesItsSuccessorsBackupIfNoSpareComes) {
  wait_for_answer();
  EXPECT_EQ(b().status().released_alone_bytes, 0U);
  EXPECT_EQ(record().backup.value_or(Member{}).name, "A");
  EXPECT_EQ(a().guests_started, 1);
}

class StandbyOfAPairThatPauses : public StandbyTest {
 protected:
  StandbyOfAPairThatPauses() : StandbyTest({.pause_when_alone = true}) {}

  void put_backup_out() {
    start(Warmth::kNone);
    b().frozen = true;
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
