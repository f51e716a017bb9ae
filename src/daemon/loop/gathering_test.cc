#include "daemon/loop/gathering.h"

#include <gtest/gtest.h>

namespace abreast::daemon {
namespace {

struct GatheringTest : testing::Test {
  Duration after_a_second(Gathering& gathering, uint64_t packets_each_ms) {
    for (int ms = 0; ms < 1000; ++ms) gathering.after(packets += packets_each_ms, now += 1ms);
    return gathering.after(packets, now);
  }

  Time now{1h};
  uint64_t packets = 0;
};

TEST_F(GatheringTest, ComesAndGoesWithTheLoad) {
  Gathering gathering(/*spins=*/true);
  EXPECT_EQ(after_a_second(gathering, 105), 0us);
  EXPECT_EQ(after_a_second(gathering, 2000), replica::tuning::kLongestGather);
  EXPECT_EQ(after_a_second(gathering, 105), 0us);
}

TEST_F(GatheringTest, BeginsSoonerWhereThreadsSleep) {
  Gathering gathering(/*spins=*/false);
  EXPECT_EQ(after_a_second(gathering, 5), 0us);
  EXPECT_GT(after_a_second(gathering, 105), 0us);
}

}  // namespace
}  // namespace abreast::daemon
