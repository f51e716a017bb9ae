// Transcripts. tests/prior_art has more, for the mistakes that earlier systems made.
#include "lockstep/comparator.h"

#include <gmock/gmock.h>

#include "support/twins.h"

namespace abreast::lockstep {
namespace {

using namespace support;
using Mode = Comparator::Mode;
using ::testing::UnorderedElementsAre;

class ComparatorTest : public ::testing::Test {
 protected:
  bool needs_checkpoint() { return twins.comparator().needs_checkpoint(); }

  void send_stray_reset(Side side) {
    wire::Segment segment = segment_to(flow.tuple);
    segment.sequence = flow.on_wire + 1;
    segment.flags = wire::kRst;
    twins.send_packet(side, {}, packet_of(segment));
  }

  Twins twins;
  Flow flow = twins.open();
};

TEST_F(ComparatorTest, MismatchHoldsOnlyItsOwnConnection) {
  Flow other = twins.open(nth_flow(1));
  twins.send(kPrimary, flow, {.text = "code 123"});
  twins.send(kBackup, flow, {.text = "code 456"});
  EXPECT_EQ(twins.release(), Lines{"0:code "});
  twins.both_send(flow, {.at = 8, .text = " next"});
  twins.both_send(other, {.text = "fine"});
  EXPECT_EQ(twins.release(), Lines{"0:fine"});
  EXPECT_EQ(twins.comparator().miscompares(), 1U);

  twins.checkpoint();
  EXPECT_EQ(twins.release(), Lines{"5:123 next"});
  twins.send(kPrimary, flow, {.at = 13, .text = "!"});
  EXPECT_EQ(twins.release(), Lines{});
  twins.send(kBackup, flow, {.at = 13, .text = "!"});
  EXPECT_EQ(twins.release(), Lines{"13:!"});
  EXPECT_FALSE(needs_checkpoint());
}

TEST_F(ComparatorTest, AResponseIsTimedUntilAllOfItHasLeft) {
  twins.send(kPrimary, flow, {.text = "code 123"});
  twins.send(kBackup, flow, {.text = "code 456"});
  twins.release();
  twins.wait(100ms);
  twins.checkpoint();
  twins.release();
  EXPECT_EQ(twins.comparator().measures().held.sum(), 100ms);
}

TEST_F(ComparatorTest, LagIsNotDivergence) {
  twins.send(kPrimary, flow, {.text = "APPROVE"});
  twins.end_batch(kPrimary);
  for (Time now{}; now < Time(10s); now += 50ms) twins.comparator().look_for_stuck(now);
  EXPECT_FALSE(needs_checkpoint());
}

TEST_F(ComparatorTest, MissingResponseIsKnownAsSoonAsTheBatchIsConsumed) {
  twins.send(kPrimary, flow, {.text = "APPROVE"});
  twins.end_batch(kPrimary);
  twins.end_batch(kBackup);
  EXPECT_TRUE(needs_checkpoint());
}

TEST_F(ComparatorTest, ResponseThatTheSideAheadLacksIsKnownAtOnce) {
  twins.end_batch(kBackup);
  twins.send(kPrimary, flow, {.text = "APPROVE"});
  EXPECT_TRUE(needs_checkpoint());
}

TEST_F(ComparatorTest, WrittenButUnsentIsNotMissingUntilItIsStuck) {
  twins.send(kPrimary, flow, {.text = "APPROVE"});
  twins.send(kBackup, flow, {.unsent = 7, .quiet = true});
  twins.wait(200ms);
  EXPECT_FALSE(needs_checkpoint());
  twins.wait(300ms);
  EXPECT_TRUE(needs_checkpoint());
  EXPECT_EQ(twins.comparator().miscompares(), 0U);
}

TEST_F(ComparatorTest, DuplicateAckWaitsUntilItNamesTheRightByte) {
  twins.send(kPrimary, flow, {.acked = 10});
  twins.send(kPrimary, flow, {.acked = 10});
  EXPECT_EQ(twins.release(), Lines{});
  twins.send(kBackup, flow, {.acked = 10});
  EXPECT_EQ(twins.release(), (Lines{"ACK 10", "ACK 10"}));
}

TEST_F(ComparatorTest, KeepaliveLeavesOneBeforeTheEnd) {
  twins.send(kPrimary, flow, {.at = -1});
  EXPECT_EQ(twins.release(), Lines{"ACK 0"});
  EXPECT_EQ(twins.last().at, -1);
}

TEST_F(ComparatorTest, NothingLeavesWhileTheOutletIsFull) {
  twins.set_room(false);
  twins.both_send(flow, {.text = "bye", .flags = wire::kFin});
  for (Side side : {kPrimary, kBackup}) twins.close(side, flow);
  EXPECT_EQ(twins.release(), Lines{});
  twins.set_room(true);
  EXPECT_EQ(twins.release(), (Lines{"0:bye", "3:FIN"}));
  EXPECT_EQ(twins.comparator().connections(), 0U);
}

TEST_F(ComparatorTest, NotesWhichConnectionsBeginChangeOrEnd) {
  Comparator& comparator = twins.comparator();
  Flow idle = twins.open(nth_flow(1));
  Flow ending = twins.open(nth_flow(2));
  EXPECT_THAT(comparator.take_changed(),
              UnorderedElementsAre(flow.incarnation, idle.incarnation, ending.incarnation));

  Flow fresh = twins.open(nth_flow(3));
  twins.send(kPrimary, flow, {.text = "late"});
  for (Side side : {kPrimary, kBackup}) twins.close(side, ending);
  twins.release();
  EXPECT_THAT(comparator.take_changed(),
              UnorderedElementsAre(flow.incarnation, fresh.incarnation, ending.incarnation));
  EXPECT_EQ(comparator.summary(ending.incarnation).value_or(Summary{}).gone, 1);
  EXPECT_FALSE(comparator.summary(flow.incarnation));

  twins.checkpoint();
  twins.release();
  EXPECT_THAT(comparator.take_changed(), UnorderedElementsAre(flow.incarnation));
  EXPECT_TRUE(comparator.summary(flow.incarnation));
}

TEST_F(ComparatorTest, ALaterSummaryReplacesOrEndsAnEarlierOne) {
  Twins successor;
  Comparator& table = successor.comparator();
  auto pass_on = [&] {
    twins.release();
    return table.inherit(twins.comparator().summary(flow.incarnation).value_or(Summary{}));
  };
  auto inherited_end = [&] { return table.summary(flow.incarnation).value_or(Summary{}).data_end; };
  ASSERT_TRUE(pass_on());
  Position before = inherited_end();
  twins.both_send(flow, {.text = "more"});
  ASSERT_TRUE(pass_on());
  EXPECT_EQ(inherited_end(), before + 4);
  EXPECT_EQ(table.measures().inherited, 1U);

  for (Side side : {kPrimary, kBackup}) twins.close(side, flow);
  ASSERT_TRUE(pass_on());
  EXPECT_EQ(table.connections(), 0U);
}

TEST_F(ComparatorTest, SynAcksWithDifferentOptionsDiverge) {
  twins.send(kBackup, nth_flow(1), {.at = -1, .flags = wire::kSyn, .mss = 500});
  twins.send(kPrimary, nth_flow(1), kSynAck);
  EXPECT_EQ(twins.release(), Lines{});
  EXPECT_TRUE(needs_checkpoint());
}

TEST_F(ComparatorTest, BackupThatAnswersFirstCannotChooseTheClient) {
  Flow honest = nth_flow(1);
  Flow diverted = nth_flow(2);
  diverted.incarnation = honest.incarnation;
  twins.send(kBackup, diverted, kSynAck);
  twins.send(kPrimary, honest, kSynAck);
  EXPECT_EQ(twins.release(), Lines{});
  twins.checkpoint();
  EXPECT_EQ(twins.release(), Lines{"SYN"});
  EXPECT_EQ(twins.last().tuple, honest.tuple);
}

TEST_F(ComparatorTest, GoingAloneForgetsABackupThatWasAhead) {
  twins.send(kBackup, flow, {.text = "DECLINE"});
  twins.send(kBackup, nth_flow(1), kSynAck);
  twins.comparator().commit(Mode::kAlone);
  EXPECT_EQ(twins.release(), Lines{});
  twins.send(kPrimary, flow, {.text = "APPROVE"});
  twins.send(kPrimary, nth_flow(1), kSynAck);
  EXPECT_EQ(twins.release(), (Lines{"0:APPROVE", "SYN"}));
}

TEST_F(ComparatorTest, HoldingReleasesOnlyAtACommit) {
  twins.checkpoint(Mode::kHold);
  EXPECT_FALSE(needs_checkpoint());
  twins.send(kPrimary, flow, {.text = "APPROVE", .acked = 5});
  EXPECT_EQ(twins.release(), Lines{});
  EXPECT_TRUE(needs_checkpoint());
  twins.checkpoint(Mode::kHold);
  EXPECT_EQ(twins.release(), Lines{"0:APPROVE"});
  EXPECT_FALSE(needs_checkpoint());
}

TEST_F(ComparatorTest, PromotedReplicaPicksUpConnectionsInFullSwing) {
  Flow inherited = nth_flow(1);
  twins.rewriter(kPrimary).restore({{inherited.tuple, inherited.incarnation,
                                     inherited.guest[kPrimary].distance_from(inherited.on_wire)}});
  twins.comparator().commit(Mode::kAlone);
  twins.send(kPrimary, inherited, {.at = 104, .acked = 50, .quiet = true});  // after a FIN
  EXPECT_EQ(twins.release(), Lines{});
  twins.send(kPrimary, inherited, {.at = 100, .text = "bye", .flags = wire::kFin, .acked = 50});
  EXPECT_EQ(twins.release(), (Lines{"100:bye", "103:FIN"}));
  EXPECT_EQ(twins.last().acked, 50U);
}

TEST_F(ComparatorTest, StrayResetLeavesOnlyIfBothSendItForTheSameBatch) {
  for (Side side : {kPrimary, kBackup}) {
    send_stray_reset(side);
    twins.end_batch();
    EXPECT_EQ(twins.release(), Lines{});
  }
  for (Side side : {kPrimary, kBackup}) send_stray_reset(side);
  EXPECT_EQ(twins.release(), Lines{"0:RST"});
  EXPECT_FALSE(needs_checkpoint());
}

}  // namespace
}  // namespace abreast::lockstep
