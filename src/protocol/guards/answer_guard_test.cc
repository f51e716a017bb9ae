// Whole pairs. A guest leaves its own name unanswered, as if the thread that had it never woke.
#include "protocol/guards/answer_guard.h"

#include "protocol/guards/runaway_guard.h"
#include "support/pair_fixture.h"

namespace abreast::replica {
namespace {

class MissingAnswer : public support::PairFixture {
 protected:
  void SetUp() override {
    PairFixture::SetUp();
    wait_within_both();
  }

  void wait_within_both() { a().guest().has_inner_waits = b().guest().has_inner_waits = true; }
  std::string primary() const { return pair.arbiter.record().primary.name; }
  // Whether a checkpoint lets another client's differing answer out within `limit`.
  bool is_copied_within(Duration limit) {
    const std::string name = primary();
    support::Client& other = pair.connect();
    pair.send(other, "?");
    return pair.run_until([&] { return other.received == name; }, limit);
  }
};

TEST_F(MissingAnswer, OfThePrimarysComesFromItsTwin) {
  send("A");
  EXPECT_TRUE(receives_within("A", 400ms));
  EXPECT_EQ(primary(), "B");
}

TEST_F(MissingAnswer, DoesSoIfOnlyTheTwinsThreadsHaveWoken) {
  a().guest().has_inner_waits = false;
  send("A");
  EXPECT_TRUE(receives_within("A", 400ms));
}

TEST_F(MissingAnswer, IsNotHiddenByOtherMiscompares) {
  support::Client& other = pair.connect();
  pair.send(other, "?");
  send("A");
  EXPECT_TRUE(receives_within("A", 400ms));
  EXPECT_EQ(other.received, "B");
}

TEST_F(MissingAnswer, IsNoHangIfThePrimaryWritesALittleLater) {
  send("A");
  pair.run(250ms);
  send("x");
  EXPECT_TRUE(receives_within("x", 20ms));
  pair.run(2s);
  EXPECT_EQ(pair.arbiter.record().epoch, 1U);
}

TEST_F(MissingAnswer, NorIfTheServerWaitsOnlyForItsClients) {
  a().guest().has_inner_waits = b().guest().has_inner_waits = false;
  send("A");
  EXPECT_TRUE(is_copied_within(20ms));
}

TEST_F(MissingAnswer, NorIfThePrimaryIsInALongCall) {
  a().guest().has_paused_call = true;
  send("A");
  EXPECT_TRUE(is_copied_within(20ms));
}

TEST_F(MissingAnswer, UnlessItsTwinIsInOneToo) {
  a().guest().has_paused_call = b().guest().has_paused_call = true;
  send("A");
  EXPECT_TRUE(receives_within("A", 400ms));
}

TEST_F(MissingAnswer, NorIfEachTwinHasAnsweredAnotherClient) {
  support::Client& other = pair.connect();
  pair.send(other, "B");
  send("A");
  EXPECT_TRUE(pair.run_until([&] { return other.received == "B"; }, 20ms));
  EXPECT_EQ(primary(), "A");
}

TEST_F(MissingAnswer, NorBesideOtherDifferencesIfTheBackupHasLatelyMissedOne) {
  send("B");
  ASSERT_TRUE(receives_within("B", 20ms));
  pair.run(1s);
  support::Client& other = pair.connect();
  pair.send(other, "?");
  send("A");
  EXPECT_TRUE(pair.run_until([&] { return other.received == "A"; }, 20ms));
  pair.run(1s);
  send("A");
  EXPECT_TRUE(receives_within("BA", 400ms)) << "by itself it still is one";
}

TEST_F(MissingAnswer, IsNotCopiedHoweverSlowTheArbiterIs) {
  a().arbiter_cut = b().arbiter_cut = true;
  send("A");
  EXPECT_FALSE(is_copied_within(3s));
  a().arbiter_cut = b().arbiter_cut = false;
  EXPECT_TRUE(receives_within("A", 1s));
}

TEST_F(MissingAnswer, ThatComesInTheEndNeedsNoArbiter) {
  a().arbiter_cut = b().arbiter_cut = true;
  send("A");
  pair.run(3s);
  send("x");
  EXPECT_TRUE(receives_within("x", 50ms));
}

TEST_F(MissingAnswer, KeepsThePrimaryFromDroppingABackupThatCannotTakeOver) {
  b().arbiter_cut = true;
  send("A");
  pair.run(5s);
  b().arbiter_cut = false;
  EXPECT_TRUE(receives_within("A", 1s));
}

TEST_F(MissingAnswer, IsNotCopiedHoweverOftenItHappens) {
  std::string names;
  for (int round = 0; round < 8; ++round) {
    wait_within_both();
    send(primary());
    ASSERT_TRUE(receives_within(names += primary(), 2s));
    ASSERT_TRUE(pair.run_until_protected());
  }
}

TEST_F(MissingAnswer, KeepsThePrimaryFromDroppingABackupThatIsSlowToTakeOver) {
  b().arbiter_cut = true;
  send("A");
  pair.run(700ms);
  b().arbiter_cut = false;
  EXPECT_TRUE(receives_within("A", 90ms));
}

TEST_F(MissingAnswer, ThatIsTheServersHabitSoonCostsNoMoreFailovers) {
  int failovers = 0;
  for (int round = 0; round < 8; ++round) {
    const std::string before = primary();
    wait_within_both();
    send(before == "A" ? "B" : "A");  // a race goes either way
    pair.run(100ms);
    send(before);
    pair.run(1s);
    ASSERT_TRUE(pair.run_until_protected());
    failovers += primary() != before ? 1 : 0;
  }
  EXPECT_EQ(failovers, 4);
  a().guest().setbacks = 1;
  send("?");
  EXPECT_TRUE(pair.run_until([&] { return primary() == "B"; }, 50ms)) << "a setback still does";
}

// The two guards by themselves, while the primary's guest works off a backlog.
struct GuestAtWork : support::PairFixture {
  bool holds_after(Duration time) {
    clocks.awake += time;
    return answers.holds_checkpoint(signs);
  }

  Clocks clocks;
  AnswerGuard answers{clocks};
  AnswerGuard::Signs signs{.primary_is_at_work = true,
                           .differences = {.primary_owes_answers = true}};
};

TEST_F(GuestAtWork, MayOweAnAnswerButIsNotCopied) {
  ASSERT_TRUE(holds_after(1h) && holds_after(700ms));
  EXPECT_FALSE(answers.verdict());
  EXPECT_TRUE(holds_after(1s) && !answers.verdict());
}

TEST_F(GuestAtWork, ButNotOnceItsBacklogHasRunOut) {
  ASSERT_TRUE(holds_after(1h) && holds_after(400ms));
  signs.primary_is_at_work = false;
  EXPECT_TRUE(holds_after(1ms) && answers.verdict());
}

TEST_F(GuestAtWork, IsNotStuckAtACutAndStaysHeldThere) {
  const Settings settings;
  const Record record = pair.arbiter.record();
  RunawayGuard guard(a(), clocks, record, settings);
  clocks.awake += 1h;
  guard.guard(99);
  guard.backup_consumed({.batch = 99});
  clocks.awake += 2s;
  guard.advance(0, 0s);
  EXPECT_EQ(guard.idle_for(), 0s);
  clocks.awake += 400ms;
  guard.advance(0, 400ms);
  EXPECT_GT(guard.idle_for(), settings.guest_timeout);
  EXPECT_EQ(a().guest().cut_guard.runaway_threads, 0);
}

TEST_F(GuestAtWork, NorInPeriodicModeWhileItsThreadsAnswerHoweverFewClients) {
  const Settings settings{.mode = Mode::kPeriodic};
  const Record record = pair.arbiter.record();
  RunawayGuard guard(a(), clocks, record, settings);
  auto idle_after_answering_for = [&](Duration time) {
    for (; time > 0s; time -= 100ms, clocks.awake += 100ms) guard.on_answer();
    guard.advance(0, 1h);
    return guard.idle_for();
  };
  clocks.awake += 1h;
  guard.guard(99);
  EXPECT_LT(idle_after_answering_for(3s), settings.guest_timeout);
  EXPECT_EQ(a().guest().cut_guard.runaway_threads, 0);
  EXPECT_GT(idle_after_answering_for(8s), settings.guest_timeout);
}

using Drift = support::PairFixture;

TEST_F(Drift, IsAnObstacleForAsLongAsTheTwinsWaitForDifferentThings) {
  a().guest().may_hang_unseen = 5;
  b().guest().may_hang_unseen = 6;
  b().stale_bytes = 1 << 30;
  pair.run(1s);
  EXPECT_EQ(a().status().obstacle, Obstacle::kTwinHasDrifted);
  a().guest().may_hang_unseen = 6;
  pair.run(300ms);
  EXPECT_EQ(b().stale_bytes, 0U);
  EXPECT_TRUE(a().status().is_protected);
}

struct ManyNewConnections : support::PairFixture {
  void SetUp() override {
    PairFixture::SetUp();
    a().guest().max_connections = b().guest().max_connections = SIZE_MAX;
  }
};

TEST_F(ManyNewConnections, AreInstalledAsTheyOpen) {
  b().stale_bytes = 1;
  for (size_t count = 0; count < tuning::kMostChangedOffsets - 1; ++count) pair.connect();
  pair.run(100ms);
  EXPECT_EQ(b().stale_bytes, 1U);
  support::Client& last = pair.connect();
  pair.run(100ms);
  EXPECT_EQ(b().stale_bytes, 0U);
  EXPECT_EQ(pair.ask(last, "hi"), "hi");
  EXPECT_EQ(a().status().miscompares, 0U);
}

TEST_F(ManyNewConnections, OverwriteNoTwinThatWaitsForOtherThings) {
  a().guest().may_hang_unseen = 5;
  b().guest().may_hang_unseen = 6;
  b().stale_bytes = 1;
  for (size_t count = 0; count <= tuning::kMostChangedOffsets; ++count) pair.connect();
  pair.run(100ms);
  EXPECT_EQ(b().stale_bytes, 1U);
  EXPECT_TRUE(a().status().is_protected);
}

TEST_F(Drift, OfAJobsTimerCostsNoFailover) {
  a().guest().may_hang_unseen = 5;
  b().guest().may_hang_unseen = 6;
  for (const uint8_t threads : {1, 0}) {
    a().guest().runaway_threads = b().guest().runaway_threads = threads;
    pair.run(1s);
  }
  a().guest().runaway_threads = 1;
  pair.run(200ms);
  a().node().request_checkpoint(Overwrite::kIfTwinsDiffer);
  pair.run(800ms);
  EXPECT_EQ(pair.arbiter.record().epoch, 1U);
}

// Both twins have done a job of 1 s, and now the primary alone computes.
struct EarlyJob : support::PairFixture {
  void SetUp() override {
    PairFixture::SetUp();
    for (const uint8_t threads : {1, 0}) {
      a().guest().runaway_threads = b().guest().runaway_threads = threads;
      pair.run(1s);
    }
    a().guest().runaway_threads = 1;
  }
  void save_for(Duration time) {
    for (; time > 0ms; time -= 50ms, pair.run(50ms))
      a().node().request_checkpoint(Overwrite::kIfTwinsDiffer);
  }
};

TEST_F(EarlyJob, ThatNeverEndsIsAHang) {
  save_for(1900ms);
  EXPECT_EQ(pair.arbiter.record().epoch, 1U);
  save_for(700ms);
  EXPECT_EQ(pair.arbiter.record().primary.name, "B");
}

TEST_F(EarlyJob, IsNotCopied) {
  a().node().request_checkpoint(Overwrite::kAlways);
  pair.run(600ms);
  EXPECT_EQ(pair.arbiter.record().primary.name, "B");
}

TEST_F(EarlyJob, UntilItIsDone) {
  const uint64_t before = a().status().checkpoints;
  a().node().request_checkpoint(Overwrite::kAlways);
  pair.run(250ms);
  EXPECT_EQ(a().status().checkpoints, before);
  a().guest().runaway_threads = 0;
  pair.run(1s);
  EXPECT_GT(a().status().checkpoints, before);
  EXPECT_EQ(pair.arbiter.record().epoch, 1U);
}

using Runaway = support::PairFixture;

TEST_F(Runaway, IsNotCopiedHoweverSlowTheArbiterIs) {
  a().arbiter_cut = b().arbiter_cut = true;
  a().guest().runaway_threads = 1;
  send("?");
  EXPECT_FALSE(receives_within("A", 3s));
  a().arbiter_cut = b().arbiter_cut = false;
  EXPECT_TRUE(receives_within("B", 2s));
}

TEST_F(Runaway, NorOverATwinThatIsLateAtTheCut) {
  a().guest().runaway_threads = 1;
  pair.run(200ms);
  b().guest_hung = true;
  ASSERT_TRUE(a().node().request_checkpoint());
  pair.run(230ms);
  b().guest_hung = false;
  send("?");
  EXPECT_TRUE(receives_within("B", 2s));
}

TEST_F(Runaway, NorIfItsTwinHasJustFinishedThatJob) {
  a().guest().runaway_threads = b().guest().runaway_threads = 1;
  pair.run(1s);
  b().guest().runaway_threads = 0;
  pair.run(200ms);
  ASSERT_TRUE(a().node().request_checkpoint(Overwrite::kAlways));
  EXPECT_TRUE(pair.run_until([&] { return pair.arbiter.record().primary.name == "B"; }, 600ms));
}

TEST_F(Runaway, ThatIsDoneInTheEndNeedsNoArbiter) {
  a().arbiter_cut = b().arbiter_cut = true;
  a().guest().runaway_threads = 1;
  send("?");
  pair.run(3s);
  a().guest().runaway_threads = 0;
  EXPECT_TRUE(receives_within("A", 100ms));
}

class Setback : public support::PairFixture {
 protected:
  explicit Setback(Settings settings = {}) : PairFixture(std::move(settings)) {}

  std::string primary() const { return pair.arbiter.record().primary.name; }
  // With a request whose answers differ.
  void strike(support::ScriptedEnvironment& machine, uint8_t setbacks = 1) {
    machine.guest().setbacks = setbacks;
    send("?");
  }
};

TEST_F(Setback, OfThePrimaryAloneMakesItsTwinAnswer) {
  strike(a());
  EXPECT_TRUE(receives_within("B", 50ms));
}

TEST_F(Setback, OfBothCostsNothing) {
  b().guest().setbacks = 1;
  strike(a());
  EXPECT_TRUE(receives_within("A", 20ms));
  pair.run(100ms);
  EXPECT_TRUE(a().status().is_protected);
}

TEST_F(Setback, OfTheTwinAloneIsNoProtectionThoughNoAnswerDiffers) {
  b().guest().setbacks = 1;
  send("x");
  pair.run(100ms);
  EXPECT_EQ(a().status().obstacle, Obstacle::kBackupFailsServer);
  EXPECT_EQ(a().status().checkpoints, 2U);
  EXPECT_TRUE(a().node().request_switchover().has_value());
  pair.run(5s);
  EXPECT_TRUE(a().status().is_protected);
}

TEST_F(Setback, CountsUntilTheTwinHasFoundItsFileAgain) {
  b().guest().lacks_file = true;
  strike(b());
  pair.run(20s);
  EXPECT_FALSE(a().status().is_protected);
  b().guest().lacks_file = false;
  send("x");
  pair.run(100ms);
  EXPECT_TRUE(a().status().is_protected);
}

TEST_F(Setback, OrThePrimaryHasLostItToo) {
  b().guest().lacks_file = true;
  strike(b());
  pair.run(100ms);
  b().guest().setbacks = 1;
  strike(a());
  pair.run(100ms);
  EXPECT_TRUE(a().status().is_protected);
}

TEST_F(Setback, CountsAtACutThatComesBeforeAnyAnswerDiffers) {
  a().guest().setbacks = 1;
  ASSERT_TRUE(a().node().request_checkpoint());
  EXPECT_TRUE(pair.run_until([&] { return primary() == "B"; }, 50ms));
}

TEST_F(Setback, IsNotCopiedHoweverSlowTheArbiterIs) {
  a().arbiter_cut = b().arbiter_cut = true;
  strike(a());
  EXPECT_FALSE(receives_within("A", 3s));
  a().arbiter_cut = b().arbiter_cut = false;
  EXPECT_TRUE(receives_within("B", 3s));
}

TEST_F(Setback, KeepsThePrimaryFromDroppingABackupThatCannotYetTakeOver) {
  b().arbiter_cut = true;
  strike(a(), wire::Consumed::kGivenUp);
  EXPECT_FALSE(receives_within("A", 8s));
  b().arbiter_cut = false;
  EXPECT_TRUE(receives_within("B", 3s));
}

TEST_F(Setback, OrOneThatPausesBeforeItHasSeenTheCut) {
  b().frozen = true;
  strike(a());
  EXPECT_FALSE(receives_within("A", 500ms));
  b().frozen = false;
  EXPECT_TRUE(receives_within("B", 2s));
}

TEST_F(Setback, ButADeadBackupIsDroppedWithinASecond) {
  pair.kill('B');
  strike(a());
  EXPECT_TRUE(receives_within("A", 1s));
}

TEST_F(Setback, AndOneThatDiesAfterItsVerdictIsDroppedInTheEnd) {
  b().arbiter_cut = true;
  strike(a());
  pair.run(100ms);
  pair.kill('B');
  EXPECT_TRUE(receives_within("A", 7s));
}

TEST_F(Setback, OfBothIsNotHeldAgainstThePrimaryLater) {
  b().guest().setbacks = 1;
  strike(a());
  ASSERT_TRUE(receives_within("A", 20ms));
  pair.run(100ms);
  b().frozen = true;
  EXPECT_TRUE(pair.run_until([&] { return !pair.arbiter.record().backup; }, 400ms));
}

TEST_F(Setback, AServerThatHasGivenUpIsNeverCopied) {
  a().arbiter_cut = b().arbiter_cut = true;
  strike(a(), wire::Consumed::kGivenUp);
  EXPECT_FALSE(receives_within("A", 3s));
  b().arbiter_cut = false;
  EXPECT_TRUE(receives_within("B", 3s));
}

TEST_F(Setback, NorHoweverOftenThatHappens) {
  for (int round = 0; round < 6; ++round) {
    const std::string before = primary();
    strike(before == "A" ? a() : b(), wire::Consumed::kGivenUp);
    pair.run(1s);
    ASSERT_TRUE(pair.run_until_protected());
    EXPECT_NE(primary(), before);
  }
}

TEST_F(Setback, OfThePrimaryAloneIsNotCopiedHoweverOftenItHappens) {
  for (int round = 0; round < 6; ++round) {
    const std::string before = primary();
    strike(before == "A" ? a() : b());
    pair.run(1s);
    ASSERT_TRUE(pair.run_until_protected());
    EXPECT_NE(primary(), before);
  }
}

struct DroppedClient : Setback {
  // Says who is the primary afterwards.
  std::string drop_by(support::ScriptedEnvironment& machine) {
    a().guest().aborts = b().guest().aborts = false;
    machine.guest().aborts = true;
    send("!");
    pair.run(200ms);
    return primary();
  }
};

TEST_F(DroppedClient, IsASetbackIfTheTwinsGotDifferentFiles) {
  a().guest().files = 1;
  EXPECT_EQ(drop_by(a()), "B");
  EXPECT_EQ(client->received, "hi!");
}

TEST_F(DroppedClient, ButNotIfTheyGotTheSame) { EXPECT_EQ(drop_by(a()), "A"); }

TEST_F(DroppedClient, NorIfTheyAskedForDifferentOnes) {
  a().guest().paths = a().guest().files = 1;
  EXPECT_EQ(drop_by(a()), "A");
}

TEST_F(DroppedClient, NorIfTheFilesHaveDifferedWithoutHarm) {
  a().guest().files = 1;
  ASSERT_EQ(ask("?"), "A");
  EXPECT_EQ(drop_by(a()), "A");
}

TEST_F(DroppedClient, NorIfItIsTheTwins) {
  a().guest().files = 1;
  EXPECT_EQ(drop_by(b()), "A");
}

struct PeriodicSetback : Setback {
  PeriodicSetback() : Setback({.mode = Mode::kPeriodic}) {}
};

TEST_F(PeriodicSetback, IsNotCopiedHoweverSlowTheArbiterIs) {
  a().arbiter_cut = b().arbiter_cut = true;
  strike(a());
  EXPECT_FALSE(receives_within("A", 3s));
  a().arbiter_cut = b().arbiter_cut = false;
  EXPECT_TRUE(pair.run_until([&] { return primary() == "B"; }, 1s));
}

TEST_F(PeriodicSetback, IsHeldForABackupThatTakesOverInTime) {
  b().arbiter_cut = true;
  strike(a());
  EXPECT_FALSE(receives_within("A", 100ms));
  b().arbiter_cut = false;
  EXPECT_TRUE(pair.run_until([&] { return primary() == "B"; }, 3s));
}

TEST_F(PeriodicSetback, KeepsThePrimaryFromDroppingABackupThatCannotYetTakeOver) {
  b().arbiter_cut = true;
  strike(a(), wire::Consumed::kGivenUp);
  EXPECT_FALSE(receives_within("A", 3s));
  b().arbiter_cut = false;
  EXPECT_TRUE(pair.run_until([&] { return primary() == "B"; }, 3s));
}

}  // namespace
}  // namespace abreast::replica
