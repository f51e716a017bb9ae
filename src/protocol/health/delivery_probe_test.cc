#include "protocol/health/delivery_probe.h"

#include <gtest/gtest.h>

#include "support/known_bug.h"

namespace abreast::replica {
namespace {

// One connection, on which the guest keeps sending the same answer again.
struct Delivery : testing::Test {
  // Gives the share of that time in which the detour was wanted.
  double run(Duration time) {
    int detoured = 0;
    for (Duration passed{}; passed < time; passed += 10ms) {
      situation.now += 10ms;
      ++situation.repeats;
      probe.advance(situation);
      situation.backup_detours = probe.wants_detour();
      detoured += probe.wants_detour() ? 1 : 0;
      if (!probe.listens()) continue;
      probe.on_output({.sequence = {100}}, Buffer(10));
      const bool hears = probe.wants_detour() ? hears_detour : hears_backup;
      probe.on_segment({.ack = {hears ? 110U : 100U}, .flags = wire::kAck});
    }
    return detoured / static_cast<double>(time / 10ms);
  }

  DeliveryProbe probe{1};
  DeliveryProbe::Situation situation{.now = Time(1h), .backup_may_send = true};
  bool hears_backup = false;
  bool hears_detour = true;
};

TEST_F(Delivery, RepeatsAloneRaiseNoAlarm) {
  hears_backup = true;
  EXPECT_EQ(run(10s), 0);
}

TEST_F(Delivery, NorDoRepliesThatWaitBehindTheGuestsBacklog) {
  situation.has_backlog = true;
  situation.transit = 3s;
  hears_detour = false;
  run(1600ms);
  hears_backup = hears_detour = true;
  run(100ms);
  support::known_bug(1107, [&] { EXPECT_FALSE(probe.doubts_backup()); });
}

TEST_F(Delivery, MuteBackupIsTriedEverMoreRarelyUntilItIsHeard) {
  run(600ms);
  EXPECT_TRUE(probe.wants_detour());
  probe.on_bytes_resent();
  EXPECT_TRUE(probe.backup_has_failed_a_client());
  EXPECT_FALSE(probe.backup_is_unheard());
  run(2400ms);
  EXPECT_TRUE(probe.backup_is_unheard());
  EXPECT_GT(run(100s), 0.96);
  hears_backup = true;
  run(33s);
  EXPECT_FALSE(probe.doubts_backup() || probe.wants_detour());
}

// As just after a join, when it has answered another a moment ago.
TEST_F(Delivery, AnIdleClientThatIgnoresKeepalivesForAWhileHasNotBeenFailed) {
  ++situation.repeats;
  for (int step = 0; step < 100 && !probe.doubts_backup(); ++step) {
    situation.now += 10ms;
    probe.advance(situation);
    situation.backup_detours = probe.wants_detour();
    if (probe.wants_detour() && probe.asks()) probe.on_reply();
  }
  ASSERT_TRUE(probe.doubts_backup());
  probe.on_bytes_resent();  // to another, which has gone
  EXPECT_FALSE(probe.backup_has_failed_a_client());
}

TEST_F(Delivery, ClientsThatHearNeitherMachineAreNotTheBackupsFault) {
  hears_detour = false;
  EXPECT_GT(run(1s), 0);
  EXPECT_EQ(run(10s), 0);
  EXPECT_FALSE(probe.doubts_backup());
  probe.on_any_packet();
  EXPECT_GT(run(1s), 0);
}

TEST_F(Delivery, NorIsASilenceWhileThereAreNoClients) {
  situation.has_connections = false;
  EXPECT_EQ(run(10s), 0);
  EXPECT_FALSE(probe.doubts_backup());
}

TEST_F(Delivery, WaitsForQueuesAndForALease) {
  situation.transit = 500ms;
  EXPECT_EQ(run(750ms), 0);
  situation.congested = true;
  EXPECT_EQ(run(4s), 0);
  situation.backup_may_send = false;
  EXPECT_EQ(run(10s), 0);
}

TEST_F(Delivery, ButNotForAnyQueue) {
  situation.transit = 5s;
  EXPECT_GT(run(1300ms), 0);
}

TEST_F(Delivery, SegmentThatWasLostLateInTheWaitGetsItsRepeat) {
  ++situation.repeats;
  probe.advance(situation);
  situation.now += 250ms;
  probe.advance(situation);
  EXPECT_EQ(run(450ms), 0);
  EXPECT_GT(run(100ms), 0);
}

// A busy service, whose backup was dropped for being mute and has just joined again.
struct DeliveryAfterARejoin : Delivery {
  DeliveryAfterARejoin() {
    run(3s);
    probe.on_backup_gone();
    situation.backup_detours = false;
  }

  // For how long the backup's own way is tried, up to a second, if clients reply as given.
  Duration try_own_way(bool (*replies_at)(Duration)) {
    Duration passed{};
    for (uint16_t port = 1; passed < 1s && !probe.wants_detour(); passed += 1ms, ++port) {
      situation.now += 1ms;
      probe.advance(situation);
      if (!probe.listens()) continue;
      probe.on_output({.tuple = {{1}, port, 1}}, Buffer(10));
      if (replies_at(passed)) probe.on_reply();
    }
    return passed;
  }
};

TEST_F(DeliveryAfterARejoin, ClientsWaitNoLongerThanItTakesToMissTheirReplies) {
  EXPECT_LT(try_own_way([](Duration passed) { return passed < 40ms; }), 360ms);
}

TEST_F(DeliveryAfterARejoin, DistantClientsStillHaveTheirTimeToReply) {
  EXPECT_EQ(try_own_way([](Duration passed) { return passed > 280ms; }), 1s);
  EXPECT_FALSE(probe.doubts_backup());
}

TEST_F(Delivery, FindingOutlastsARejoin) {
  run(3s);
  probe.on_backup_gone();
  EXPECT_TRUE(probe.backup_is_unheard());
  hears_backup = true;
  run(400ms);
  EXPECT_FALSE(probe.backup_is_unheard());
}

}  // namespace
}  // namespace abreast::replica
