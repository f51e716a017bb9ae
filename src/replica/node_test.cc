// Whole replicas. tests/prior_art has failovers and checkpoints, and tests/sim all else at random.
#include "support/messages.h"
#include "support/pair_fixture.h"

namespace abreast::replica {
namespace {

using NodeTest = support::PairFixture;

TEST_F(NodeTest, PrimaryWhoseGuestWritesNonsenseYields) {
  a().node().on_guest_record(Buffer{0xff});
  ASSERT_TRUE(serves_within('B', 50ms));
  EXPECT_EQ(ask("?"), "B");
  EXPECT_TRUE(pair.run_until_protected());
}

TEST_F(NodeTest, BackupWhoseGuestWritesNonsenseJoinsAgain) {
  b().node().on_guest_record({});
  EXPECT_EQ(ask("?"), "A");
  EXPECT_TRUE(pair.run_until_protected());
  EXPECT_EQ(pair.arbiter.record().epoch, 2U);
}

TEST_F(NodeTest, PrimaryWhoseGuestHangsYields) {
  a().guest_hung = true;
  send("?");
  EXPECT_TRUE(receives_within("B", 500ms));
}

TEST_F(NodeTest, PrimaryThatIsHeardButHearsNothingIsReplacedInTime) {
  a().control_held = a().stream_held = a().arbiter_cut = true;
  EXPECT_TRUE(serves_within('B', 170ms));
}

TEST_F(NodeTest, PrimaryThatHearsOnlyTheArbiterStays) {
  a().control_held = a().stream_held = true;
  pair.run(300ms);
  EXPECT_EQ(pair.arbiter.record().primary.name, "A");
}

TEST_F(NodeTest, PrimaryWithAThreadThatHangsIsNotCopied) {
  a().guest().troubles = 1;
  EXPECT_EQ(ask("x"), "x");
  send("?");
  EXPECT_TRUE(receives_within("xB", 600ms));
}

TEST_F(NodeTest, PrimaryThatFinishesItsWorkALittleLaterIsCopied) {
  a().guest().troubles = 1;
  send("?");
  pair.run(250ms);
  a().guest().troubles = 0;
  EXPECT_TRUE(receives_within("A", 20ms));
}

TEST_F(NodeTest, ThreadsThatSpinInBothTwinsDelayNothing) {
  a().guest().troubles = b().guest().troubles = 2;
  send("?");
  EXPECT_TRUE(receives_within("A", 20ms));
}

TEST_F(NodeTest, PrimaryWithAThreadThatSpinsStillDropsABackupThatHangsAtTheCut) {
  a().guest().troubles = b().guest().troubles = 1;
  pair.run(100ms);
  b().guest_hung = true;
  ASSERT_TRUE(a().node().request_checkpoint());
  pair.run(5ms);
  send("?");
  EXPECT_TRUE(receives_within("A", 1s));
}

size_t resets_from(const support::ScriptedMachine& machine) { return machine.status().resets_sent; }

TEST_F(NodeTest, ResetThatDiesWithThePrimaryIsSentByItsSuccessor) {
  a().stream_held = true;
  send("!");
  pair.run(5ms);
  ASSERT_EQ(resets_from(a()), 0U);
  pair.kill('A');
  ASSERT_TRUE(serves_within('B', 200ms));
  pair.run(5ms);
  EXPECT_EQ(resets_from(b()), 1U);
}

TEST_F(NodeTest, ResetFromLongBeforeIsNot) {
  send("!");
  pair.run(2s);
  ASSERT_EQ(resets_from(a()), 1U);
  pair.kill('A');
  ASSERT_TRUE(serves_within('B', 200ms));
  pair.run(5ms);
  EXPECT_EQ(resets_from(b()), 0U);
}

TEST_F(NodeTest, NorIsOneThatACheckpointUndid) {
  a().guest().aborts = false;
  send("!");
  ASSERT_TRUE(receives_within("!", 50ms));
  pair.kill('A');
  ASSERT_TRUE(serves_within('B', 200ms));
  EXPECT_EQ(ask("?"), "B");
  EXPECT_EQ(resets_from(b()), 0U);
}

TEST_F(NodeTest, LoneReplicaThatLosesItsGuestStopsAndDoesNotStartEmpty) {
  pair.kill('B');
  pair.run(300ms);
  a().node().on_guest_lost("exited");
  EXPECT_TRUE(a().failure);
  pair.restart('A');
  pair.restart('B');
  EXPECT_FALSE(serves_within('A', 2s) || serves_within('B', 2s));
}

TEST_F(NodeTest, HealthyPairNeedsNoArbiterButALoneReplicaDoes) {
  a().arbiter_cut = b().arbiter_cut = true;
  pair.run(2s);
  EXPECT_EQ(ask("?"), "A");
  pair.kill('B');
  EXPECT_EQ(ask("x"), "");
  a().arbiter_cut = false;
  EXPECT_TRUE(receives_within("Ax", 100ms));
}

TEST_F(NodeTest, HealthyPairRepairsARolledBackArbiter) {
  support::ScriptedArbiter earlier = pair.arbiter;
  pair.run(2s);
  pair.arbiter = earlier;
  pair.run(1s);
  EXPECT_EQ(pair.arbiter.record().restoration, 1U);
  pair.kill('A');
  EXPECT_TRUE(serves_within('B', 200ms));
}

TEST_F(NodeTest, WipedArbiterWaitsForAnOperator) {
  pair.arbiter = {};
  pair.run(1s);
  EXPECT_FALSE(a().status().is_protected);
  EXPECT_EQ(ask("x"), "x");
  EXPECT_TRUE(a().node().restore_record());
  EXPECT_TRUE(pair.run_until_protected());
}

TEST_F(NodeTest, JoinerWithoutACheckpointIsNeverInTheRecord) {
  pair.restart('B');
  b().image_held = true;
  ASSERT_TRUE(pair.run_until([&] { return b().status().role == "joining"; }));
  EXPECT_FALSE(pair.run_until([&] { return pair.arbiter.record().backup.has_value(); }, 300ms));
  pair.kill('A');
  EXPECT_FALSE(serves_within('B', 2s));
}

TEST_F(NodeTest, TwinThatDiffersStopsWithASentence) {
  pair.restart('B');
  b().fingerprint.hashes["programs"] = 2;
  pair.run(1s);
  EXPECT_EQ(b().failure, "This machine cannot be the twin of A: the two guests' programs differ.");
}

TEST_F(NodeTest, SpareDialsOnlyInTheEpochThatItIsGiven) {
  pair.restart('B');
  b().node().join_only_in(1);
  pair.run(1s);
  EXPECT_EQ(b().status().role, "spare");
  EXPECT_TRUE(a().status().wants_backup);
  b().node().join_only_in(2);
  EXPECT_TRUE(pair.run_until_protected());
  EXPECT_FALSE(a().status().wants_backup);
}

TEST(Hosts, TwoReplicasOnOneNeverPair) {
  support::ScriptedPair pair({.host = "shared"});
  EXPECT_FALSE(pair.run_until_protected());
  EXPECT_TRUE(pair.machine('A').status().serving);
  EXPECT_EQ(pair.machine('B').status().note, "The primary is on this host too, shared.");

  // A spare that read an older record would dial all the same.
  Node& primary = pair.machine('A').node();
  primary.on_link_up();
  primary.on_message(support::encode({1, 0, Hello{{"C", "C", 1, "shared"}}}));
  primary.advance();
  EXPECT_TRUE(primary.accepts_link());
}

TEST_F(NodeTest, SpareThatReachesAnotherServiceJustHangsUp) {
  pair.restart('B');
  b().stream_held = true;
  pair.run(500ms);
  b().node().on_message(support::encode({1, 0, Welcome{.record = {.lineage = 1}}}));
  EXPECT_FALSE(b().failure);
  b().stream_held = false;
  EXPECT_TRUE(pair.run_until_protected());
}

class PeriodicNodeTest : public support::PairFixture {
 protected:
  PeriodicNodeTest() : PairFixture({.mode = Mode::kPeriodic}) {}
};

TEST_F(PeriodicNodeTest, PrimaryYieldsForAThreadThatHangsUnlessTheBackupJoinedWithIt) {
  a().guest().troubles = b().guest().troubles = 1;
  send("?");
  ASSERT_TRUE(serves_within('B', 600ms));
  ASSERT_TRUE(pair.run_until_protected());
  EXPECT_EQ(pair.ask(pair.connect(), "?"), "B");
  EXPECT_TRUE(b().status().is_protected);
}

TEST_F(PeriodicNodeTest, ReleasesOnlyWhatACheckpointHolds) {
  EXPECT_EQ(ask("?"), "A");
  pair.run(20ms);
  b().image_held = true;
  send("x");
  pair.run(50ms);
  pair.kill('A');
  ASSERT_TRUE(serves_within('B', 200ms));
  EXPECT_EQ(b().guest().image.at(client->tuple).sent, client->received);
}

}  // namespace
}  // namespace abreast::replica
