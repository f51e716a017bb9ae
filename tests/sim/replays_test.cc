#include "sim/replays.h"

#include <gtest/gtest.h>

#include "sim/network.h"
#include "support/packets.h"

namespace abreast::sim {
namespace {

constexpr const char* kBothHearASoundNetwork = R"(
    periodic = false
    both_hear = true
    loss_percent = 0
    duplicate_percent = 0
    reorder_percent = 0
    fragment_percent = 0
    uneven_flood_percent = 0
    hostile = false)";

class ReplaysTest : public testing::Test {
 protected:
  static constexpr size_t kBackup = 1;

  ReplaysTest() { give(send(segment(0, "", wire::kSyn))); }

  static wire::Segment segment(uint32_t start, std::string_view text, uint8_t flags = wire::kAck) {
    wire::Segment made = support::segment_from({support::kClientAddress, 1, support::kServicePort});
    made.sequence = {start};
    made.flags = flags;
    made.payload = support::as_bytes(text);
    return made;
  }
  wire::Segment send(const wire::Segment& each) {
    replays.on_sent(make_frame({}, {}, each));
    return each;
  }
  wire::Segment hear(const wire::Segment& each) {
    replays.on_heard(kBackup, make_frame({}, {}, each), world.now(), true);
    return each;
  }
  void give(const wire::Segment& each) {
    replays.on_given_to_guest(kBackup, support::packet_of(each));
  }
  void take_over(uint64_t replayed) {
    replays.on_takeover(kBackup, replayed);
    for (const Time then = world.now(); world.now() == then;) world.scheduler.step();
  }

  Coverage coverage;
  World world{1, Script(kBothHearASoundNetwork), false, coverage};
  Replays replays{world};
};

TEST_F(ReplaysTest, NewSegmentMayNotPassOneThatIsOwed) {
  hear(send(segment(1, "a")));
  take_over(1);
  give(send(segment(2, "b")));
  EXPECT_TRUE(world.result.failure);
}

TEST_F(ReplaysTest, NorMayAResetUnlessItsConnectionHasCrashedTheServer) {
  replays.on_crashing_request({support::kClientAddress, 1, support::kServicePort});
  hear(send(segment(1, "a")));
  take_over(1);
  wire::Segment reset = segment(2, "", wire::kRst);
  give(send(reset));
  EXPECT_FALSE(world.result.failure);
  ++reset.source_port;
  give(send(reset));
  EXPECT_TRUE(world.result.failure);
}

TEST_F(ReplaysTest, OldForgeryIsNotTakenForANewSegmentInTheSamePlace) {
  const wire::Segment forged = hear(segment(2, "", wire::kAck | wire::kFin));
  replays.on_forged(make_frame({}, {}, forged));
  const wire::Segment owed = hear(send(segment(1, "a")));
  take_over(2);
  send(segment(2, "", wire::kAck | wire::kFin));
  give(forged);
  give(owed);
  EXPECT_FALSE(world.result.failure);
}

TEST_F(ReplaysTest, WhatTheGuestHadInOrderMayNotBeReplayed) {
  give(hear(send(segment(1, "a"))));
  give(hear(send(segment(2, "b"))));
  take_over(1);
  EXPECT_TRUE(world.result.failure);
}

TEST_F(ReplaysTest, WhatOvertookARelayedSegmentMayBe) {
  const wire::Segment relayed = send(segment(1, "a"));
  give(hear(send(segment(2, "b"))));
  replays.on_relayed(support::packet_of(relayed));
  give(relayed);
  take_over(1);
  EXPECT_FALSE(world.result.failure);
}

TEST_F(ReplaysTest, ButNotWhatFollowedInOrder) {
  const wire::Segment relayed = send(segment(1, "a"));
  give(send(segment(2, "b")));
  replays.on_relayed(support::packet_of(relayed));
  give(relayed);
  give(hear(send(segment(3, "c"))));
  take_over(1);
  EXPECT_TRUE(world.result.failure);
}

TEST_F(ReplaysTest, NorWhatOvertookASegmentThatWasNotRelayed) {
  const wire::Segment late = send(segment(1, "a"));
  wire::Segment of_another_port = late;
  ++of_another_port.source_port;
  give(hear(send(segment(2, "b"))));
  replays.on_relayed(support::packet_of(of_another_port));
  give(late);
  take_over(1);
  EXPECT_TRUE(world.result.failure);
}

TEST_F(ReplaysTest, NorWhatCameBeforeARelayedSegment) {
  give(hear(send(segment(1, "a"))));
  const wire::Segment relayed = send(segment(2, "b"));
  replays.on_relayed(support::packet_of(relayed));
  give(relayed);
  take_over(1);
  EXPECT_TRUE(world.result.failure);
}

}  // namespace
}  // namespace abreast::sim
