#include "protocol/health/path_probe.h"

#include <gtest/gtest.h>

#include <functional>
#include <random>

#include "protocol/health/way_changes.h"
#include "support/known_bug.h"
#include "support/scripted_environment.h"

namespace abreast::replica {
namespace {

class PathProbeTest : public testing::Test {
 protected:
  // Something is sent again all the time. Gives for how much of it a break was found.
  Duration run(Duration length, const std::function<bool(const Ping&)>& answers) {
    Duration broken_for{};
    for (const Time end = now_ + length; now_ < end; now_ += 1ms) {
      if (is_connected_) probe_.on_repeat({}, {.destination = kClient});
      const auto ping = probe_.advance({now_, true, true, {}, backups_pings_}, environment_);
      probe_.forget_unless([&](wire::Ipv4Address) { return is_connected_; }, now_);
      pings_ += ping ? 1 : 0;
      backups_pings_ += ping && !is_primarys(*ping) && backup_sends_ ? 1 : 0;
      if (ping && answers(*ping)) probe_.on_echo({kClient, true, ping->token}, now_);
      if (probe_.has_found_a_break()) broken_for += 1ms;
    }
    return broken_for;
  }
  static bool is_primarys(const Ping& ping) { return ping.by_backup == 0; }

  static constexpr wire::Ipv4Address kClient{7};
  Time now_{1h};
  Settings settings_{.name = "A"};
  support::ScriptedArbiter arbiter_;
  support::ScriptedEnvironment environment_{settings_, 1, arbiter_, now_};
  PathProbe probe_;
  int pings_ = 0;
  uint32_t backups_pings_ = 0;
  bool backup_sends_ = true;
  bool is_connected_ = true;
};

TEST_F(PathProbeTest, ABreakIsFoundAtOnceAndLastsUntilTheBackupIsAnswered) {
  EXPECT_GT(run(1min, is_primarys), 1min - 400ms);
  EXPECT_LT(run(1min, [](const Ping&) { return true; }), 700ms);
}

TEST_F(PathProbeTest, OrUntilTheClientHasGone) {
  run(1s, is_primarys);
  EXPECT_LT(run(1min, [](const Ping&) { return false; }), 3100ms);
}

// As after one try from the backup's own machine, which never hears the backup's frames.
TEST_F(PathProbeTest, OrHasNoConnectionLeft) {
  run(1s, is_primarys);
  is_connected_ = false;
  EXPECT_LT(run(1min, is_primarys), 10s);
}

TEST_F(PathProbeTest, LossIsNoBreak) {
  std::mt19937 dice(1);
  for (unsigned percent : {5U, 25U, 50U, 75U, 95U})
    EXPECT_EQ(run(10min, [&](const Ping&) { return dice() % 100 < percent; }), 0s) << percent;
}

TEST_F(PathProbeTest, NorIsAClientThatAnswersTheFirstOfEachPair) {
  EXPECT_EQ(run(10min, [&](const Ping&) { return pings_ % 2 == 1; }), 0s);
}

TEST_F(PathProbeTest, ANeighbourThatTellsThePingsApartDrawsOnlyAFewResends) {
  WayChanges changes;
  bool detours = false;
  int resends = 0;
  run(1min, [&](const Ping& ping) {
    if (std::exchange(detours, probe_.has_found_a_break()) != probe_.has_found_a_break())
      resends += changes.calls_for_resend(detours, now_) ? 1 : 0;
    return is_primarys(ping) || detours;
  });
  EXPECT_EQ(resends, 4);

  // That leaves a backup that nobody hears with its resends, there and back.
  changes.note_cause(true);
  EXPECT_TRUE(changes.calls_for_resend(true, now_));
  EXPECT_TRUE(changes.calls_for_resend(false, now_));
  EXPECT_FALSE(changes.calls_for_resend(true, now_));
}

// The pair is not protected during a detour.
TEST_F(PathProbeTest, ANeighbourThatTellsThePingsApartCannotChangeTheWayAtWill) {
  int breaks_mended = 0;
  run(1min, [&](const Ping& ping) {
    if (is_primarys(ping)) return true;
    breaks_mended += probe_.has_found_a_break() ? 1 : 0;
    return probe_.has_found_a_break();
  });
  support::known_bug(61, [&] { EXPECT_LE(breaks_mended, 1); });
}

TEST_F(PathProbeTest, NorIsABackupThatCouldNotSendItsPings) {
  backup_sends_ = false;
  EXPECT_EQ(run(1min, is_primarys), 0s);
}

TEST_F(PathProbeTest, ClientsThatAnswerNoPingAreSentFew) {
  EXPECT_EQ(run(10s, [](const Ping&) { return false; }), 0s);
  EXPECT_LE(pings_, 4);
}

}  // namespace
}  // namespace abreast::replica
