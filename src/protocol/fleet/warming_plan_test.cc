#include "protocol/fleet/warming_plan.h"

#include <gtest/gtest.h>

namespace abreast::fleet {
namespace {

constexpr uint64_t kGib = 1 << 30;
using Services = std::set<std::string>;

struct Warming : testing::Test {
  void add_pair(const std::string& service, uint64_t gib, const std::string& spare = "",
                const std::string& host = "far") {
    services.insert(service);
    machines[service] = encode_presence({.host = host,
                                         .service = service,
                                         .role = "primary",
                                         .is_protected = true,
                                         .spare = spare,
                                         .image_bytes = gib * kGib});
    sizes[service] = 2 * gib * kGib;
  }

  // Each copy that it wants is started, and is in `state` from then on.
  Services run_for(Duration duration, const std::string& state = kWarm) {
    for (const Time end = now + duration; now < end; now += 200ms) {
      WarmingPlan::Sight sight{
          .services = services, .free_bytes = free_bytes, .total_bytes = 64 * kGib};
      for (const std::string& service : running) {
        sight.copies[service] = state;
        sight.free_bytes -= state == kWarm ? std::min(sizes[service], sight.free_bytes) : 0;
      }
      if (other_spare) {
        other_spare->written_unix_ms += other_spare_lives ? 1 : 0;
        machines["other"] = encode_presence(*other_spare);
      }
      if (plan.wants_machines(now)) sight.machines = machines;
      running = plan.step(now, sight);
    }
    return running;
  }

  WarmingPlan plan{"here", "here:7400", UINT64_MAX, 1};
  Time now{1h};
  Listing machines;
  Services services;
  Services running;
  std::optional<Presence> other_spare;
  bool other_spare_lives = true;
  std::map<std::string, uint64_t> sizes;
  uint64_t free_bytes = 60 * kGib;
};

TEST_F(Warming, TakesAsManyPairsAsFitEvenBeforeTheirMemoryIsInUse) {
  for (const char* service : {"a", "b", "c", "d", "e"}) add_pair(service, 8);
  EXPECT_EQ(run_for(20s, "warming").size(), 3);
  EXPECT_EQ(run_for(20s).size(), 3);
}

TEST_F(Warming, PassesOverPairsThatItCannotOrNeedNotServe) {
  add_pair("fed", 1, "warming");
  add_pair("neighbour", 1, "", "here");
  add_pair("huge", 30);
  add_pair("unknown", 1);
  services.erase("unknown");
  add_pair("wanting", 1);
  EXPECT_EQ(run_for(20s), Services{"wanting"});
}

TEST_F(Warming, GivesUpAPairThatDoesNotFeedItAndTriesAgainLater) {
  add_pair("a", 1);
  EXPECT_EQ(run_for(2s, ""), Services{"a"});
  EXPECT_EQ(run_for(10s, ""), Services{});
  EXPECT_EQ(run_for(40s), Services{"a"});
}

struct WarmingBesideAnother : Warming {
  WarmingBesideAnother() {
    add_pair("a", 1);
    add_pair("b", 1);
    add_pair("apart", 1, "", "elsewhere");
    run_for(10s);
  }

  const Presence idle{.host = "there", .files = {"a", "b", "apart"}, .room_bytes = 9 * kGib};
};

TEST_F(WarmingBesideAnother, LeavesItOneOfTwoPairsThatShareAHost) {
  other_spare = idle;
  EXPECT_EQ(run_for(5s), (Services{"apart", "b"}));
  add_pair("a", 1, kWarm);
  other_spare.value().copies["a"] = kWarm;
  EXPECT_EQ(run_for(60s), (Services{"apart", "b"}));
}

TEST_F(WarmingBesideAnother, TakesThatPairBackIfTheOtherFailsAndSeldomTriesAgain) {
  Presence failing = idle;
  failing.files = {"a"};
  other_spare = failing;
  EXPECT_EQ(run_for(5s).size(), 2);
  int cold_s = 0;
  for (int second = 0; second < 1000; ++second) cold_s += run_for(1s).size() == 2 ? 1 : 0;
  EXPECT_LT(cold_s, 40);
}

TEST_F(WarmingBesideAnother, LeavesNothingToOneThatIsFullOrDead) {
  Presence full = idle;
  full.room_bytes = kGib;
  other_spare = full;
  EXPECT_EQ(run_for(5s).size(), 3);
  other_spare.reset();
  machines.erase("other");
  run_for(2s);
  other_spare = idle;
  other_spare_lives = false;
  EXPECT_EQ(run_for(5s).size(), 3);
}

TEST_F(Warming, SoonTakesAPairThatItLostToASpareWhichHasGone) {
  add_pair("a", 1);
  EXPECT_EQ(run_for(1s, ""), Services{"a"});
  add_pair("a", 1, kWarm);
  other_spare = {.copies = {{"a", kWarm}}};
  EXPECT_EQ(run_for(8s, ""), Services{});
  add_pair("a", 1);
  EXPECT_EQ(run_for(3s), Services{"a"});
}

TEST_F(Warming, EndsTheLargestCopyWhenMemoryRunsShort) {
  add_pair("large", 16);
  add_pair("small", 1);
  EXPECT_EQ(run_for(10s).size(), 2);
  free_bytes = 36 * kGib;
  EXPECT_EQ(run_for(60s), Services{"small"});
}

}  // namespace
}  // namespace abreast::fleet
