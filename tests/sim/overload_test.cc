#include <gtest/gtest.h>

#include "sim/run.h"
#include "support/known_bug.h"

namespace abreast::sim {
namespace {

// In each, a lone primary's queue is 300 ms deep. A change to the protocol may draw them anew.
TEST(Overload, DeepQueueDrainsOnceTheLoadFitsAgain) {
  for (uint64_t seed :
       {280217100096192, 280217100096620, 420000000056448, 420000000094257, 235942552355270}) {
    Coverage coverage;
    EXPECT_EQ(run(seed, true, false, coverage).failure.value_or(""), "") << seed;
  }
}

// One machine's card is bad, and the link carries 5 kB/s.
TEST(Overload, OutputIsNotHeldForASecondBehindAVeryThinLink) {
  for (uint64_t seed : {66087805166229, 78906131218841}) {
    Coverage coverage;
    EXPECT_EQ(run(seed, false, false, coverage).failure.value_or(""), "") << seed;
  }
}

TEST(Overload, AJoinerWithABadCardStallsNobody) {
  for (uint64_t seed : {57640133768063, 1240888942866, 86668239768055}) {
    Coverage coverage;
    EXPECT_EQ(run(seed, false, false, coverage).failure.value_or(""), "") << seed;
  }
}

// The run may fail only that check.
std::string failure_of(uint64_t seed, std::string_view check) {
  Coverage coverage;
  std::string failure = run(seed, false, false, coverage).failure.value_or("");
  EXPECT_TRUE(failure.empty() || failure.starts_with(check)) << failure;
  return failure;
}

TEST(Overload, AHealedBackupIsTriedBeforeTheRunEnds) {
  const std::string failure = failure_of(141423942437785, "recovery");
  support::known_bug(149, [&] { EXPECT_EQ(failure, ""); });
}

TEST(Overload, APathThatOnlyTheBackupHasLostIsFoundInTime) {
  const std::string failure = failure_of(278025269677038, "P3");
  support::known_bug(114, [&] { EXPECT_EQ(failure, ""); });
}

TEST(Overload, AMuteBackupIsFoundInTimeThoughTheNetworkSeemsFull) {
  const std::string failure = failure_of(203680796185320, "P3");
  support::known_bug(67, [&] { EXPECT_EQ(failure, ""); });
}

TEST(Overload, APrimaryWhoseCardFailsKeepsItsBackupInTheFastProfileToo) {
  const std::string failure = failure_of(134262647102271, "P6");
  support::known_bug(9, [&] { EXPECT_EQ(failure, ""); });
}

}  // namespace
}  // namespace abreast::sim
