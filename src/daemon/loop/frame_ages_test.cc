#include "daemon/loop/frame_ages.h"

#include <gtest/gtest.h>

#include <thread>

namespace abreast::daemon {
namespace {

TEST(FrameAges, AnswerDoesNotSeemToComeBeforeItsRequestThoughTheRoundIsLong) {
  const Time asked_at = Clock::now();
  std::this_thread::sleep_for(1ms);
  const Duration arrived_at = wall_clock();
  const Time now = Clock::now();
  std::this_thread::sleep_for(50ms);
  EXPECT_GE(now - FrameAges(now).of(arrived_at), asked_at);
}

TEST(FrameAges, FrameThatCameDuringTheRoundHasNotWaited) {
  const FrameAges ages(Clock::now());
  EXPECT_EQ(ages.of(wall_clock() + 1ms), Duration{});
}

}  // namespace
}  // namespace abreast::daemon
