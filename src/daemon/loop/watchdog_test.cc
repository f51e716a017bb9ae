#include "daemon/loop/watchdog.h"

#include <gtest/gtest.h>

#include <atomic>

#include "base/error.h"
#include "daemon/admin/status_json.h"
#include "daemon/loop/fleet_agent_loop.h"

namespace abreast::daemon {
namespace {

// Within 200 looks.
bool ends(const std::function<bool(int look)>& is_stuck, std::function<bool()> can_be_spared) {
  std::atomic<int> looks = 0;
  std::atomic<bool> ended = false;
  const Watchdog watchdog(
      {[&] { return is_stuck(++looks); }, std::move(can_be_spared), [&] { ended = true; }}, 10us);
  while (!ended && looks < 200) std::this_thread::sleep_for(1ms);
  return ended;
}

bool always(int /*look*/) { return true; }
bool yes() { return true; }

TEST(Watchdog, EndsAStuckLoopThatCanBeSpared) { EXPECT_TRUE(ends(always, yes)); }

TEST(Watchdog, NeverOneThatMayHaveTheOnlyState) {
  EXPECT_FALSE(ends(always, [] { return false; }));
  EXPECT_FALSE(ends(always, []() -> bool { throw Error("The arbiter is silent."); }));
}

// As one seems to be just after each pause of its machine.
TEST(Watchdog, NorOneThatIsStuckOnlyNowAndThen) {
  EXPECT_FALSE(ends([](int look) { return look % 10 != 0; }, yes));
}

TEST(Watchdog, AStuckAgentIsEndedOnlyWhereThatLosesNoState) {
  auto is_ended = [](const replica::Status& status) {
    const auto json = nlohmann::ordered_json::parse(admin::status_json(status, {}));
    return ends(always, [&] { return FleetAgentLoop::can_spare_replica(json); });
  };
  EXPECT_TRUE(is_ended({.role = "spare"}));
  EXPECT_TRUE(is_ended({.role = "joining"}));
  EXPECT_TRUE(is_ended({.role = "backup", .is_protected = true}));
  EXPECT_FALSE(is_ended({.role = "backup"}));
  EXPECT_FALSE(is_ended({.role = "primary", .is_protected = true}));
  EXPECT_FALSE(is_ended({.role = "primary"}));
}

}  // namespace
}  // namespace abreast::daemon
