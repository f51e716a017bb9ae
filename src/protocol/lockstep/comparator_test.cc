// Transcripts. tests/prior_art has more, for the mistakes that earlier systems made.
#include "protocol/lockstep/comparator.h"

#include <gmock/gmock.h>

#include "support/twins.h"

namespace abreast::lockstep {
namespace {

using namespace support;
using Mode = Comparator::Mode;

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

TEST_F(ComparatorTest, RepeatThatAClientDrewWaitsForEarlierAnswersButNotForLaterOnes) {
  Flow earlier = twins.open(nth_flow(1));
  Flow later = twins.open(nth_flow(2));
  twins.both_send(flow, {.text = "again"});
  ASSERT_EQ(twins.release(), Lines{"0:again"});
  twins.set_room(false);
  twins.both_send(earlier, {.text = "earlier"});
  twins.both_send(flow, {.text = "again", .drawn = true});
  twins.both_send(later, {.text = "later"});
  EXPECT_EQ(twins.release(), Lines{});
  twins.set_room(true);
  EXPECT_EQ(twins.release(), (Lines{"0:earlier", "0:again", "0:later"}));
}

TEST_F(ComparatorTest, SoDoesASynAckThatItDrew) {
  Flow dialled = twins.open(nth_flow(1));
  twins.set_room(false);
  twins.both_send(flow, {.text = "earlier"});
  twins.both_send(dialled, {.at = -1, .flags = wire::kSyn, .drawn = true});
  EXPECT_EQ(twins.release(), Lines{});
  twins.set_room(true);
  EXPECT_EQ(twins.release(), (Lines{"0:earlier", "SYN"}));
}

TEST_F(ComparatorTest, StrayResetsWaitForRoomAndTakeTurnsWithAnswers) {
  Flow second = twins.open(nth_flow(1));
  twins.set_room(false);
  for (int each = 0; each < 3; ++each) {
    for (Side side : {kPrimary, kBackup}) send_stray_reset(side);
  }
  EXPECT_EQ(twins.release(), Lines{});
  EXPECT_TRUE(twins.comparator().has_output());
  twins.both_send(flow, {.text = "one"});
  twins.both_send(second, {.text = "two"});
  twins.set_room(true);
  EXPECT_EQ(twins.release(), (Lines{"0:one", "0:RST", "0:two", "0:RST", "0:RST"}));
}

TEST_F(ComparatorTest, ButAConnectionsOwnResetIsRepeatedHoweverManyOfThoseWait) {
  twins.set_room(false);
  for (int each = 0; each < 5000; ++each) {
    for (Side side : {kPrimary, kBackup}) send_stray_reset(side);
  }
  const Report reset{
      .incarnation = 999, .tuple = flow.tuple, .flags = wire::kRst, .sequence = flow.on_wire + 1};
  twins.comparator().take(kPrimary, reset, {});
  twins.comparator().repeat_reset(reset);
  EXPECT_EQ(twins.release(), (Lines{"0:RST", "0:RST"}));
}

TEST_F(ComparatorTest, ASynAckThatATimerRepeatsWaitsForRoomToo) {
  Flow dialled = twins.open(nth_flow(1));
  twins.set_room(false);
  twins.both_send(dialled, kSynAck);
  EXPECT_EQ(twins.release(), Lines{});
  twins.set_room(true);
  EXPECT_EQ(twins.release(), Lines{"SYN"});
}

TEST_F(ComparatorTest, AndNoAckOfItsConnectionOvertakesIt) {
  Flow dialled = twins.open(nth_flow(1));
  twins.both_send(dialled, {});
  twins.both_send(dialled, kSynAck);
  const auto released = twins.release_segments();
  ASSERT_GE(released.size(), 2U);
  EXPECT_NE(released.front().flags & wire::kSyn, 0);
}

// The outlet has room for one frame at a time.
class FloodedComparator : public ComparatorTest {
 protected:
  FloodedComparator() {
    twins.set_room(false);
    twins.both_send(flow, {.text = "a"});
    twins.release();
  }
  // How many frames leave before the first for `tuple`.
  int frames_before(const wire::Tuple& tuple) {
    for (int frames = 0; frames < 100; ++frames) {
      twins.set_room_for(1);
      const auto released = twins.release_segments();
      if (!released.empty() && released.front().tuple == tuple) return frames;
    }
    return INT_MAX;
  }
  static Flow from_elsewhere(Flow other) {
    other.tuple.client.value += 1 << 20;
    return other;
  }
};

TEST_F(FloodedComparator, SynsFromOneAddressDelayNeitherAnswersNorOtherDials) {
  for (uint32_t number = 1; number < 5000; ++number) {
    Flow half_open = nth_flow(number);
    half_open.tuple.client = flow.tuple.client;
    twins.both_send(half_open, kSynAck);
  }
  EXPECT_EQ(frames_before(flow.tuple), 0);
  twins.both_send(flow, {.at = 1, .text = "b"});
  EXPECT_LE(frames_before(flow.tuple), 1);
  const Flow other = from_elsewhere(nth_flow(5000));
  twins.both_send(other, kSynAck);
  EXPECT_LE(frames_before(other.tuple), 1);
}

TEST_F(FloodedComparator, NorDoAnswersKeepADialOut) {
  std::vector<Flow> busy;
  twins.set_room(true);
  for (uint32_t number = 1; number < 200; ++number) busy.push_back(twins.open(nth_flow(number)));
  twins.set_room(false);
  for (const Flow& each : busy) twins.both_send(each, {.text = "answer"});
  twins.release();
  twins.both_send(nth_flow(200), kSynAck);
  EXPECT_LE(frames_before(nth_flow(200).tuple), 1);
}

TEST_F(FloodedComparator, DialsGetAsManyFramesAsADownloadsTurnTook) {
  const std::string segment(1460, 'x');
  twins.set_room(true);
  const Flow second = twins.open(nth_flow(1));
  twins.set_room(false);
  for (int64_t each = 0; each < 20; ++each)
    twins.both_send(flow, {.at = each * 1460 + 1, .text = segment});
  twins.release();
  twins.both_send(flow, {.at = 20 * 1460 + 1, .text = segment});
  twins.release();
  for (int64_t each = 0; each < 20; ++each)
    twins.both_send(second, {.at = each * 1460, .text = segment});
  for (uint32_t number = 2; number < 22; ++number) twins.both_send(nth_flow(number), kSynAck);
  twins.set_room_for(42);
  EXPECT_EQ(std::ranges::count(twins.release(), "SYN"), 20);
}

TEST_F(FloodedComparator, OneAddressesStrayResetsDelayNoOthers) {
  for (int each = 0; each < 5000; ++each) {
    for (Side side : {kPrimary, kBackup}) send_stray_reset(side);
  }
  const Report other{.tuple = from_elsewhere(flow).tuple, .flags = wire::kRst};
  for (Side side : {kPrimary, kBackup}) twins.comparator().take(side, other, {});
  EXPECT_LE(frames_before(other.tuple), 2);
}

TEST_F(ComparatorTest, RepeatsWaitForRoomAndMergeAndLeaveOnceWithNewBytes) {
  twins.both_send(flow, {.text = "onetwo"});
  ASSERT_EQ(twins.release(), Lines{"0:onetwo"});
  twins.set_room(false);
  for (int time = 0; time < 2; ++time) {
    twins.both_send(flow, {.text = "one"});
    twins.both_send(flow, {.at = 3, .text = "two"});
  }
  twins.both_send(flow, {.at = 6, .text = "new"});
  EXPECT_EQ(twins.release(), Lines{});
  twins.set_room(true);
  EXPECT_EQ(twins.release(), Lines{"0:onetwonew"});
  EXPECT_EQ(twins.comparator().held_bytes(), 0U);
}

TEST_F(ComparatorTest, RepeatsThatMergePartNoSegment) {
  const std::string text(600, 'x');
  const Lines segments{"0:" + text + text, "1200:" + text};
  for (int time = 0; time < 2; ++time) {
    for (int64_t at : {0, 600, 1200}) twins.both_send(flow, {.at = at, .text = text});
    EXPECT_EQ(twins.release(), segments);
  }
}

TEST_F(ComparatorTest, RepeatOfLaterBytesTakesThePlaceOfOneThatHasBeenAcknowledged) {
  twins.both_send(flow, {.text = "onetwosix", .flags = wire::kFin});
  twins.release();
  twins.both_send(flow, {.text = "one"});
  twins.both_send(flow, {.at = 6, .text = "six", .flags = wire::kFin});
  ASSERT_EQ(twins.release_segments().size(), 1U);
  EXPECT_EQ(twins.last().text, "six");
  EXPECT_NE(twins.last().flags & wire::kFin, 0);
}

// The client has refused the probe's byte, and ignores a RST that is numbered after it.
TEST_F(ComparatorTest, ResetAfterAProbeOfAShutWindowIsNumberedInsideThatWindow) {
  twins.both_send(flow, {.text = "full"});
  twins.both_send(flow, {.at = 4, .text = "p"});
  twins.release();
  twins.both_send(flow, {.at = 4, .flags = wire::kRst, .unsent = 1});
  EXPECT_EQ(twins.release(), Lines{"4:RST"});
}

TEST_F(ComparatorTest, ScaledWindowKeepsItsEdgeWhileTheTwinWithMoreRoomLags) {
  auto edge = [&] { return twins.last().acked + (twins.last().window << 3); };
  twins.send(kPrimary, flow, {.acked = 16, .window = 10000, .window_shift = 3});
  twins.send(kBackup, flow, {.acked = 8, .window = 20000, .window_shift = 3});
  EXPECT_EQ(twins.release(), Lines{"ACK 8"});
  EXPECT_EQ(edge(), 10016U);
  twins.send(kBackup, flow, {.acked = 11, .window = 20000, .window_shift = 3});
  EXPECT_EQ(twins.release(), Lines{});
  twins.send(kBackup, flow, {.acked = 16, .window = 20000, .window_shift = 3});
  EXPECT_EQ(twins.release(), Lines{"ACK 16"});
  EXPECT_EQ(edge(), 10016U);
}

TEST_F(ComparatorTest, ResetOfAConnectionThatIsOverIsRepeatedButAcknowledgesNothing) {
  twins.both_send(flow, {.flags = wire::kRst});
  for (Side side : {kPrimary, kBackup}) twins.close(side, flow);
  ASSERT_EQ(twins.release(), Lines{"0:RST"});
  twins.comparator().take(
      kPrimary,
      {.incarnation = flow.incarnation, .tuple = flow.tuple, .flags = wire::kRst | wire::kAck}, {});
  ASSERT_EQ(twins.release_segments().size(), 1U);
  EXPECT_EQ(twins.last().flags, wire::kRst);
}

TEST_F(ComparatorTest, MismatchHoldsOnlyItsOwnConnection) {
  Flow other = twins.open(nth_flow(1));
  twins.send(kPrimary, flow, {.text = "code 123"});
  twins.send(kBackup, flow, {.text = "code 456"});
  EXPECT_EQ(twins.release(), Lines{});
  twins.both_send(flow, {.at = 8, .text = " next"});
  twins.both_send(other, {.text = "fine"});
  EXPECT_EQ(twins.release(), Lines{"0:fine"});
  EXPECT_EQ(twins.comparator().miscompares(), 1U);

  twins.checkpoint();
  EXPECT_EQ(twins.release(), Lines{"0:code 123 next"});
  twins.send(kPrimary, flow, {.at = 13, .text = "!"});
  EXPECT_EQ(twins.release(), Lines{});
  twins.send(kBackup, flow, {.at = 13, .text = "!"});
  EXPECT_EQ(twins.release(), Lines{"13:!"});
  EXPECT_FALSE(needs_checkpoint());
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

TEST_F(ComparatorTest, AResponseThatMayComeFromALaterBatchIsNotMissingUntilThatIsConsumed) {
  twins.send(kPrimary, flow, {.text = "APPROVE", .batches_ahead = 2});
  for (int batch = 0; batch < 3; ++batch) {
    EXPECT_FALSE(needs_checkpoint());
    twins.end_batch(kBackup);
  }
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

// A client ignores a bare ACK that is in sequence, as one at a refused probe's place would be.
TEST_F(ComparatorTest, KeepaliveThatAsksAClientComesBeforeAnyProbeOfAShutWindow) {
  auto asks_at = [&] {
    twins.release();
    twins.comparator().ask_some(1);
    return twins.last().at;
  };
  twins.both_send(flow, {.text = "full"});
  EXPECT_EQ(asks_at(), 3);
  twins.both_send(flow, {.at = 4, .text = "?"});
  EXPECT_EQ(asks_at(), 3);
}

// A NAT that has forgotten the client makes a RST of that number.
TEST_F(ComparatorTest, AQuestionAcknowledgesLessThanAnyGuestWouldTakeForAReset) {
  twins.both_send(flow, {.acked = 10});
  twins.release();
  twins.comparator().ask_some(1);
  EXPECT_EQ(twins.release(), Lines{"ACK 8"});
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

TEST_F(ComparatorTest, AnswersThatWaitForRoomLeaveAsOneSegmentWithNoDuplicateAck) {
  twins.set_room(false);
  twins.both_send(flow, {.text = "one", .acked = 10});
  twins.release();
  twins.both_send(flow, {.at = 3, .text = "two", .acked = 20});
  twins.both_send(flow, {.at = 6, .acked = 20});  // the client had sent its request again
  twins.set_room(true);
  EXPECT_EQ(twins.release(), Lines{"0:onetwo"});
}

TEST_F(ComparatorTest, ButDuplicatesThatTellOfALossAreKept) {
  twins.set_room(false);
  twins.both_send(flow, {.acked = 10});
  twins.release();
  for (int count = 0; count < 3; ++count) twins.both_send(flow, {.acked = 10});
  twins.set_room(true);
  EXPECT_EQ(twins.release(), Lines(4, "ACK 10"));
}

TEST_F(ComparatorTest, ClientThatHasSentASegmentsWorthIsNotKeptWaitingForItsTurn) {
  Flow busy = twins.open(nth_flow(1));
  twins.set_room(false);
  twins.both_send(flow, {.text = "quiet"});
  twins.release();
  twins.both_send(busy, {.text = "busy", .acked = 1460});
  twins.set_room(true);
  EXPECT_EQ(twins.release(), (Lines{"0:busy", "0:quiet"}));
}

TEST(ReleaseQueue, DownloadsGetHalfOfTheFramesAndTheWaitIsThatOfTheNextInTurn) {
  struct Entry {
    size_t frames = 1;
    ReleasePlaces places;
  };
  ReleaseQueue<Entry> queue;
  std::vector<Entry> answers(1000);
  Entry download{.frames = 50};
  for (Entry& answer : answers) queue.add(answer);
  queue.hasten(download);
  std::map<size_t, size_t> sent;
  auto release = [&](Entry& entry) {
    if (&entry == &download) queue.hasten(download);
    sent[entry.frames] += entry.frames;
    return entry.frames;
  };
  queue.serve(
      Time(1s), [] { return false; }, release);
  queue.serve(
      Time(1300ms), [&] { return sent[1] + sent[50] < 1000; }, release);
  EXPECT_EQ(sent[1], 500U);
  EXPECT_EQ(queue.wait(), 300ms);
}

TEST_F(ComparatorTest, OnlyNewSegmentsCountTowardsThePace) {
  const uint64_t before = twins.comparator().new_segments();
  twins.both_send(flow, {.text = "once"});
  twins.both_send(flow, {.text = "once"});
  twins.both_send(flow, {.at = 4, .quiet = true});
  EXPECT_EQ(twins.comparator().new_segments(), before + 1);
}

TEST_F(ComparatorTest, TableGoesToAnotherComparatorOnceAndWhole) {
  twins.open(nth_flow(1));
  twins.both_send(flow, {.text = "more"});
  twins.release();
  Twins successor;
  std::vector<Summary> table = twins.comparator().summaries();
  ASSERT_EQ(table.size(), 2U);
  for (const Summary& summary : table) EXPECT_TRUE(successor.comparator().inherit(summary));
  EXPECT_FALSE(successor.comparator().inherit(table[0]));
  EXPECT_TRUE(
      std::ranges::equal(bytes_of_all(successor.comparator().summaries()), bytes_of_all(table)));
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
