// The cases of docs/internals/prior-art.md that are about the table of connections and their
// offsets.
#include <gtest/gtest.h>

#include "protocol/wire/big_endian.h"
#include "support/scripted_pair.h"
#include "support/twins.h"

namespace abreast::support {
namespace {

void expect_working(Twins& twins, const Flow& flow) {
  twins.both_send(flow, {.text = "OK"});
  EXPECT_EQ(twins.release(), Lines{"0:OK"});
  for (Side side : {kPrimary, kBackup}) EXPECT_EQ(twins.translated_ack(side, flow, 2), 2U);
}

void expect_empty(Twins& twins) {
  EXPECT_EQ(twins.comparator().connections(), 0U);
  EXPECT_EQ(twins.comparator().held_bytes(), 0U);
  for (Side side : {kPrimary, kBackup}) {
    EXPECT_EQ(twins.rewriter(side).size(), 0U);
    EXPECT_TRUE(twins.rewriter(side).take_changes().empty());
  }
}

TEST(Case09, FortyThousandHandshakesKeepEveryOffset) {
  Twins twins;
  for (uint32_t n = 0; n < 40000; ++n) twins.open(nth_flow(n));
  EXPECT_EQ(twins.rewriter(kBackup).size(), 40000U);
  for (uint32_t n = 0; n < 40000 && !HasFailure(); ++n) expect_working(twins, nth_flow(n));
}

TEST(Case09, FullTableRefusesNewConnectionsAndKeepsTheOld) {
  Twins twins(2);
  for (uint32_t n = 0; n < 100; ++n) twins.open(nth_flow(n));
  size_t kept = twins.comparator().connections();
  ASSERT_GE(kept, 2U);
  ASSERT_LT(kept, 100U);
  for (uint32_t n = 0; n < kept; ++n) expect_working(twins, nth_flow(n));
  twins.both_send(nth_flow(99), {.text = "OK"});
  EXPECT_EQ(twins.release(), Lines{});
}

TEST(Case10, CheckpointInTheMiddleOfAHandshake) {
  for (bool backup_has_answered : {false, true}) {
    Twins twins;
    Flow flow;
    twins.send(kPrimary, flow, kSynAck);
    if (backup_has_answered) twins.send(kBackup, flow, kSynAck);
    twins.checkpoint();
    EXPECT_EQ(twins.release(), Lines{"SYN"});
    expect_working(twins, flow);
  }
}

TEST(Case10, LateDuplicateSynMovesNoOffset) {
  ScriptedPair pair;
  ASSERT_TRUE(pair.run_until_protected());
  Client& client = pair.connect();
  wire::Segment syn = segment_from(client.tuple);
  syn.sequence = client.next - 1;
  syn.flags = wire::kSyn;
  EXPECT_EQ(pair.ask(client, "one"), "one");
  pair.send_frame(client_frame(wire::kEtherTypeIpv4, packet_of(syn)));
  EXPECT_EQ(pair.ask(client, "two"), "two");
  EXPECT_EQ(pair.machine('A').status().forced_checkpoints, 0U);
  pair.kill('A');
  ASSERT_TRUE(pair.run_until([&] { return pair.machine('B').status().serving; }));
  EXPECT_EQ(pair.ask(client, "three"), "three");
}

TEST(Case10, ClientsAckCannotBeatTheBackupsSynAck) {
  Twins twins;
  Flow flow;
  twins.send(kPrimary, flow, kSynAck);
  EXPECT_EQ(twins.release(), Lines{});
  // So an ACK now is a guess, and teaches the backup nothing.
  EXPECT_EQ(twins.translated_ack(kBackup, flow, 12345), std::nullopt);
  EXPECT_EQ(twins.rewriter(kBackup).size(), 0U);
  twins.send(kBackup, flow, kSynAck);
  EXPECT_EQ(twins.release(), Lines{"SYN"});
  expect_working(twins, flow);
}

TEST(Case10, OutboundConnectionGetsAnOffsetBeforeItsSynLeaves) {
  Twins twins;
  Flow link{.incarnation = wire::kDialled | 1};
  twins.send(kPrimary, link, kDial);
  EXPECT_EQ(twins.release(), Lines{});
  twins.send(kBackup, link, kDial);
  EXPECT_EQ(twins.release(), Lines{"SYN"});
  expect_working(twins, link);
}

void expect_forgotten_after(uint8_t flag) {
  Twins twins;
  for (uint32_t n = 0; n < 1000; ++n) {
    Flow flow = twins.open(nth_flow(n));
    twins.both_send(flow, {.flags = flag});
    for (Side side : {kPrimary, kBackup}) twins.close(side, flow);
    ASSERT_EQ(twins.release(), Lines{flag == wire::kRst ? "0:RST" : "0:FIN"});
  }
  expect_empty(twins);
}

TEST(Case11, NothingIsLeftAfterAReset) { expect_forgotten_after(wire::kRst); }
TEST(Case11, NothingIsLeftAfterAnOrdinaryClose) { expect_forgotten_after(wire::kFin); }

TEST(Case11, NothingIsLeftOfAConnectionThatOnlyOneSideOpenedOrClosed) {
  Twins twins;
  twins.close(kPrimary, twins.open(nth_flow(1)));
  twins.send(kBackup, nth_flow(2), kSynAck);
  twins.checkpoint();
  EXPECT_EQ(twins.release(), Lines{});
  expect_empty(twins);
}

TEST(Case11, InputIsPushedBackWhileOutputIsHeld) {
  ScriptedPair pair;
  ASSERT_TRUE(pair.run_until_protected());
  Client& client = pair.connect();
  pair.machine('B').guest_hung = true;
  for (int i = 0; i < 50000; ++i) pair.send(client, "x");
  pair.run(150ms);
  size_t held = pair.machine('A').status().held_bytes;
  EXPECT_GT(held, 0U);
  pair.run(150ms);
  EXPECT_EQ(pair.machine('A').status().held_bytes, held);
  EXPECT_GT(pair.machine('A').frames_in.size(), 25000U);
}

// The primary then reads past that input, for the gateway's answers, but gives its guest none of
// it.
TEST(Case11, InputIsPushedBackThoughTheGatewayIsProbed) {
  ScriptedPair pair({.probed_gateway = support::kClientAddress});
  pair.machine('A').probes_lost_percent = pair.machine('B').probes_lost_percent = 0;
  ASSERT_TRUE(pair.run_until_protected());
  Client& client = pair.connect();
  pair.machine('B').guest_hung = true;
  for (int i = 0; i < 300000; ++i) pair.send(client, "x");
  pair.run(150ms);
  size_t held = pair.machine('A').status().held_bytes;
  EXPECT_GT(held, 0U);
  pair.run(150ms);
  EXPECT_EQ(pair.machine('A').status().held_bytes, held);
  EXPECT_LT(held, 25000U);
  // Its own queue takes 262,144, and the rest stays unread.
  EXPECT_GT(pair.machine('A').frames_in.size(), 12000U);
}

// The scripted machines' wall clock stands still for ever.
TEST(Case11, TimeoutsDoNotUseTheWallClock) {
  ScriptedPair pair;
  ASSERT_TRUE(pair.run_until_protected());
  pair.kill('B');
  EXPECT_TRUE(pair.run_until([&] { return !pair.arbiter.record().backup; }, 200ms));
}

TEST(Case12, AGuestsSackAndTimestampsNeverLeave) {
  ScriptedPair pair;
  ASSERT_TRUE(pair.run_until_protected());
  wire::Segment segment = lockstep::segment_to(Flow{}.tuple);
  segment.flags = wire::kSyn | wire::kAck;
  // An MSS, then "SACK permitted" and a timestamp, which are to be left out.
  const Buffer mss = {2, 4, 5, 0xb4};
  Buffer packet = joined({packet_of(segment), mss, Buffer{4, 2, 8, 10, 0, 0, 0, 1, 0, 0, 0, 2}});
  wire::store16(&packet[2], packet.size());
  packet[32] = 9 << 4;
  std::vector<Buffer> options;
  for (const Buffer& frame : pair.both_guests_send(packet)) {
    options.emplace_back(frame.begin() + wire::kEthernetHeaderBytes + 40, frame.end());
  }
  EXPECT_EQ(options, std::vector<Buffer>{mss});
}

}  // namespace
}  // namespace abreast::support
