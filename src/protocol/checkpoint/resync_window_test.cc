#include "protocol/checkpoint/resync_window.h"

#include <gtest/gtest.h>

#include <algorithm>

namespace abreast::checkpoint {
namespace {

constexpr double kMegabytesPerS = 1e6;

// A link that carries a window in each round trip, unless that is more than it has room for.
struct ModelLink {
  explicit ModelLink(Duration least) : round_trip(least), window(least, now, 0) {}

  void run(Duration duration, double room_bytes_per_s) {
    constexpr Duration kStep = 100us;
    for (Time end = now + duration; now < end; now += kStep) {
      auto size_bytes = static_cast<double>(window.size_bytes(now, sent_bytes));
      bytes_per_s = std::min<double>(room_bytes_per_s, size_bytes * (1.0s / round_trip));
      queueing = std::chrono::duration_cast<Duration>(1.0s * size_bytes / bytes_per_s) - round_trip;
      sent_bytes += static_cast<uint64_t>(bytes_per_s * (kStep / 1.0s));
    }
  }

  Duration round_trip;
  Time now{};
  ResyncWindow window;
  uint64_t sent_bytes = 0;
  double bytes_per_s = 0;
  Duration queueing{};
};

TEST(ResyncWindow, SoonFillsAShortLinkOrALongOne) {
  for (Duration round_trip : std::initializer_list<Duration>{20us, 1500us, 20ms}) {
    ModelLink link(round_trip);
    link.run(50ms + 80 * round_trip, 1000 * kMegabytesPerS);
    EXPECT_EQ(link.bytes_per_s, 1000 * kMegabytesPerS) << round_trip.count();
  }
}

TEST(ResyncWindow, GivesWayWhenOthersNeedTheLink) {
  ModelLink link(1500us);
  link.run(1s, 1000 * kMegabytesPerS);
  EXPECT_LT(link.queueing, 3ms);
  link.run(200ms, 50 * kMegabytesPerS);
  EXPECT_LT(link.queueing, 3ms);
  EXPECT_EQ(link.bytes_per_s, 50 * kMegabytesPerS);
}

// Between two saves the sender is there only for long enough to fill the window once.
TEST(ResyncWindow, FillsTheLinkThoughItsSenderIsMostlyAway) {
  constexpr Duration kAway = 5ms;
  constexpr Duration kCycle = 6ms;
  constexpr uint64_t kRoomInCycleBytes = 3'000'000;
  Time now{};
  ResyncWindow window(2ms, now, 0);
  uint64_t sent_bytes = 0;
  for (; now < Time(1s); now += kCycle) {
    sent_bytes += std::min(window.size_bytes(now, sent_bytes), kRoomInCycleBytes);
    window.note_absence(kAway);
  }
  EXPECT_GE(window.size_bytes(now, sent_bytes), kRoomInCycleBytes);
  EXPECT_LE(window.size_bytes(now, sent_bytes), 2 * kRoomInCycleBytes);
}

TEST(ResyncWindow, NeverShutsAndOpensWideIfItMust) {
  ResyncWindow window(1ms, Time{}, 0);
  Time now{};
  for (int idle = 0; idle < 100; ++idle) EXPECT_GT(window.size_bytes(now += 1s, 0), 0U);
  for (int call = 0; call < 100; ++call) window.insist();
  EXPECT_GE(window.size_bytes(now + 1h, 0), 1U << 30);
  EXPECT_LT(window.rest(), 10us);
}

}  // namespace
}  // namespace abreast::checkpoint
