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
      if (is_saturated) rest.put_off_waking(now);
      if (rest.decide(now, packets, is_allowed)) rested += 10ms;
    }
    return rested;
  }

  TwinsRest rest{StormSettings{}};
  Time now{1h};
  uint64_t packets = 0;
  bool is_allowed = true;
  bool is_saturated = false;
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
  EXPECT_GT(awake, 100ms);
  EXPECT_LT(awake, 400ms);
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

TEST(TwinsRest, ASaturatedGuestPutsATryOffButNotForEver) {
  Pair pair;
  pair.is_saturated = true;
  pair.run(1s, 400'000, 60'000);
  EXPECT_EQ(pair.run(30s, 400'000, 0), 30s);
  EXPECT_LT(pair.run(300s, 400'000, 0), StormSettings{}.longest_rest - 30s);
}

TEST(TwinsRest, AGuestThatTakesFewerPacketsInABacklogIsNoFallOfTheLoad) {
  Pair pair;
  pair.run(30s, 400'000, 60'000);
  pair.is_saturated = true;
  EXPECT_EQ(pair.run(300ms, 100'000, 200), 300ms);
  EXPECT_EQ(pair.run(300ms, 0, 0), 300ms);
  EXPECT_EQ(pair.run(2s, 400'000, 0), 2s);
  pair.is_saturated = false;
  EXPECT_LE(pair.run(10s, 100'000, 200), 750ms);
}

TEST(TwinsRest, ItWakesAtOnceWhenItIsNeeded) {
  Pair pair;
  pair.run(1s, 400'000, 60'000);
  pair.is_allowed = false;
  EXPECT_EQ(pair.run(1s, 400'000, 60'000), 0s);
}

}  // namespace
}  // namespace abreast::replica
