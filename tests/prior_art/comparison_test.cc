// The cases of docs/internals/prior-art.md that are about what may leave.
#include <gtest/gtest.h>

#include "support/scripted_pair.h"
#include "support/twins.h"

namespace abreast::support {
namespace {

using wire::kFin;
using wire::kRst;

// Only a write that doesn't fit one segment may leave in parts.
constexpr uint32_t kRestOfLargeWrite = 5000;

TEST(Case01, ReusedTupleWithLowerSequenceNumberIsStillCompared) {
  Twins twins;
  Flow old = twins.open();
  twins.both_send(old, {.text = "the first life"});
  twins.release();

  Flow reused = old;
  reused.incarnation = 2;
  reused.on_wire = old.on_wire - 100000;
  reused.guest = {old.guest[0] - 100000, old.guest[1] - 100000};
  twins.open(reused);
  twins.send(kPrimary, reused, {.text = "APPROVE"});
  EXPECT_EQ(twins.release(), Lines{});
  twins.send(kBackup, reused, {.text = "DECLINE"});
  EXPECT_EQ(twins.release(), Lines{});
  EXPECT_TRUE(twins.comparator().needs_checkpoint());
}

TEST(Case02, AckNeverLeavesAheadOfTheBackup) {
  Twins twins;
  Flow flow = twins.open();
  twins.send(kPrimary, flow, {.acked = 100});
  EXPECT_EQ(twins.release(), Lines{});
  twins.send(kBackup, flow, {.acked = 40});
  EXPECT_EQ(twins.release(), Lines{"ACK 40"});

  // Nor does it ride out on agreed bytes, new or sent again.
  twins.send(kPrimary, flow, {.text = "OK", .acked = 100});
  twins.send(kBackup, flow, {.text = "OK", .acked = 60});
  EXPECT_EQ(twins.release(), Lines{"0:OK"});
  EXPECT_EQ(twins.last().acked, 60U);
  twins.send(kPrimary, flow, {.text = "OK", .acked = 100});
  EXPECT_EQ(twins.release(), Lines{"0:OK"});
  EXPECT_EQ(twins.last().acked, 60U);
}

TEST(Case02, WindowIsTheSmallerOfTheTwo) {
  Twins twins;
  Flow flow = twins.open();
  twins.send(kPrimary, flow, {.acked = 9000, .window = 30000});
  twins.send(kBackup, flow, {.acked = 9000, .window = 1000});
  EXPECT_EQ(twins.release(), Lines{"ACK 9000"});
  EXPECT_EQ(twins.last().window, 1000);
}

void expect_held_from_one_side(uint8_t flag) {
  for (Side side : {kPrimary, kBackup}) {
    Twins twins;
    twins.send(side, twins.open(), {.flags = flag});
    twins.end_batch();
    EXPECT_EQ(twins.release(), Lines{});
    EXPECT_TRUE(twins.comparator().needs_checkpoint());
    twins.checkpoint();
    EXPECT_EQ(twins.release(), side == kBackup ? Lines{} : Lines{flag == kFin ? "0:FIN" : "0:RST"});
  }
}

TEST(Case03, FinFromOneSideIsHeld) { expect_held_from_one_side(kFin); }
TEST(Case03, ResetFromOneSideIsHeld) { expect_held_from_one_side(kRst); }

TEST(Case04, EqualBytesCutDifferentlyWithTrailingAckForceNothing) {
  Twins twins;
  Flow flow = twins.open();
  twins.send(kPrimary, flow, {.text = "APPROVED"});
  twins.send(kPrimary, flow, {.at = 8});
  twins.send(kBackup, flow, {.text = "APP"});
  twins.send(kBackup, flow, {.at = 3, .text = "ROVED"});
  twins.send(kBackup, flow, {.at = 8});
  EXPECT_EQ(twins.release().at(0), "0:APPROVED");
  twins.wait(2s);
  EXPECT_FALSE(twins.comparator().needs_checkpoint());
  EXPECT_EQ(twins.comparator().held_bytes(), 0U);
}

TEST(Case05, LoneAckOfWhatBothHoldLeavesWhileTheBackupIsQuiet) {
  Twins twins;
  Flow flow = twins.open();
  twins.both_send(flow, {.acked = 10});
  twins.release();
  twins.send(kPrimary, flow, {.acked = 10});
  EXPECT_EQ(twins.release(), Lines{"ACK 10"});
}

TEST(Case05, AgreedBytesAreSentAgainWhileTheBackupIsQuiet) {
  Twins twins;
  Flow flow = twins.open();
  twins.both_send(flow, {.text = "APPROVE"});
  twins.release();
  twins.send(kPrimary, flow, {.text = "APPROVE"});
  EXPECT_EQ(twins.release(), Lines{"0:APPROVE"});
  twins.wait(2s);
  EXPECT_FALSE(twins.comparator().needs_checkpoint());
}

TEST(Case06, EqualBytesAtDifferentPositionsDoNotMatch) {
  Twins twins;
  Flow flow = twins.open();
  twins.send(kPrimary, flow, {.text = "PAID"});
  twins.send(kBackup, flow, {.at = 4, .text = "PAID"});
  EXPECT_EQ(twins.release(), Lines{});
  twins.send(kBackup, flow, {.text = "NOT "});
  EXPECT_EQ(twins.release(), Lines{});
  EXPECT_TRUE(twins.comparator().needs_checkpoint());
}

TEST(Case06, NothingLeavesFromBeyondAGap) {
  Twins twins;
  Flow flow = twins.open();
  twins.both_send(flow, {.at = 3, .text = "def"});
  EXPECT_EQ(twins.release(), Lines{});
  twins.both_send(flow, {.text = "abc"});
  twins.both_send(flow, {.at = 3, .text = "def"});
  EXPECT_EQ(twins.release(), Lines{"0:abcdef"});
}

TEST(Case06, OverlapsAreComparedByPosition) {
  Twins twins;
  Flow flow = twins.open();
  twins.send(kPrimary, flow, {.text = "abcd", .unsent = kRestOfLargeWrite + 4});
  twins.send(kPrimary, flow, {.at = 2, .text = "cdefgh", .unsent = kRestOfLargeWrite});
  twins.send(kBackup, flow, {.text = "abcde"});
  twins.send(kBackup, flow, {.at = 1, .text = "bcdefXh"});
  EXPECT_EQ(twins.release(), Lines{"0:abcdef"});
  EXPECT_TRUE(twins.comparator().needs_checkpoint());
}

TEST(Case06, RecutRetransmissionLeavesOnlyAsFarAsItIsAgreed) {
  Twins twins;
  Flow flow = twins.open();
  twins.both_send(flow, {.text = "abcd"});
  twins.release();
  twins.send(kPrimary, flow, {.at = 2, .text = "cdNEW", .flags = kFin});
  EXPECT_EQ(twins.release(), Lines{"2:cd"});
}

// Every place at which the wire, either guest or the client can pass through zero.
TEST(Case07, SequenceNumbersWrapAnywhere) {
  for (uint32_t before_zero = 0; before_zero < 10; ++before_zero) {
    for (int who = 0; who < 4; ++who) {
      Flow flow;
      std::array numbers{&flow.on_wire, &flow.guest[0], &flow.guest[1], &flow.client};
      *numbers.at(who) = wire::Sequence{0} - before_zero;
      Twins twins;
      twins.open(flow);
      twins.send(kPrimary, flow, {.text = "abcdefgh", .acked = 9, .unsent = kRestOfLargeWrite});
      twins.send(kBackup, flow, {.text = "abcd", .acked = 3});
      EXPECT_EQ(twins.release(), Lines{"0:abcd"});
      EXPECT_EQ(twins.last().acked, 3U);
      twins.send(kBackup, flow, {.at = 4, .text = "efgX", .acked = 3});
      EXPECT_EQ(twins.release(), Lines{"4:efg"});
      twins.send(kPrimary, flow, {.text = "abcdefgh", .acked = 9, .unsent = kRestOfLargeWrite});
      EXPECT_EQ(twins.release(), Lines{"0:abcdefg"});
      for (Side side : {kPrimary, kBackup}) EXPECT_EQ(twins.translated_ack(side, flow, 7), 7U);
    }
  }
}

TEST(Case07, ZeroIsAnOrdinarySequenceNumberAndOffset) {
  Twins twins;
  Flow flow{.client = {UINT32_MAX}, .on_wire = {0}, .guest = {{{0}, {0}}}};
  twins.send(kPrimary, flow, kSynAck);
  EXPECT_EQ(twins.release(), Lines{});
  twins.send(kBackup, flow, kSynAck);
  EXPECT_EQ(twins.release(), Lines{"SYN"});
  EXPECT_EQ(twins.translated_ack(kBackup, flow, 0), 0U);
  twins.send(kPrimary, flow, {.text = "APPROVE"});
  EXPECT_EQ(twins.release(), Lines{});
}

// A SYN that would be answered, were it not wrapped or damaged.
Buffer syn_packet() {
  wire::Segment segment = segment_from(Flow{}.tuple);
  segment.flags = wire::kSyn;
  return packet_of(segment);
}

std::vector<Buffer> foreign_packets(const Buffer& sound = syn_packet()) {
  Buffer version_six = sound;
  version_six[0] = 0x60;
  Buffer fragment = sound;
  fragment[6] = 0x20;
  Buffer cut_short = sound;
  cut_short.pop_back();
  return {version_six, joined({Buffer{0, 5, 8, 0}, sound}), fragment, cut_short};
}

TEST(Case08, Ipv6VlanAndUnparseableFramesReachNoGuest) {
  ScriptedPair pair;
  ASSERT_TRUE(pair.run_until_protected());
  pair.send_frame(client_frame(0x86dd, foreign_packets()[0]));
  pair.send_frame(client_frame(0x8100, foreign_packets()[1]));
  for (const Buffer& packet : foreign_packets()) {
    pair.send_frame(client_frame(wire::kEtherTypeIpv4, packet));
  }
  pair.run(50ms);
  EXPECT_EQ(pair.machine('A').status().malformed_packets, 6U);
  EXPECT_TRUE(pair.machine('A').guest().image.empty());
  pair.send_frame(client_frame(wire::kEtherTypeIpv4, syn_packet()));
  pair.run(50ms);
  EXPECT_EQ(pair.machine('A').guest().image.size(), 1U);
}

TEST(Case08, Ipv6VlanAndUnparseableOutputNeverLeaves) {
  wire::Segment answer = lockstep::segment_to(Flow{}.tuple);
  answer.flags = wire::kSyn | wire::kAck;
  const Buffer sound = packet_of(answer);
  std::vector<Buffer> packets = foreign_packets(sound);
  packets.push_back(sound);
  for (const Buffer& packet : packets) {
    ScriptedPair pair;
    ASSERT_TRUE(pair.run_until_protected());
    EXPECT_EQ(pair.both_guests_send(packet).size(), packet == sound ? 1U : 0U);
    EXPECT_EQ(pair.machine('A').status().role, packet == sound ? "primary" : "spare");
  }
}

TEST(Case08, EthernetPaddingIsNotPayload) {
  Twins twins;
  Flow flow = twins.open();
  for (Side side : {kPrimary, kBackup}) {
    wire::Segment segment = lockstep::segment_to(flow.tuple);
    segment.sequence = flow.guest[side] + 1;
    segment.ack = flow.client + 1;
    segment.flags = wire::kAck;
    segment.payload = as_bytes("OK");
    Buffer padding(4, side);
    twins.send_packet(side, {.incarnation = flow.incarnation},
                      joined({packet_of(segment), padding}));
  }
  EXPECT_EQ(twins.release(), Lines{"0:OK"});
  EXPECT_FALSE(twins.comparator().needs_checkpoint());
}

}  // namespace
}  // namespace abreast::support
