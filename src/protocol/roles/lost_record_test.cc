// What clients see when the arbiter forgets. It may do so at any moment, and nothing shows it.
#include <gmock/gmock.h>

#include "support/pair_fixture.h"

namespace abreast::replica {
namespace {

using support::ScriptedArbiter;
using testing::HasSubstr;

// The arbiter is either wiped, or put back to the moment at which the test began.
class LostRecordTest : public support::PairFixture, public testing::WithParamInterface<bool> {
 protected:
  void SetUp() override {
    PairFixture::SetUp();
    if (GetParam()) snapshot_ = pair.arbiter;
  }
  void forget() { pair.arbiter = snapshot_; }
  support::ScriptedEnvironment& keeper() { return pair.machine('C'); }
  static void isolate(support::ScriptedEnvironment& machine, bool is_cut = true) {
    machine.control_held = machine.stream_held = machine.keeper_cut = machine.arbiter_cut = is_cut;
  }
  // The other answers a client, of which `stale` knows nothing.
  void leave_behind(char stale) {
    pair.machine(stale).frozen = true;
    isolate(pair.machine(stale));
    pair.machine(stale == 'A' ? 'B' : 'A').control_held = true;
    ASSERT_TRUE(pair.run_until([&] { return !pair.arbiter.record().backup; }));
    ASSERT_EQ(ask("?"), stale == 'A' ? "B" : "A");
  }
  // Not even by ARP.
  bool speaks_within(char name, Duration limit) {
    const size_t before = pair.machine(name).frames_out.size();
    return pair.run_until([&] { return pair.machine(name).frames_out.size() > before; }, limit);
  }

  void expect_silence_beside_two_empty_machines(char stale) {
    const char other = stale == 'A' ? 'B' : 'A';
    pair.run(1s);
    leave_behind(stale);
    for (const char name : {other, 'C'}) pair.kill(name);
    forget();
    for (const char name : {other, 'C'}) pair.restart(name);
    pair.machine(stale).frozen = false;
    isolate(pair.machine(stale), false);
    pair.run(200ms);
    EXPECT_FALSE(speaks_within(stale, 10s));
  }
  void expect_it_keeps_its_state(char name) {
    const auto guests = pair.machine(name).guests_started;
    pair.run(3s);
    EXPECT_EQ(pair.machine(name).status().role, "primary");
    EXPECT_EQ(pair.machine(name).guests_started, guests);
    EXPECT_FALSE(speaks_within(name, 1s));
    EXPECT_THAT(pair.machine(name).status().note, HasSubstr("from another state"));
  }

 private:
  ScriptedArbiter snapshot_;
};

INSTANTIATE_TEST_SUITE_P(, LostRecordTest, testing::Bool(),
                         [](const auto& each) { return each.param ? "RolledBack" : "Wiped"; });

TEST_P(LostRecordTest, PairPutsItsRecordBackAndNoClientNotices) {
  ASSERT_EQ(a().node().request_switchover(), std::nullopt);
  ASSERT_TRUE(pair.run_until([&] { return b().status().role == "primary"; }));
  ASSERT_TRUE(pair.run_until_protected());
  const Record latest = pair.arbiter.record();
  forget();
  EXPECT_EQ(ask("?"), "B");
  pair.run(300ms);
  EXPECT_EQ(pair.arbiter.text, encode_record(latest));
  EXPECT_TRUE(a().status().is_protected && b().status().is_protected);
}

TEST_P(LostRecordTest, ReplicaThatAnsweredAloneKeepsItsStateIfTheOthersGoOnWithoutIt) {
  b().frozen = keeper().frozen = true;
  isolate(b());
  isolate(keeper());
  pair.run(1s);
  ASSERT_EQ(a().node().serve_alone(), std::nullopt);
  ASSERT_TRUE(pair.run_until([&] { return pair.arbiter.record().serves_alone; }));
  ASSERT_EQ(ask("?"), "A");
  a().frozen = true;
  isolate(a());
  forget();
  b().frozen = keeper().frozen = false;
  isolate(b(), false);
  isolate(keeper(), false);
  ASSERT_TRUE(pair.run_until([&] { return b().status().serving; }, 5s));
  a().frozen = false;
  isolate(a(), false);
  pair.run(3s);
  EXPECT_EQ(a().status().role, "primary");
  EXPECT_FALSE(speaks_within('A', 1s));
  EXPECT_THAT(a().status().note, HasSubstr("The service has gone on at B, from another state"));
  pair.restart('A');
  EXPECT_TRUE(pair.run_until([&] { return b().status().is_protected; }, 10s));
}

TEST_P(LostRecordTest, SoDoTheOthersIfItHasBegunALaterEpochThanTheirs) {
  b().frozen = keeper().frozen = true;
  isolate(b());
  isolate(keeper());
  pair.run(1s);
  ASSERT_EQ(a().node().serve_alone(), std::nullopt);
  ASSERT_TRUE(pair.run_until([&] { return pair.arbiter.record().serves_alone; }));
  Record alone = pair.arbiter.record();
  pair.kill('A');
  forget();
  b().frozen = keeper().frozen = false;
  isolate(b(), false);
  isolate(keeper(), false);
  ASSERT_TRUE(serves_within('B', 5s));
  ASSERT_EQ(ask("?"), "B");
  alone.epoch = pair.arbiter.record().epoch + 1;
  pair.arbiter.write(alone);
  expect_it_keeps_its_state('B');
}

TEST_P(LostRecordTest, AndAPrimaryWhoseStandbyIsRevivedWhileItIsCutOff) {
  leave_behind('B');
  a().frozen = true;
  isolate(a());
  b().frozen = b().arbiter_cut = false;
  pair.run(2s);
  ASSERT_EQ(b().node().restore_record(true), Restoration::kUnderWay);
  ASSERT_TRUE(pair.run_until([&] { return pair.arbiter.record().reason == kRevivedReason; }));
  isolate(b(), false);
  a().frozen = false;
  isolate(a(), false);
  expect_it_keeps_its_state('A');
}

// Until then both answer, which is a limit.
TEST_P(LostRecordTest, AfterAnsweringAloneAtACopyOfTheArbiterOneSideStopsOnceTheyMeet) {
  const ScriptedArbiter copy = pair.arbiter;
  leave_behind('B');
  b().stray_arbiter = copy;
  b().frozen = b().arbiter_cut = false;
  pair.run(1s);
  ASSERT_EQ(b().node().serve_alone(), std::nullopt);
  ASSERT_TRUE(serves_within('B', 1s));
  isolate(a(), false);
  isolate(b(), false);
  pair.run(1s);
  ASSERT_NE(a().status().record_lost, b().status().record_lost);
  expect_it_keeps_its_state(a().status().record_lost ? 'A' : 'B');
}

TEST_P(LostRecordTest, BackupTakesOverThoughTheRecordWasLostAsItsPrimaryDied) {
  pair.kill('A');
  forget();
  EXPECT_TRUE(serves_within('B', 200ms));
  EXPECT_EQ(ask("?"), "B");
}

TEST_P(LostRecordTest, AlsoIfItWasOutOfTouchAndTheKeeperHadVotedForThatPrimary) {
  b().frozen = true;
  isolate(b());
  a().promise_held = true;
  pair.run(1s);
  pair.kill('A');
  pair.arbiter = {};
  pair.run(3s);
  b().frozen = false;
  isolate(b(), false);
  EXPECT_TRUE(serves_within('B', 2s));
}

TEST_P(LostRecordTest, PrimaryGoesOnThoughTheRecordWasLostAsItsBackupDied) {
  pair.kill('B');
  forget();
  send("?");
  EXPECT_TRUE(receives_within("A", 300ms));
}

TEST_P(LostRecordTest, OrAsItsBackupRebootedInAnOutage) {  // bug 1104
  a().arbiter_cut = b().arbiter_cut = keeper().arbiter_cut = true;
  pair.run(2s);
  pair.restart('B');
  b().arbiter_cut = true;
  pair.run(2s);
  forget();
  a().arbiter_cut = b().arbiter_cut = keeper().arbiter_cut = false;
  EXPECT_EQ(ask("?"), "A");
  EXPECT_TRUE(pair.run_until_protected());
}

TEST_P(LostRecordTest, OrAsItsBackupStoodStillJustAfterAShortOne) {  // bug 1140
  a().arbiter_cut = b().arbiter_cut = keeper().arbiter_cut = true;
  pair.run(1s);
  forget();
  a().arbiter_cut = keeper().arbiter_cut = false;
  b().frozen = true;
  EXPECT_EQ(ask("?"), "A");
}

TEST_P(LostRecordTest, LonePrimaryPutsItsRecordBackWithItsKeepersWord) {
  leave_behind('B');
  const Record latest = pair.arbiter.record();
  forget();
  pair.run(300ms);
  EXPECT_EQ(pair.arbiter.text, encode_record(latest));
  EXPECT_EQ(ask("x"), "x");
}

TEST_P(LostRecordTest, ButNotWithoutThat) {
  leave_behind('B');
  a().keeper_cut = true;
  pair.run(1s);
  forget();
  const std::optional<std::string> forgotten = pair.arbiter.text;
  EXPECT_FALSE(speaks_within('A', 2s));
  EXPECT_EQ(pair.arbiter.text, forgotten);
  EXPECT_EQ(a().node().restore_record(false), Restoration::kNeedsConfirmation);
  a().keeper_cut = false;
  EXPECT_EQ(ask("x"), "x");
}

TEST_P(LostRecordTest, StaleBackupThatReachesOnlyTheArbiterStaysSilent) {  // bug 83
  leave_behind('B');
  pair.kill('A');
  forget();
  b().frozen = b().arbiter_cut = false;
  pair.run(200ms);
  EXPECT_FALSE(speaks_within('B', 10s));
}

TEST_P(LostRecordTest, StalePrimaryThatReachesOnlyTheArbiterStaysSilent) {
  leave_behind('A');
  pair.kill('B');
  forget();
  a().frozen = a().arbiter_cut = false;
  EXPECT_FALSE(speaks_within('A', 10s));
}

TEST_P(LostRecordTest, StaleReplicaLearnsFromTheKeeperWhatTheArbiterHasForgotten) {
  leave_behind('B');
  pair.kill('A');
  forget();
  b().frozen = false;
  isolate(b(), false);
  pair.run(200ms);
  EXPECT_FALSE(speaks_within('B', 10s));
  EXPECT_EQ(b().status().record.value().primary.name, "A");
}

TEST_P(LostRecordTest, NorDoesItServeBesideAKeeperThatHasLostItsDiskToo) {  // bugs 960 and 1170
  leave_behind('B');
  pair.kill('A');
  pair.kill('C');
  forget();
  pair.restart('C');
  b().frozen = false;
  isolate(b(), false);
  pair.run(200ms);
  EXPECT_FALSE(speaks_within('B', 10s));
}

TEST_P(LostRecordTest, NorBesideTwoEmptyMachines) { expect_silence_beside_two_empty_machines('B'); }

TEST_P(LostRecordTest, NorDoesAStalePrimarySeatThem) {
  expect_silence_beside_two_empty_machines('A');
}

TEST_P(LostRecordTest, NorBesideMachinesThatHaveKeptOnlyTheLaterRecord) {
  leave_behind('B');
  pair.restart('A');
  pair.restart('C');
  forget();
  b().frozen = false;
  isolate(b(), false);
  pair.run(200ms);
  EXPECT_FALSE(speaks_within('B', 10s));
}

TEST_P(LostRecordTest, StaleReplicaWithAnArbiterOfItsOwnJoinsTheLivingOne) {
  const ScriptedArbiter copy = GetParam() ? pair.arbiter : ScriptedArbiter{};
  leave_behind('A');
  a().stray_arbiter = copy;
  a().frozen = a().arbiter_cut = false;
  EXPECT_FALSE(speaks_within('A', 3s));
  EXPECT_EQ(ask("x"), "x");
  a().stray_arbiter.reset();
  isolate(a(), false);
  isolate(b(), false);
  EXPECT_TRUE(pair.run_until_protected());
  EXPECT_EQ(ask("?"), "B");
}

TEST_P(LostRecordTest, SwitchoverThatMeetsTheLossKeepsItsConnections) {
  ASSERT_EQ(a().node().request_switchover(), std::nullopt);
  ASSERT_TRUE(pair.run_until(
      [&] { return a().node().switchover().state() == Switchover::State::kPaused; }));
  forget();
  ASSERT_TRUE(pair.run_until([&] { return b().status().role == "primary"; }));
  ASSERT_TRUE(pair.run_until_protected());
  EXPECT_EQ(ask("?"), "B");
}

TEST_P(LostRecordTest, PairRepairsItWhileItsBackupIsLeaving) {
  forget();
  b().node().leave();
  EXPECT_TRUE(pair.run_until([&] { return b().node().may_end(); }));
  EXPECT_EQ(ask("?"), "A");
}

TEST_P(LostRecordTest, StaleReplicaIsRevivedOnlyOnAnOperatorsWord) {
  leave_behind('B');
  pair.kill('A');
  pair.kill('C');
  forget();
  pair.restart('C');
  b().frozen = false;
  isolate(b(), false);
  pair.run(2s);
  EXPECT_EQ(b().node().restore_record(false), Restoration::kNeedsConfirmation);
  EXPECT_EQ(b().node().restore_record(true), Restoration::kUnderWay);
  ASSERT_TRUE(serves_within('B', 1s));
  EXPECT_EQ(pair.arbiter.record().reason, kRevivedReason);
  EXPECT_EQ(pair.ask(pair.connect(), "?"), "B");
}

// A virtual machine is reverted to a snapshot with its memory, so its leases have not run out.
class RevertedMachineTest : public testing::Test {  // bug 29
 protected:
  // Clients are told more after the snapshot, which is taken once `prepare` has run.
  void revert(std::string_view names,
              const std::function<void(support::ScriptedPair&)>& prepare = {}) {
    for (support::ScriptedPair* each : {&past_, &pair}) {
      ASSERT_TRUE(each->run_until_protected());
      client = &each->connect();
      if (prepare) prepare(*each);
      ASSERT_EQ(each->ask(*client, "early"), "early");
    }
    ASSERT_EQ(pair.ask(*client, "late"), "late");
    pair.run(3s);
    for (const char name : names) pair.revert(name, past_);
  }
  // An old state would answer a new client as well as any.
  std::string who_answers() {
    support::Client& fresh = pair.connect();
    return fresh.first ? pair.ask(fresh, "?") : "";
  }

  support::ScriptedPair pair;
  support::Client* client = nullptr;

 private:
  support::ScriptedPair past_;
};

TEST_F(RevertedMachineTest, PrimaryIsReplacedByItsBackup) {
  revert("A");
  pair.run(1s);
  EXPECT_EQ(pair.ask(*client, "?"), "B");
  ASSERT_EQ(pair.machine('A').status().role, "backup");
  pair.kill('B');
  pair.run(1s);
  EXPECT_EQ(pair.ask(*client, "?"), "A");
}

TEST_F(RevertedMachineTest, PrimaryDoesNotGoOnThoughItsBackupHasDied) {
  revert("A");
  pair.kill('B');
  EXPECT_EQ(who_answers(), "");
  EXPECT_EQ(who_answers(), "");
}

TEST_F(RevertedMachineTest, NorDoesABackupThoughItsPrimaryHas) {
  revert("B");
  pair.kill('A');
  EXPECT_EQ(who_answers(), "");
  EXPECT_EQ(who_answers(), "");
}

TEST_F(RevertedMachineTest, BothReplicasFallSilentAtTheThirdSeatsNextWord) {
  revert("AB");
  pair.run(2 * kWordEvery);
  for (const char name : {'A', 'B'})
    EXPECT_THAT(pair.machine(name).status().note, HasSubstr("has been put back")) << name;
  EXPECT_EQ(who_answers(), "");
  EXPECT_EQ(who_answers(), "");
}

TEST_F(RevertedMachineTest, LonePrimaryGivesNoAnswerAtAll) {
  revert("A", [](support::ScriptedPair& each) {
    each.kill('B');
    each.run(1s);
  });
  EXPECT_EQ(who_answers(), "");
  EXPECT_THAT(pair.machine('A').status().note, HasSubstr("has been put back"));
}

// The same by a few milliseconds, in which no round need have risen.
class BrieflyRevertedMachineTest : public testing::TestWithParam<char> {};

TEST_P(BrieflyRevertedMachineTest, ItsPartnerGoesOnWithTheLastAnswer) {
  const char reverted = GetParam();
  const char partner = reverted == 'A' ? 'B' : 'A';
  for (Duration phase{}; phase < 2 * kWordEvery; phase += 1ms) {
    SCOPED_TRACE(phase / 1ms);
    support::ScriptedPair past;
    support::ScriptedPair pair;
    support::Client* client = nullptr;
    for (support::ScriptedPair* each : {&past, &pair}) {
      ASSERT_TRUE(each->run_until_protected());
      client = &each->connect();
      each->run(phase);
    }
    ASSERT_EQ(pair.ask(*client, "late"), "late");
    pair.revert(reverted, past);
    // Only the one that was put back notices at once that the link is broken.
    pair.machine(reverted).node().on_link_down("it was reset");
    pair.run(1s);
    ASSERT_EQ(pair.ask(*client, "?"), std::string(1, partner));
  }
}

INSTANTIATE_TEST_SUITE_P(EitherReplica, BrieflyRevertedMachineTest, testing::Values('A', 'B'));

class LeavingKeeperTest : public support::PairFixture {};

TEST_F(LeavingKeeperTest, StaysWithTheLastCopyThoughThePrimaryDies) {
  pair.kill('B');
  pair.run(1s);
  ASSERT_EQ(ask("x"), "x");
  pair.machine('C').node().leave();
  pair.run(100ms);
  pair.kill('A');
  EXPECT_FALSE(pair.run_until([&] { return pair.machine('C').node().may_end(); }, 10s));
}

TEST_F(LeavingKeeperTest, GoesOnceAPairHasTheStateAgain) {
  pair.kill('B');
  pair.run(1s);
  pair.machine('C').node().leave();
  pair.run(100ms);
  ASSERT_FALSE(pair.machine('C').node().may_end());
  pair.restart('B');
  EXPECT_TRUE(pair.run_until([&] { return pair.machine('C').node().may_end(); }));
}

class OtherHistoryTest : public support::PairFixture {
 protected:
  Record fresh_start() {
    Record record{.lineage = 78, .epoch = 1, .primary = {"D", "D", 9}};
    record.end(pair.arbiter.record());
    return record;
  }
};

TEST_F(OtherHistoryTest, PairThatWasStartedAfreshWithoutFallsSilentAndKeepsItsState) {
  pair.arbiter.write(fresh_start());
  pair.run(1s);
  EXPECT_EQ(ask("x"), "");
  EXPECT_EQ(a().guests_started + b().guests_started, 2);
  EXPECT_EQ(pair.arbiter.record().lineage, 78U);
  EXPECT_THAT(a().status().note, HasSubstr("has gone on at D"));
  EXPECT_EQ(a().node().restore_record(false), Restoration::kNeedsConfirmation);
  a().node().leave();
  EXPECT_TRUE(a().node().may_end());
}

TEST_F(OtherHistoryTest, NorDoesItGoOnOnceTheArbiterHasForgottenThat) {
  const ScriptedArbiter snapshot = pair.arbiter;
  pair.arbiter.write(fresh_start());
  pair.run(1s);
  pair.arbiter = snapshot;
  pair.run(1s);
  EXPECT_EQ(ask("x"), "");
  a().node().leave();
  EXPECT_FALSE(a().node().may_end()) << "it may have the last state";
}

TEST_F(OtherHistoryTest, RecordOfAStrangerIsReplacedOnlyOnAnOperatorsWordAndNothingIsLost) {
  pair.arbiter.write({.lineage = 5, .epoch = 1, .primary = {"D", "D", 9}});
  pair.run(1s);
  send("x");
  EXPECT_FALSE(receives_within("x", 1s));
  EXPECT_EQ(a().node().restore_record(false), Restoration::kUnderWay);
  EXPECT_TRUE(pair.run_until_protected());
  EXPECT_TRUE(receives_within("x", 1s));
}

TEST_F(OtherHistoryTest, PairOutlivesASnapshotOfItsMachinesPast) {
  pair.arbiter.write(
      {.lineage = 5, .epoch = 9, .primary = {"A", "A", 9}, .backup = {{"B", "B", 9}}});
  pair.run(1s);
  EXPECT_EQ(pair.arbiter.record().lineage, 77U);
  EXPECT_TRUE(pair.run_until_protected());
  EXPECT_EQ(ask("x"), "x");
}

TEST(LostRecord, MachineThatWasPassedOverDoesNotStartEmptyAfterARollback) {
  support::ScriptedPair pair;
  const ScriptedArbiter snapshot = pair.arbiter;
  pair.machine('A').permits = {{77}};
  pair.machine('A').frozen = true;
  Record second{.lineage = 78, .primary = {"B", "B"}};
  second.end(pair.arbiter.record());
  pair.arbiter.write(second);
  ASSERT_TRUE(pair.run_until([&] { return pair.machine('B').status().serving; }));
  pair.machine('B').arbiter_cut = true;
  pair.arbiter = snapshot;
  pair.machine('A').frozen = false;
  pair.run(2s);
  EXPECT_TRUE(pair.machine('A').frames_out.empty());
  pair.machine('B').arbiter_cut = false;
  EXPECT_TRUE(pair.run_until_protected());
  EXPECT_EQ(pair.arbiter.record().primary.name, "B");
}

}  // namespace
}  // namespace abreast::replica
