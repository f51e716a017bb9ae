#include "protocol/egress/recent_resets.h"

#include <gtest/gtest.h>

#include <map>

#include "support/known_bug.h"

namespace abreast::replica {
namespace {

TEST(RecentResets, AllOfAServersConnectionsAreResetAgainButNotAllAtOnce) {
  constexpr wire::Incarnation kConnections = 40'000;
  RecentResets resets;
  Time now(1h);
  for (wire::Incarnation name = 1; name <= kConnections; ++name) {
    resets.note({.incarnation = name, .flags = wire::kRst}, now);
  }
  resets.repeat_from(now);
  std::map<wire::Incarnation, int> sent;
  for (int batch = 0; batch < 200; ++batch, now += 50ms) {
    const auto repeats = resets.take_repeats(now, [](const wire::Tuple&) { return false; });
    EXPECT_LE(repeats.size(), 4096U);  // which is all that a comparator keeps
    for (const lockstep::Report& each : repeats) ++sent[each.incarnation];
  }
  const auto thrice = std::ranges::count(sent, 3, &decltype(sent)::value_type::second);
  support::known_bug(52, [&] { EXPECT_EQ(static_cast<wire::Incarnation>(thrice), kConnections); });
}

}  // namespace
}  // namespace abreast::replica
