#include "daemon/loop/memory_watch.h"

#include <gtest/gtest.h>

namespace abreast::daemon {
namespace {

constexpr uint64_t kGib = uint64_t{1} << 30;
constexpr uint64_t kMib = 1 << 20;

// Of 64 GiB, so its reserve is half of one.
struct Machine {
  explicit Machine(uint64_t room_bytes)
      : watch([=] { return guest::Gauge{.used = 64 * kGib - room_bytes, .limit = 64 * kGib}; }) {}

  // For a second.
  bool is_outgrown_at(uint64_t bytes_each_second, bool is_servers_doing = true) {
    for (int step = 0; step < 100; ++step)
      watch.note_image(image_bytes += bytes_each_second / 100, is_servers_doing, now += 10ms);
    return watch.is_outgrown();
  }

  MemoryWatch watch;
  uint64_t image_bytes = 24 * kGib;
  Time now{1h};
};

TEST(MemoryWatch, FindsAMachineOutgrownThatIsDownToItsReserve) {
  EXPECT_FALSE(Machine(600 * kMib).is_outgrown_at(0));
  Machine machine(400 * kMib);
  EXPECT_TRUE(machine.is_outgrown_at(kMib));
}

TEST(MemoryWatch, AllowsTheImageAndItsShadowAllButHalfOfTheReserve) {
  Machine machine(kGib + 256 * kMib);
  machine.is_outgrown_at(0);
  EXPECT_EQ(machine.watch.image_allowance_bytes(), machine.image_bytes + kGib / 2);
}

TEST(MemoryWatch, GivesItsLastAllowanceOnlyOnce) {
  Machine machine(200 * kMib);
  machine.is_outgrown_at(0);
  const uint64_t last_bytes = machine.watch.image_allowance_bytes();
  EXPECT_EQ(last_bytes, machine.image_bytes + 64 * kMib);
  machine.is_outgrown_at(100 * kMib);
  EXPECT_EQ(machine.watch.image_allowance_bytes(), last_bytes);
}

TEST(MemoryWatch, FindsNoneOutgrownIfOtherProgramsHaveMostOfIt) {
  Machine machine(0);
  machine.image_bytes = kGib;
  EXPECT_FALSE(machine.is_outgrown_at(0));
  EXPECT_EQ(machine.watch.image_allowance_bytes(), 16 * kGib);
}

TEST(MemoryWatch, FindsItSoonerTheFasterTheServerGrows) {
  Machine machine(kGib);
  EXPECT_FALSE(machine.is_outgrown_at(100 * kMib));
  EXPECT_TRUE(machine.is_outgrown_at(700 * kMib));
  EXPECT_TRUE(machine.is_outgrown_at(2 * kGib));
  EXPECT_FALSE(machine.is_outgrown_at(0));
}

TEST(MemoryWatch, HasRoomForAShadowOnlyBesideItsReserve) {
  Machine roomy(25 * kGib);
  Machine tight(24 * kGib + 256 * kMib);
  ASSERT_FALSE(roomy.is_outgrown_at(0) || tight.is_outgrown_at(0));
  EXPECT_TRUE(roomy.watch.has_room_for_shadow());
  EXPECT_FALSE(tight.watch.has_room_for_shadow());
}

TEST(MemoryWatch, DoesNotTakeAResyncForTheServersGrowth) {
  Machine machine(kGib);
  EXPECT_FALSE(machine.is_outgrown_at(4 * kGib, /*is_servers_doing=*/false));
  machine.watch.note_image(machine.image_bytes, true, machine.now + 10ms);
  EXPECT_FALSE(machine.watch.is_outgrown());
}

}  // namespace
}  // namespace abreast::daemon
