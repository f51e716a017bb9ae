#include "protocol/datapath/replay_log.h"

#include <gmock/gmock.h>

#include "protocol/flow/tuning.h"
#include "support/packets.h"

namespace abreast::replica {
namespace {

using testing::ElementsAre;
using testing::IsEmpty;

struct Replay : testing::Test {
  static wire::Segment segment(uint32_t sequence, std::string_view text,
                               uint8_t flags = wire::kAck) {
    wire::Segment made = support::segment_from({support::kClientAddress, 1000, 8583});
    made.sequence = {sequence};
    made.flags = flags;
    made.payload = support::as_bytes(text);
    return made;
  }
  void hear(const wire::Segment& heard) {
    Buffer packet = support::packet_of(heard);
    log.on_heard(support::kClientMac, wire::parse_packet(packet).value(), now);
    log.advance(now);
  }
  void stream(const wire::Segment& streamed) {
    log.on_streamed(streamed, now);
    log.advance(now);
  }
  // The sequence numbers of all that waits after a takeover.
  std::vector<uint32_t> replayed() {
    log.replay_into(queue, now);
    std::vector<uint32_t> numbers;
    while (!queue.empty()) {
      Buffer packet = queue.take().packet;
      numbers.push_back(wire::parse_packet(packet).value().segment.sequence.value);
    }
    return numbers;
  }

  Time now{1h};
  ReplayLog log{1};
  InputQueue queue;
};

TEST_F(Replay, HoldsHandshakesDataAndEndingsButNoBareAcks) {
  hear(segment(9, "", wire::kSyn));
  hear(segment(10, ""));
  hear(segment(10, "abc"));
  hear(segment(13, "", wire::kFin | wire::kAck));
  hear(segment(14, "", wire::kRst));
  EXPECT_THAT(replayed(), ElementsAre(9, 10, 13, 14));
}

TEST_F(Replay, LeavesOutWhatWasStreamedBeforeOrAfterItWasHeard) {
  hear(segment(10, "abc"));
  stream(segment(10, "abc"));
  stream(segment(13, "def"));
  hear(segment(13, "def"));
  EXPECT_EQ(log.bytes(), 0);
  hear(segment(16, "ghi"));
  EXPECT_THAT(replayed(), ElementsAre(16));
}

TEST_F(Replay, MatchesSegmentsThatTwoCardsMergedDifferentlyAcrossTheWrap) {
  hear(segment(UINT32_MAX - 1, "abcdef"));
  stream(segment(UINT32_MAX - 1, "abc"));
  stream(segment(1, "defghi"));
  hear(segment(4, "ghi"));
  EXPECT_THAT(replayed(), IsEmpty());
}

TEST_F(Replay, LeavesOutWhatWasStreamedJustBeforeALateCopyOfAnOlderSegment) {
  for (uint32_t sequence : {20, 23, 26, 29}) hear(segment(sequence, "abc"));
  stream(segment(20, "abc"));
  stream(segment(10, "old"));
  EXPECT_THAT(replayed(), ElementsAre(23, 26, 29));
}

TEST_F(Replay, KeepsWhatOnlyThisMachineHeard) {
  for (uint32_t sequence : {10, 13, 16}) {
    hear(segment(sequence, "abc"));
    if (sequence != 13) stream(segment(sequence, "abc"));
  }
  EXPECT_THAT(replayed(), ElementsAre(13));
}

TEST_F(Replay, TellsAResetFromTheByteOfItsNumber) {
  stream(segment(10, "abc"));
  hear(segment(10, "", wire::kRst));
  EXPECT_THAT(replayed(), ElementsAre(10));
}

TEST_F(Replay, LeavesOutRepeatsAndWhatWasRelayed) {
  queue.push(support::kClientMac, support::packet_of(segment(10, "abc")), now);
  for (uint32_t sequence : {10, 13, 10, 13}) hear(segment(sequence, "abc"));
  EXPECT_THAT(replayed(), ElementsAre(10, 13));
}

TEST_F(Replay, IsBoundedInAgeAndInSize) {
  const std::string large(60'000, 'x');
  for (uint32_t count = 0; count < 1000; ++count) hear(segment(count * large.size(), large));
  EXPECT_LE(log.bytes(), tuning::kMaxReplayBytes);
  now += tuning::kReplayAtMostAfter + 1ms;
  log.advance(now);
  hear(segment(7, "abc"));
  EXPECT_THAT(replayed(), ElementsAre(7));
}

}  // namespace
}  // namespace abreast::replica
