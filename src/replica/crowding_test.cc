#include "replica/crowding.h"

#include <gtest/gtest.h>

namespace abreast::replica {
namespace {

class CrowdingTest : public ::testing::Test {
 protected:
  // A fifth of a second with a thousand frames, which had waited so long.
  bool crowded(Duration waited, uint64_t faults, size_t frame_bytes = 100) {
    for (int frame = 0; frame < 1000; ++frame) crowding_.admit(frame_bytes, waited);
    now_ += 200ms;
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

}  // namespace
}  // namespace abreast::replica
