#include "replica/crowding.h"

#include "support/pair_fixture.h"

namespace abreast::replica {
namespace {

class CrowdingTest : public ::testing::Test {
 protected:
  // The time between two looks, with a thousand packets that had waited so long.
  bool crowded(Duration waited, uint64_t faults, size_t packet_bytes = 100) {
    crowding_.note_wait(waited);
    for (int packet = 0; packet < 1000; ++packet) crowding_.admit(packet_bytes);
    now_ += 50ms;
    EXPECT_TRUE(crowding_.look_is_due(now_));
    return crowding_.look(now_, faults_ += faults, dials);
  }

  uint64_t dials = 0;

 private:
  Crowding crowding_;
  Time now_{};
  uint64_t faults_ = 0;
};

TEST_F(CrowdingTest, GuestThatFallsBehindWithMoreFaultsThanFramesLosesItsBackup) {
  EXPECT_FALSE(crowded(300ms, 2000));
  EXPECT_TRUE(crowded(400ms, 2000));
}

TEST_F(CrowdingTest, ThatHappensBeforeClientsSendAgain) {
  EXPECT_FALSE(crowded(110ms, 2000));
  EXPECT_TRUE(crowded(140ms, 2000));
}

TEST_F(CrowdingTest, BurstOfDialsIsGivenLongerButNotForEver) {
  for (Duration waited = 100ms; waited < 600ms; waited += 50ms) {
    dials += 1000;
    EXPECT_FALSE(crowded(waited, 2000));
  }
  EXPECT_FALSE(crowded(600ms, 2000));
  EXPECT_TRUE(crowded(650ms, 2000));
}

TEST_F(CrowdingTest, FloodDoesNot) {
  for (Duration waited : {300ms, 400ms, 500ms}) EXPECT_FALSE(crowded(waited, 500));
  for (Duration waited : {600ms, 700ms}) EXPECT_FALSE(crowded(waited, 2000, 1400));
}

TEST_F(CrowdingTest, NorDoesAGuestThatIsCatchingUpOrKeepingUp) {
  for (Duration waited : {900ms, 600ms, 300ms, 100ms, 100ms}) EXPECT_FALSE(crowded(waited, 2000));
}

TEST_F(CrowdingTest, CatchingUpMayBeSlow) {
  for (Duration waited = 300ms; waited > 0ms; waited -= 10ms) EXPECT_FALSE(crowded(waited, 2000));
}

TEST_F(CrowdingTest, ButNotEndless) {
  EXPECT_FALSE(crowded(300ms, 2000));
  EXPECT_TRUE(crowded(298ms, 2000));
}

class BacklogTest : public support::PairFixture {
 protected:
  // Each millisecond A reads five segments twice over, all 300 ms late, and takes so many faults.
  void run_with_backlog(Duration time, uint64_t faults) {
    for (Time end = pair.now() + time; pair.now() < end; pair.run(1ms)) {
      for (int count = 0; count < 5; ++count) {
        wire::Segment segment = support::segment_from({support::kClientAddress, 9, 9});
        segment.sequence = wire::Sequence{++sequence_};
        segment.flags = wire::kAck;
        segment.payload = support::as_bytes("x");
        Buffer frame = support::client_frame(wire::kEtherTypeIpv4, support::packet_of(segment));
        for (int copy = 0; copy < 2; ++copy) a().node().on_frame(frame, true, 300ms);
      }
      a().faults += faults;
    }
  }

 private:
  uint32_t sequence_ = 0;
};

TEST_F(BacklogTest, RepeatsDoNotPassForAFlood) {
  run_with_backlog(300ms, 4);
  EXPECT_TRUE(a().status().is_protected);
  run_with_backlog(200ms, 7);
  EXPECT_FALSE(pair.arbiter.record().backup);
}

TEST_F(BacklogTest, ItIsForgottenOncePacketsStop) {
  run_with_backlog(5ms, 0);
  for (int step = 0; step < 300; ++step, pair.run(1ms)) a().faults += 7;
  EXPECT_EQ(pair.arbiter.record().epoch, 1U);
}

TEST_F(BacklogTest, JoinWaitsForItToPassButNotForEver) {
  pair.kill('B');
  run_with_backlog(300ms, 0);
  pair.restart('B');
  run_with_backlog(3s, 0);
  EXPECT_FALSE(pair.arbiter.record().backup);
  run_with_backlog(2s, 0);
  EXPECT_TRUE(a().status().is_protected);
}

}  // namespace
}  // namespace abreast::replica
