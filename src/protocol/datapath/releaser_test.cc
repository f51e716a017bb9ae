#include "protocol/datapath/releaser.h"

#include <gtest/gtest.h>

#include "support/twins.h"

namespace abreast::replica {
namespace {

// How much of 10 bytes from a client is acknowledged at once, after a second without a lease.
uint64_t acked_after_outage(Mode mode) {
  support::Twins twins;
  support::Flow flow;
  twins.both_send(flow, {.at = -1, .flags = wire::kSyn, .echo = 100});
  twins.release();
  RecentResets resets;
  Clocks clocks;
  Releaser releaser(twins.comparator(), resets, clocks, mode);
  releaser.commit(1);

  clocks.now += 1s;
  releaser.on_primarys({});
  releaser.on_own_consumed(1);
  releaser.advance(true, Health::kHealthy);
  twins.both_send(flow, {.text = "yes", .acked = 10, .echo = 200});
  twins.checkpoint();
  twins.release();
  return twins.last().acked;
}

TEST(Releaser, AckWaitsForAFreshTimestampOnlyIfTheBackupSeesTheInput) {
  EXPECT_EQ(acked_after_outage(Mode::kLockstep), 0U);
  EXPECT_EQ(acked_after_outage(Mode::kPeriodic), 10U);
}

// Of one that only the backup's guest made, 11 s before. Both guests keep
// finishing batches.
size_t resets_kept_for_a_takeover(Health primarys_health) {
  support::Twins twins;
  RecentResets resets;
  Clocks clocks;
  Releaser releaser(twins.comparator(), resets, clocks, Mode::kLockstep);
  releaser.commit(1);
  resets.note({.incarnation = 1, .flags = wire::kRst}, clocks.now);
  for (uint64_t batch = 2; clocks.now < Time(11s); ++batch) {
    clocks.now += 10ms;
    releaser.on_primarys({.consumed = batch});
    releaser.on_own_consumed(batch);
    releaser.advance(true, primarys_health);
  }
  return resets.perhaps_lost(clocks.now).size();
}

TEST(Releaser, ResetDoesNotAgeWhileThePrimaryIsTooSickForACheckpoint) {
  EXPECT_EQ(resets_kept_for_a_takeover(Health::kGuestSlow), 1U);
  EXPECT_EQ(resets_kept_for_a_takeover(Health::kHealthy), 0U);
}

}  // namespace
}  // namespace abreast::replica
