#include "protocol/flow/twins_rest.h"

#include <gtest/gtest.h>

namespace abreast::replica {
namespace {

// A pair that makes a cut every 10 ms.
struct Pair {
  // Gives the time for which the twin has rested.
  Duration run(Duration length, uint64_t packets_per_second, uint64_t races_per_second) {
    Duration rested{};
    for (const Time end = now + length; now < end;) {
      now += 10ms;
      packets += packets_per_second / 100;
      if (!rest.ends_at()) rest.on_miscompares(races_per_second / 100, now);
      if (rest.decide(now, packets, is_allowed)) rested += 10ms;
    }
    return rested;
  }

  TwinsRest rest{StormSettings{}};
  Time now{1h};
  uint64_t packets = 0;
  bool is_allowed = true;
};

TEST(TwinsRest, TheTwinRunsThroughRacesThatAreFewOrBrief) {
  Pair pair;
  EXPECT_EQ(pair.run(60s, 100'000, 2000), 0s);
  EXPECT_EQ(pair.run(50ms, 100'000, 30'000), 0s);
}

TEST(TwinsRest, ALastingStormWakesItEverMoreRarely) {
  Pair pair;
  EXPECT_GT(pair.run(1s, 400'000, 60'000), 900ms);
  const Duration awake = 300s - pair.run(300s, 400'000, 60'000);
  EXPECT_GT(awake, 30ms);
  EXPECT_LT(awake, 150ms);
}

TEST(TwinsRest, ItWakesSoonAfterTheLoadHasFallen) {
  Pair pair;
  pair.run(30s, 400'000, 60'000);
  EXPECT_LE(pair.run(10s, 100'000, 200), 500ms);
}

TEST(TwinsRest, ItWakesInTheEndThoughOnlyTheRacesHaveStopped) {
  Pair pair;
  pair.run(300s, 400'000, 60'000);
  EXPECT_LE(pair.run(300s, 400'000, 0), StormSettings{}.longest_rest);
  pair.run(100ms, 400'000, 60'000);
  EXPECT_LE(pair.run(300s, 400'000, 0), StormSettings{}.first_rest);
}

TEST(TwinsRest, ItWakesAtOnceWhenItIsNeeded) {
  Pair pair;
  pair.run(1s, 400'000, 60'000);
  pair.is_allowed = false;
  EXPECT_EQ(pair.run(1s, 400'000, 60'000), 0s);
}

}  // namespace
}  // namespace abreast::replica
