#include "protocol/guards/runaway_guard.h"

#include <gtest/gtest.h>

#include "support/scripted_environment.h"

namespace abreast::replica {
namespace {

struct RunawayGuardTest : testing::Test {
  void park_for(Duration time) {
    clocks.advance_to(clocks.now + time, 1h);
    resumed_at = clocks.awake;
  }
  void finish_batch_after(Duration time, uint8_t runaway_threads) {
    clocks.advance_to(clocks.now + time, 1h);
    guard.primary_consumed({.runaway_threads = runaway_threads, .batch = ++batch}, resumed_at);
  }

  const Settings settings{.name = "A"};
  Clocks clocks{Time(1h), Time(1h)};
  support::ScriptedArbiter arbiter;
  support::ScriptedEnvironment environment{settings, 1, arbiter, clocks.now};
  const Record record{};
  RunawayGuard guard{environment, clocks, record, settings};
  Time resumed_at{};
  uint64_t batch = 0;
};

// The first save parks a guest for seconds, and may catch its threads as they start.
TEST_F(RunawayGuardTest, ALongParkIsNoLongComputation) {
  finish_batch_after(20ms, 2);
  park_for(2s);
  finish_batch_after(1ms, 2);
  EXPECT_FALSE(guard.needs_twin());
}

TEST_F(RunawayGuardTest, AComputationAddsUpAcrossParksAndNeedsTheTwinForAMinute) {
  finish_batch_after(20ms, 1);
  for (int cut = 0; cut < 20; ++cut) {
    EXPECT_FALSE(guard.needs_twin());
    park_for(10ms);
    finish_batch_after(10ms, 1);
  }
  finish_batch_after(59s, 0);
  EXPECT_TRUE(guard.needs_twin());
  finish_batch_after(2s, 0);
  EXPECT_FALSE(guard.needs_twin());
}

TEST_F(RunawayGuardTest, ShortComputationsDoNotAddUp) {
  for (int each = 0; each < 5; ++each) {
    finish_batch_after(1s, 1);
    finish_batch_after(150ms, 1);
    finish_batch_after(1ms, 0);
  }
  EXPECT_FALSE(guard.needs_twin());
}

TEST_F(RunawayGuardTest, ATwinWhoseServerHasEndedShowsNothingAgainstThePrimary) {
  finish_batch_after(1ms, 1);
  guard.backup_consumed({.batch = 1});
  EXPECT_TRUE(guard.suspects_primary());
  guard.backup_consumed({.batch = 1, .phase = wire::ServerPhase::kEnded});
  EXPECT_FALSE(guard.suspects_primary());
}

TEST_F(RunawayGuardTest, ALongJobMayTakeTwiceAsLongAsItsTwinsAndThenBringsThatIntoStep) {
  guard.backup_consumed({.runaway_threads = 1, .batch = 1});
  finish_batch_after(3s, 1);
  guard.backup_consumed({.batch = 2});
  finish_batch_after(2s, 1);
  guard.on_compared(1, false);
  EXPECT_TRUE(guard.suspects_primary()) << "The twin's job may have ended in an answer.";
  guard.on_compared(2, true);
  EXPECT_TRUE(guard.suspects_primary());
  guard.on_compared(2, false);
  EXPECT_FALSE(guard.suspects_primary());
  finish_batch_after(2s, 1);
  EXPECT_TRUE(guard.suspects_primary());
  EXPECT_FALSE(guard.take_end_of_long_job());
  finish_batch_after(1ms, 0);
  EXPECT_TRUE(guard.take_end_of_long_job());
  EXPECT_FALSE(guard.take_end_of_long_job());
}

}  // namespace
}  // namespace abreast::replica
