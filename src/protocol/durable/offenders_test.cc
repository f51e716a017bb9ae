#include "protocol/durable/offenders.h"

#include <gtest/gtest.h>

namespace abreast::replica {
namespace {

constexpr wire::Ipv4Address kClient{7};

void tell(const Offenders& from, Offenders& to) {
  for (const Conviction& each : from.convictions()) to.add(each);
}

TEST(Offenders, PartnersAddTheirCountsUpAndCountNoCrashTwice) {
  Clocks ones{Time(1h)};
  Clocks others{Time(90h)};
  Offenders one(ones);
  Offenders other(others);
  one.add({.client = kClient, .port = 1});
  other.add({.client = kClient, .port = 2});
  tell(one, other);
  tell(other, one);
  EXPECT_FALSE(one.bars(kClient));
  one.add({.client = kClient, .port = 3});
  ones.now += 20s;
  others.now += 20s;
  tell(one, other);
  EXPECT_EQ(other.bar_of(kClient), 40s);
  EXPECT_TRUE(other.keep_coming());
}

TEST(Offenders, TheBarDoublesUpToALimitUntilAnHourIsQuiet) {
  Clocks clocks{Time(1h)};
  Offenders offenders(clocks);
  uint32_t port = 0;
  for (const int minutes : {0, 0, 1, 2, 4, 8, 16, 32, 32}) {
    offenders.add({.client = kClient, .port = ++port});
    Offenders joiner(clocks);
    tell(offenders, joiner);
    EXPECT_EQ(joiner.bar_of(kClient), minutes * 1min);
    clocks.now += 40min;
  }
  clocks.now += 21min;
  offenders.add({.client = kClient, .port = ++port});
  EXPECT_FALSE(offenders.bars(kClient));
}

}  // namespace
}  // namespace abreast::replica
