// The cases of docs/internals/prior-art.md that take two whole replicas. See support/echo_guest.h
// for what makes the guests differ.
#include "support/pair_fixture.h"

namespace abreast::support {
namespace {

using Case13 = PairFixture;
using Case14 = PairFixture;
using Case15 = PairFixture;
using Case16 = PairFixture;
using Case17 = PairFixture;

TEST_F(Case13, OffsetsLastThroughAnyNumberOfFailovers) {
  std::vector<Client*> clients{client};
  for (char dying : {'A', 'B', 'A', 'B'}) {
    clients.push_back(&pair.connect());
    pair.kill(dying);
    ASSERT_TRUE(serves_within(dying == 'A' ? 'B' : 'A', 200ms));
    for (Client* each : clients) EXPECT_EQ(pair.ask(*each, "alone"), "alone");
    pair.restart(dying);
    ASSERT_TRUE(pair.run_until_protected());
    for (Client* each : clients) EXPECT_EQ(pair.ask(*each, "paired"), "paired");
    EXPECT_EQ(a().status().miscompares + b().status().miscompares, 0U);
  }
}

TEST_F(Case14, SilenceOfThePrimaryIsNoticed) {
  a().frozen = true;
  EXPECT_TRUE(serves_within('B', 200ms));
  EXPECT_EQ(ask("?"), "B");
}

TEST_F(Case14, ArbiterLetsOnlyOneSideOfACutLinkServe) {
  a().control_held = a().stream_held = b().control_held = b().stream_held = true;
  EXPECT_FALSE(pair.run_until([&] { return a().status().serving && b().status().serving; }, 1s));
  EXPECT_EQ(pair.arbiter.record().epoch, 2U);
  EXPECT_EQ(ask("?"), pair.arbiter.record().primary.name);
}

TEST_F(Case14, ReplacedPrimaryThatWakesSendsNothing) {
  send("?");
  pair.run(1ms);
  a().frozen = true;
  ASSERT_TRUE(serves_within('B', 200ms));
  size_t frames = a().frames_out.size();
  a().frozen = false;
  a().arbiter_cut = a().control_held = true;
  pair.run(2s);
  EXPECT_EQ(a().frames_out.size(), frames);
  EXPECT_EQ(received(), "B");
}

TEST_F(Case14, NewBackupAttachesItself) {
  pair.restart('B');
  ASSERT_TRUE(pair.run_until_protected());
  pair.kill('A');
  ASSERT_TRUE(serves_within('B', 200ms));
  EXPECT_EQ(ask("again"), "again");
}

TEST_F(Case15, CheckpointHasADeadline) {
  b().image_held = true;
  send("?");
  EXPECT_TRUE(receives_within("A", 1s));
  EXPECT_FALSE(pair.arbiter.record().backup);
}

TEST_F(Case15, HungBackupIsDropped) {
  b().guest_hung = true;  // while its heartbeats go on
  send("x");
  EXPECT_TRUE(receives_within("x", 1s));
  EXPECT_FALSE(pair.arbiter.record().backup);
}

class Case15Spaced : public PairFixture {
 protected:
  Case15Spaced() : PairFixture({.checkpoint_spacing = 40ms}) {}
};

TEST_F(Case15Spaced, CheckpointsKeepTheirSpacingInAStorm) {
  a().captures.clear();
  for (int i = 0; i < 1000; ++i) {
    send("?");
    pair.run(1ms);
  }
  ASSERT_GT(a().captures.size(), 10U);
  for (size_t i = 1; i < a().captures.size(); ++i) {
    EXPECT_GE(a().captures[i] - a().captures[i - 1], 40ms);
  }
}

class Case15Bursts : public PairFixture {
 protected:
  Case15Bursts() : PairFixture({.checkpoint_spacing = 20ms}) {}
};

TEST_F(Case15Bursts, AFewMiscomparesWaitForNoSpacingButAStormKeepsIt) {
  pair.run(100ms);
  a().captures.clear();
  for (int i = 0; i < 1000; ++i) {
    send("?");
    pair.run(1ms);
  }
  const auto& captures = a().captures;
  ASSERT_GT(captures.size(), 10U);
  EXPECT_LT(captures[1] - captures[0], 20ms);
  for (size_t i = 2; i < captures.size(); ++i) EXPECT_GE(captures[i] - captures[i - 2], 20ms);
  EXPECT_LE(captures.size(), 1000U / 20 + 2);
}

TEST_F(Case16, OutputFromAfterACutWaitsForTheRestoredBackup) {
  Client& other = pair.connect();
  size_t before = a().captures.size();
  b().image_held = b().install_held = true;
  send("?");
  ASSERT_TRUE(pair.run_until([&] { return a().captures.size() > before; }));
  pair.send(other, "later");
  pair.run(20ms);
  b().image_held = false;
  pair.run(20ms);
  EXPECT_EQ(received(), "A");
  EXPECT_EQ(other.received, "");
  b().install_held = false;
  pair.run(20ms);
  EXPECT_EQ(other.received, "later");
  EXPECT_EQ(a().status().miscompares, 1U);
}

// After the second checkpoint both guests make an "x", whose report crosses under any number.
class Case16Numbered : public PairFixture {
 protected:
  void agree_after(uint64_t checkpoint) {
    EXPECT_EQ(ask("?"), "A");
    a().forged_checkpoint = checkpoint;
    send("x");
    a().arbiter_cut = b().arbiter_cut = true;  // or one would go on alone
    pair.run(50ms);
  }
};

TEST_F(Case16Numbered, OutputWithAnOldCheckpointNumberAgreesToNothing) {
  agree_after(1);
  EXPECT_EQ(received(), "A");
  EXPECT_FALSE(b().status().is_protected);
}

TEST_F(Case16Numbered, TheSameOutputWithThePresentNumberAgrees) {
  agree_after(2);
  EXPECT_EQ(received(), "Ax");
}

TEST_F(Case17, OutputWaitsUntilTheCheckpointHasArrived) {
  b().image_held = true;
  send("?");
  pair.run(300ms);
  EXPECT_EQ(received(), "");
  b().image_held = false;
  EXPECT_TRUE(receives_within("A", 10ms));
}

TEST_F(Case17, FailoverBeforeACheckpointIsWholeUsesTheOldState) {
  b().image_held = true;
  send("?");
  pair.run(50ms);
  pair.kill('A');
  EXPECT_TRUE(receives_within("B", 200ms));
}

TEST_F(Case17, FailoverWaitsForACheckpointThatIsBeingInstalled) {
  b().install_held = true;
  EXPECT_EQ(ask("?"), "A");
  pair.kill('A');
  EXPECT_FALSE(serves_within('B', 300ms));
  b().install_held = false;
  ASSERT_TRUE(serves_within('B', 20ms));
  EXPECT_EQ(b().guest().image.at(client->tuple).sent, client->received);
  EXPECT_EQ(ask("on"), "on");
}

TEST_F(Case17, FailoverDoesNotWaitForADeadLinkToClose) {
  pair.kill('A');  // B is never told that the link is down
  EXPECT_TRUE(serves_within('B', 200ms));
}

TEST_F(Case17, ManyMismatchesShareOneCheckpoint) {
  std::vector<Client*> clients(10);
  for (Client*& each : clients) each = &pair.connect();
  for (Client* each : clients) pair.send(*each, "?");
  pair.run(1s);
  for (Client* each : clients) EXPECT_EQ(each->received, "A");
  EXPECT_EQ(a().status().miscompares, 10U);
  EXPECT_EQ(a().status().forced_checkpoints, 1U);
}

TEST_F(Case17, FullBuffersCauseNoDeadlock) {
  // Longer than a heartbeat may be late, so heartbeats must pass all this.
  a().guest_ring_full = b().guest_ring_full = true;
  a().stream_held = b().stream_held = b().image_held = true;
  send("?");
  pair.run(200ms);
  a().guest_ring_full = b().guest_ring_full = false;
  a().stream_held = b().stream_held = b().image_held = false;
  EXPECT_TRUE(receives_within("A", 20ms));
  EXPECT_EQ(pair.arbiter.record().epoch, 1U);
}

TEST_F(Case17, OutputFromTheBackupAloneForcesACheckpoint) {
  send("A");
  pair.run(50ms);
  EXPECT_EQ(received(), "");
  EXPECT_EQ(a().status().forced_checkpoints, 1U);
  EXPECT_EQ(a().status().held_bytes, 0U);
  EXPECT_EQ(b().guest().image.at(client->tuple).sent, client->received);
}

TEST_F(Case17, ComparisonIsTheRightWayRound) {
  EXPECT_EQ(ask("same"), "same");
  EXPECT_EQ(a().status().forced_checkpoints, 0U);
  EXPECT_EQ(ask("?"), "A");
  pair.run(1ms);  // for the confirmation to come back
  EXPECT_EQ(a().status().forced_checkpoints, 1U);
}

TEST_F(Case17, StormLeavesNoThrottleBehind) {
  auto time_of_mismatch = [&] {
    pair.run(100ms);
    Time start = pair.now();
    EXPECT_EQ(ask("?"), "A");
    return pair.now() - start;
  };
  Duration before = time_of_mismatch();
  for (int i = 0; i < 2000; ++i) ASSERT_EQ(ask("?"), "A");
  EXPECT_EQ(time_of_mismatch(), before);
  EXPECT_EQ(pair.arbiter.record().epoch, 1U);
}

}  // namespace
}  // namespace abreast::support
