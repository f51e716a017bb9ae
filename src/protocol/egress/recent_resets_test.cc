#include "protocol/egress/recent_resets.h"

#include <gtest/gtest.h>

namespace abreast::replica {
namespace {

class RecentResetsTest : public testing::Test {
 protected:
  void reset(wire::Incarnation first, wire::Incarnation last) {
    for (wire::Incarnation name = first; name <= last; ++name) {
      resets_.note({.incarnation = name, .flags = wire::kRst}, now_);
    }
  }
  std::vector<lockstep::Report> take_repeats() {
    return resets_.take_repeats(now_, [](const wire::Tuple&) { return false; });
  }

  RecentResets resets_;
  Time now_{1h};
};

TEST_F(RecentResetsTest, AllOfAServersConnectionsAreResetAgainButNotAllAtOnce) {
  constexpr wire::Incarnation kConnections = 262'144;
  reset(1, kConnections);
  resets_.repeat_from(now_);
  std::vector<int> sent(kConnections + 1);
  for (int batch = 0; batch < 600; ++batch, now_ += 50ms) {
    const auto repeats = take_repeats();
    EXPECT_LE(repeats.size(), 4096U);  // which is all that a comparator keeps
    for (const lockstep::Report& each : repeats) ++sent.at(each.incarnation);
  }
  EXPECT_EQ(std::ranges::count(sent, 3), kConnections);
}

TEST_F(RecentResetsTest, TheNewestAreRepeatedFirst) {
  reset(1, 40'000);
  resets_.repeat_from(now_);
  EXPECT_EQ(take_repeats().at(0).incarnation, 40'000U);
}

TEST_F(RecentResetsTest, ABurstCostsNoMemoryForEver) {
  reset(1, 40'000);
  const Time then = std::exchange(now_, now_ + 1min);
  reset(40'001, 40'001);
  EXPECT_EQ(resets_.perhaps_lost(then).size(), 4096U);
}

}  // namespace
}  // namespace abreast::replica
