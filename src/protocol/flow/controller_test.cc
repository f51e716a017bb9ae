#include "protocol/flow/controller.h"

#include <gmock/gmock.h>

#include <deque>
#include <functional>

#include "protocol/flow/pacer.h"
#include "support/known_bug.h"
#include "support/pair_fixture.h"

namespace abreast::replica {
namespace {

// A pair 2 ms apart, whose guests are each busy for a third of the time with 100 packets a ms.
class ControllerTest : public ::testing::Test {
 protected:
  ControllerTest() {
    run(1ms);
    controller.on_paired("b");
    run(999ms);
  }

  // Stops early at a verdict, and says how long that took.
  Duration run(
      Duration time, const std::function<void()>& each_ms = [] {}) {
    const Time start = readings.now;
    while (readings.now < start + time && !controller.backup_must_go() &&
           !controller.primary_must_step_down()) {
      readings.now += 1ms;
      readings.guest_busy += guest_busy;
      *readings.backups_guest_busy += backups_guest_busy;
      readings.packets += packets;
      *readings.write_faults += faults;
      each_ms();
      controller.update(readings);
    }
    return readings.now - start;
  }
  // The primary's guest is saturated, and the wait grows by this much each ms.
  auto falling_behind(Duration by) {
    guest_busy = 1ms;
    readings.guest_lag = 10ms;
    return [this, by] { readings.input_wait += by; };
  }

  Settings settings;
  Controller controller{settings};
  Readings readings{.now = Time(1h),
                    .backup_lag = 2ms,
                    .round_trip = 2ms,
                    .backups_guest_busy = 0s,
                    .write_faults = 0};
  Duration guest_busy = 333us;
  Duration backups_guest_busy = 333us;
  uint64_t packets = 100;
  uint64_t faults = 50;
};

TEST_F(ControllerTest, PairThatKeepsUpIsLeftAloneHoweverFarApart) {
  readings.round_trip = readings.backup_lag = 90ms;
  EXPECT_EQ(run(10s), 10s);
  EXPECT_EQ(controller.cause(), Cause::kNone);
  EXPECT_FALSE(controller.has_backlog() || controller.pushes_back() || controller.congested() ||
               controller.throttles_resync());
  EXPECT_EQ(controller.checkpoint_rest(1ms), 1ms);
}

TEST_F(ControllerTest, BacklogThatDownloadsMakeAtTheOutletIsNotPutDownToTheBackupsPauses) {
  readings.backup_stutters = true;
  readings.held_bytes = 15 << 20;
  readings.release_wait = 200ms;
  EXPECT_EQ(run(5s), 5s);
  readings.release_wait = controller.hold_limit();
  EXPECT_LT(run(5s), 10ms);
}

TEST_F(ControllerTest, NorWhileTheyHappenToHoldLittle) {  // bug 102
  auto download = [&] { readings.compared_bytes += 100'000; };
  run(30s, download);
  readings.backup_stutters = true;
  readings.held_bytes = 3 << 20;
  readings.release_wait = 200ms;
  EXPECT_EQ(run(5s, download), 5s);
}

TEST_F(ControllerTest, ButOneOfSmallAnswersIs) {
  readings.backup_stutters = true;
  readings.held_bytes = 2 << 20;
  readings.release_wait = 200ms;
  run(10ms);
  EXPECT_EQ(controller.backup_must_go(), Cause::kBackup);
}

TEST_F(ControllerTest, FloodingPausesForLongerEachTimeThatItFillsTheNetwork) {
  auto pause_after_congestion = [&] {
    readings.gateway_queueing = 30ms;
    run(1ms);
    readings.gateway_queueing = {};
    Duration pause{};
    while (!controller.floods()) pause += run(1ms);
    return pause;
  };
  EXPECT_TRUE(controller.floods());
  const Duration first = pause_after_congestion();
  EXPECT_GE(first, tuning::kFirstFloodPause);
  EXPECT_GT(pause_after_congestion(), first);
  run(tuning::kFloodFillsWithin + 1s);
  EXPECT_EQ(pause_after_congestion(), first);
}

TEST_F(ControllerTest, SpareIsFedThoughCheckpointsOrTheGuestKeepClientsWaiting) {
  readings.checkpoint_wait = 160ms;
  run(200ms);
  ASSERT_TRUE(controller.has_backlog());
  EXPECT_FALSE(controller.throttles_feed());
  readings.checkpoint_wait = {};
  backups_guest_busy = 1ms;
  EXPECT_EQ(run(3s, falling_behind(100us)), 3s);
  ASSERT_TRUE(controller.has_backlog());
  EXPECT_FALSE(controller.throttles_feed());
}

TEST_F(ControllerTest, ButNotBehindAQueueNorWhileItsBacklogDrains) {
  readings.gateway_queueing = 5ms;
  run(1ms);
  EXPECT_TRUE(controller.throttles_feed());
  readings.gateway_queueing = 30ms;
  readings.release_wait = 200ms;
  run(1ms);
  readings.gateway_queueing = {};
  run(50ms);
  EXPECT_TRUE(controller.throttles_feed());
  readings.release_wait = {};
  run(200ms);
  EXPECT_FALSE(controller.throttles_feed());
}

TEST_F(ControllerTest, BackupThatHangsMeetsEachStepInTurn) {
  backups_guest_busy = 1ms;
  auto hang = [&] { readings.backup_lag += 1ms; };
  run(100ms, hang);
  EXPECT_FALSE(controller.has_backlog());
  run(30ms, hang);
  EXPECT_TRUE(controller.has_backlog());
  EXPECT_FALSE(controller.pushes_back());
  run(120ms, hang);
  EXPECT_TRUE(controller.pushes_back());
  EXPECT_EQ(controller.checkpoint_rest(1ms), tuning::kLongestRest);
  EXPECT_NEAR(run(1s, hang) / 1ms, 50, 5);
  EXPECT_EQ(controller.backup_must_go(), Cause::kBackup);
}

TEST_F(ControllerTest, BackupThatIsOnlyALittleSlowerThanItsTwinGetsTheWholeHoldLimit) {
  guest_busy = 700us;
  backups_guest_busy = 1ms;
  EXPECT_NEAR(run(1s, [&] { readings.backup_lag += 1ms; }) / 1ms, 600, 5);
  EXPECT_EQ(controller.backup_must_go(), Cause::kBackup);
}

TEST_F(ControllerTest, ResyncGivesWayAltogetherOnlyOnceClientsWaitLong) {
  readings.gateway_queueing = 12ms;
  run(1s);
  EXPECT_EQ(controller.resync_throttle(), checkpoint::Throttle::kPartly);
  readings.release_wait = 90ms;
  run(1ms);
  EXPECT_EQ(controller.resync_throttle(), checkpoint::Throttle::kFully);
}

TEST_F(ControllerTest, BackupIsOnTrialOnlyOnceTwoInARowCouldNotBeKept) {
  for (int lost = 0; lost < 2; ++lost) {
    EXPECT_FALSE(controller.backup_is_on_trial());
    run(1s, [&] { readings.backup_lag += 1ms; });
    controller.on_backup_gone();
    readings.backup_lag = 2ms;
    run(5s);
    controller.on_paired("b");
  }
  run(3s);
  EXPECT_EQ(controller.backup_is_on_trial(), Cause::kLink);
  run(1s);
  EXPECT_FALSE(controller.backup_is_on_trial());
}

TEST_F(ControllerTest, ResyncGivesWayAltogetherToAQueueThatClientsCannotHaveMade) {
  readings.gateway_queueing = 12ms;
  packets = 1;
  run(1s);
  EXPECT_EQ(controller.resync_throttle(), checkpoint::Throttle::kFully);
}

// It would release into the void again, while the backlog from its first try is still there.
TEST_F(ControllerTest, MuteBackupThatHadToGoDoesNotJoinAgainAtOnce) {
  run(1min);
  readings.backup_detours = true;
  readings.gateway_queueing = 50ms;
  run(1s);
  ASSERT_EQ(controller.backup_must_go(), Cause::kDetour);
  controller.on_backup_gone();
  readings.backup_detours = false;
  readings.gateway_queueing = {};
  run(900ms);
  EXPECT_FALSE(controller.admits_backup());
}

TEST_F(ControllerTest, JoinerIsNotBlamedForWhatItsMachineDidBefore) {
  readings.backups_guest_busy.reset();
  controller.update(readings);
  readings.backups_guest_busy = 1h;
  run(200ms, [&] { readings.backup_lag += 1ms; });
  EXPECT_EQ(controller.cause(), Cause::kLink);
}

TEST_F(ControllerTest, NorIsABusyPrimaryTakenToCrawlBesideAJoinerThatHasOnlyJustBegun) {
  backups_guest_busy = {};
  run(1s, falling_behind({}));
  readings.backups_guest_busy.reset();
  controller.update(readings);
  readings.backups_guest_busy = 1h;
  readings.input_wait = 100ms;
  backups_guest_busy = 1ms;
  run(10ms);
  EXPECT_EQ(controller.cause(), Cause::kLoad);
}

TEST_F(ControllerTest, CheckpointThatCrossesAQueueIsNoFaultOfABusyBackup) {
  backups_guest_busy = 600us;
  readings.queueing = 90ms;
  readings.round_trip = readings.backup_lag = 92ms;
  run(300ms, [&] { readings.checkpoint_wait += 1ms; });
  readings.queueing = 30ms;
  run(50ms, [&] { readings.checkpoint_wait += 1ms; });
  EXPECT_EQ(controller.cause(), Cause::kNetwork);
  EXPECT_FALSE(controller.pushes_back());
}

TEST_F(ControllerTest, PaceRisesAtOnceAfterAQueueUnlessThatHasLeftABacklog) {
  auto after_a_queue = [&](Duration release_wait) {
    readings.release_wait = release_wait;
    readings.gateway_queueing = 80ms;
    run(10ms);
    readings.gateway_queueing = {};
    run(20ms);
    return controller.paced_queueing();
  };
  EXPECT_LT(after_a_queue(5ms), 1ms);
  EXPECT_FALSE(controller.has_backlog());
  EXPECT_GT(after_a_queue(500ms), 60ms);
  EXPECT_TRUE(controller.has_backlog());
}

TEST_F(ControllerTest, BackupThatStaysALittleTooFarBehindIsDropped) {
  backups_guest_busy = 1ms;
  readings.backup_lag = 100ms;
  EXPECT_NEAR(run(10s) / 1ms, 3200, 50);
  EXPECT_EQ(controller.backup_must_go(), Cause::kBackup);
}

TEST_F(ControllerTest, AndOneThatStaysFurtherBehindWithinASecond) {
  guest_busy = backups_guest_busy = 700us;  // so it will not crawl, and the load is no surge
  run(20s);
  guest_busy = 650us;
  backups_guest_busy = 1ms;
  readings.backup_lag = 350ms;
  EXPECT_LT(run(10s), 1s);
  EXPECT_EQ(controller.backup_must_go(), Cause::kBackup);
}

TEST_F(ControllerTest, ButNotOneWhoseHostIsBusyForASecond) {
  backups_guest_busy = 1ms;
  readings.backup_lag = 200ms;
  EXPECT_EQ(run(1s), 1s);
}

TEST_F(ControllerTest, ButNotOneThatHasJustBegunOnWhatTheLinkKeptFromIt) {
  auto no_news = [&] { readings.backup_lag += 1ms; };
  guest_busy = backups_guest_busy = {};
  run(400ms, no_news);
  backups_guest_busy = 1ms;
  EXPECT_EQ(run(150ms, no_news), 150ms);
}

TEST_F(ControllerTest, NorIsItBlamedForTheStrainThatTheLinkBuiltBeforeItCaughtUp) {
  guest_busy = backups_guest_busy = {};
  readings.backup_lag = 400ms;
  run(300ms);
  backups_guest_busy = guest_busy = 1ms;
  run(300ms, [&] { readings.backup_lag -= 100us; });
  ASSERT_FALSE(controller.backup_must_go());
  readings.backup_lag = 2 * controller.hold_limit();
  run(1ms);
  EXPECT_EQ(controller.backup_must_go(), Cause::kLink);
}

TEST_F(ControllerTest, ButNotOneThatIsCatchingUp) {
  backups_guest_busy = 1ms;
  readings.backup_lag = 400ms;
  EXPECT_EQ(run(4s, [&] { readings.backup_lag -= 99us; }), 4s);
}

TEST_F(ControllerTest, QueueIsBlamedThoughTheRoundTripHasYetToShowIt) {
  readings.lease_has_lapsed = true;
  run(1s, [&] { readings.backup_lag += 1ms; });
  EXPECT_EQ(controller.backup_must_go(), Cause::kNetwork);
}

TEST_F(ControllerTest, ButNotOneThatOnlyTheGatewayShows) {
  readings.gateway_queueing = 300ms;
  run(1s, [&] { readings.backup_lag += 1ms; });
  EXPECT_EQ(controller.backup_must_go(), Cause::kLink);
}

TEST_F(ControllerTest, LinkIsBlamedWhileTheBackupIdles) {
  run(1s, [&] { readings.backup_lag += 1ms; });
  EXPECT_EQ(controller.backup_must_go(), Cause::kLink);
}

// As one did on separate machines: it carried a third of the stream for 450 ms, and then too little
// to catch up for 250 more.
TEST_F(ControllerTest, LinkThatDipsForAMomentCostsNoBackup) {
  run(450ms, [&] { readings.backup_lag += 700us; });
  readings.backup_lag = 100ms;
  run(250ms, [&] { readings.backup_lag += 400us; });
  EXPECT_FALSE(controller.backup_must_go());
}

TEST_F(ControllerTest, ButOneThatStaysSlowDoes) {
  readings.backup_lag = 150ms;
  EXPECT_LT(run(10s), 3s);
  EXPECT_EQ(controller.backup_must_go(), Cause::kLink);
}

TEST_F(ControllerTest, AndSoonIfInputPilesUpBehindIt) {
  readings.backup_lag = 150ms;
  EXPECT_LT(run(10s, [&] { readings.input_wait += 700us; }), 1s);
}

TEST_F(ControllerTest, AndTheGuestsWritesOnlyWhileTheyKeepACutWaiting) {
  readings.image_is_behind = true;
  run(1s, [&] {
    readings.checkpoint_wait += 1ms;
    readings.image_bytes += 100'000;
  });
  EXPECT_EQ(controller.backup_must_go(), Cause::kImage);
}

TEST_F(ControllerTest, NotWhenTheLinkCarriesNoneOfThem) {
  readings.image_is_behind = true;
  run(1s, [&] { readings.checkpoint_wait += 1ms; });
  EXPECT_EQ(controller.backup_must_go(), Cause::kLink);
}

// The link has carried 100 MB/s before, and now output waits for an image that is behind.
struct ImageIsBehind : ControllerTest {
  ImageIsBehind() {
    run(1s, [this] { readings.image_bytes += 100'000; });
    run(5s, [this] { readings.image_bytes += 1'000; });
    readings.image_is_behind = readings.image_effort.is_behind = true;
  }
  Duration carry(Duration time, uint64_t bytes_each_ms) {
    return run(time, [=, this] {
      readings.checkpoint_wait += 1ms;
      readings.image_bytes += bytes_each_ms;
    });
  }
};

TEST_F(ImageIsBehind, AndTheGuestIsSlowedIfTheLinkIsAsFastAsEver) {
  EXPECT_EQ(carry(10s, 100'000), 10s);
  EXPECT_EQ(controller.cause(), Cause::kImage);
  EXPECT_TRUE(controller.pushes_back());
  EXPECT_GT(controller.longest_lease(), settings.peer_timeout);
  readings.image_is_behind = readings.image_effort.is_behind = false;
  readings.checkpoint_wait = {};
  run(3s);
  EXPECT_EQ(controller.cause(), Cause::kNone);
  EXPECT_FALSE(controller.pushes_back());
}

TEST_F(ImageIsBehind, EvenBeforeAnyOutputWaitsForIt) {
  run(100ms, [this] { readings.image_bytes += 100'000; });
  EXPECT_TRUE(controller.pushes_back());
}

TEST_F(ImageIsBehind, AndEachOfItsTurnsIsGivenMoreInputThanABacklogAllows) {
  readings.input_wait = 1s;
  carry(1s, 100'000);
  readings.image_is_behind = readings.image_effort.is_behind = false;
  readings.checkpoint_wait = {};
  run(tuning::kLongestTurn);
  ASSERT_FALSE(controller.pushes_back());
  EXPECT_EQ(controller.longest_guest_lag(), settings.guest_timeout / 2);
  run(1s);
  EXPECT_EQ(controller.longest_guest_lag(), tuning::kGuestLagInBacklog);
}

TEST_F(ImageIsBehind, ButAJoinerLeavesAGuestWithALongBacklogMostOfItsTime) {
  controller.on_backup_gone();
  readings.backup_lag = {};
  readings.outruns_joiner = true;
  readings.input_wait = 5s;
  Duration held{};
  run(10s, [&] {
    readings.image_bytes += 100'000;
    if (controller.pushes_back()) held += 1ms;
  });
  EXPECT_LT(held, 5s);
}

struct JoinerIsOutrun : ImageIsBehind {
  JoinerIsOutrun() {
    controller.on_backup_gone();
    readings.backup_lag = {};
    readings.outruns_joiner = true;
  }
  // Clients need `load` of each ms of the guest's. Says for how long the guest was held.
  Duration serve(Duration time, Duration load) {
    Duration held{};
    run(time, [&] {
      readings.image_bytes += 100'000;
      const Duration ran = controller.pushes_back() ? 0ms : 1ms;
      held += 1ms - ran;
      readings.input_wait = std::max(readings.input_wait + load - ran, Duration{});
    });
    return held;
  }
};

TEST_F(JoinerIsOutrun, AnEarlierBacklogDrainsAndThenTheGuestIsSlowed) {
  readings.input_wait = 2s;
  serve(3s, 500us);
  EXPECT_LT(readings.input_wait, 1s);
  EXPECT_GT(serve(4s, 500us), 2s);
}

TEST_F(JoinerIsOutrun, AnOverloadThatLastsDoesNotCostTheSecondCopy) {
  readings.input_wait = 2s;
  serve(10s, 1200us);
  EXPECT_GT(serve(4s, 1200us), 2s);
}

TEST_F(JoinerIsOutrun, BesideAKeeperItGetsOnlyWhatClientsLeave) {
  readings.joiner_can_wait = true;
  for (int second = 0; second < 60; ++second) {
    EXPECT_GT(serve(1s, 500us), 350ms) << second;
    ASSERT_LT(readings.input_wait, 1300ms) << second;
  }
}

TEST_F(ControllerTest, GuestIsHeldWhileItsImageWaitsForTheDisk) {
  readings.image_effort.awaits_disk = true;
  EXPECT_EQ(run(2s), 2s);
  EXPECT_TRUE(controller.pushes_back());
  EXPECT_EQ(controller.cause(), Cause::kDisk);
  readings.image_effort.awaits_disk = false;
  run(1ms);
  EXPECT_FALSE(controller.pushes_back());
}

TEST_F(ImageIsBehind, ButThePairPartsIfTheLinkHasBecomeSlower) {
  EXPECT_NEAR(carry(10s, 5'000) / 1ms, 600, 5);
}

TEST_F(ImageIsBehind, AndTheTwinsMayDriftOnlyByWhatSuchALinkCarriesInAStall) {
  EXPECT_EQ(controller.most_drift_bytes(), tuning::kMaxStaleBytes);
  carry(3s, 25'000);
  EXPECT_NEAR(controller.most_drift_bytes(), 10e6, 0.5e6);
  readings.image_is_behind = readings.image_effort.is_behind = false;
  readings.checkpoint_wait = {};
  run(3s, [this] { readings.image_bytes += 1'000; });
  EXPECT_NEAR(controller.most_drift_bytes(), 10e6, 0.5e6);
  run(1s, [this] { readings.image_bytes += 200'000; });
  EXPECT_EQ(controller.most_drift_bytes(), tuning::kMaxStaleBytes);
}

TEST_F(ImageIsBehind, AlsoInTheMiddleOfSuchALoad) {
  carry(300ms, 100'000);
  EXPECT_LT(carry(10s, 0), 1s);
}

TEST_F(ControllerTest, BackupIsNotChargedWhileACutAwaitsThePrimarysGuest) {
  readings.checkpoint_wait = 150ms;
  readings.cut_awaits_guest = true;
  EXPECT_EQ(run(3s, [this] { readings.guest_lag += 1ms; }), 3s);
}

struct LinkIsIdle : ImageIsBehind {
  Duration wait(Duration time, Duration copier_runs_each_ms, bool rests = false) {
    readings.copier_has_work = copier_runs_each_ms > 0ms;
    return run(time, [=, this] {
      readings.checkpoint_wait += 1ms;
      readings.copier_ran += copier_runs_each_ms;
      readings.image_effort.rests += rests ? 1 : 0;
    });
  }
};

TEST_F(LinkIsIdle, ThroughLoadWhileTheCopierWorksWithoutRest) {
  EXPECT_EQ(wait(10s, 300us), 10s);
  EXPECT_TRUE(controller.pushes_back());
}

TEST_F(LinkIsIdle, OrWaitsForItsDisk) {
  readings.image_effort.awaits_disk = true;
  EXPECT_EQ(wait(2s, 0ms, true), 2s);
}

TEST_F(LinkIsIdle, OrTheBackupsCopierIsLoaded) {
  readings.backups_copier_is_loaded = true;
  EXPECT_EQ(wait(10s, 0ms), 10s);
}

TEST_F(LinkIsIdle, ButNotIfTheCopierKeepsWaitingForTheLink) {
  EXPECT_LT(wait(10s, 1ms, true), 700ms);
}

TEST_F(LinkIsIdle, NorIfItIsStarved) {
  EXPECT_LT(wait(10s, 50us), 700ms);
  EXPECT_TRUE(controller.copier_is_starved());
}

TEST_F(ControllerTest, NetworkThatClientsHaveFilledCostsNoBackup) {
  packets *= 2;
  readings.queueing = 250ms;
  readings.round_trip = readings.backup_lag = 252ms;
  EXPECT_EQ(run(2s, [&] { readings.checkpoint_wait += 1ms; }), 2s);
}

TEST_F(ControllerTest, TwinMayTakeTwiceAsLongOverALongRequest) {
  backups_guest_busy = 1ms;
  readings.lagging_batch_took = 2s;
  EXPECT_NEAR(run(10s, [&] { readings.backup_lag += 1ms; }) / 1ms, 2300, 10);
}

TEST_F(ControllerTest, DeadlineCountsFromWhenOutputWasMadeUntilADropWouldTakeEffect) {
  readings.queueing = 250ms;
  readings.round_trip = readings.backup_lag = readings.checkpoint_head_start = 252ms;
  EXPECT_EQ(run(1s), 1s);
  EXPECT_LT(252ms + run(1s, [&] { readings.checkpoint_wait += 1ms; }) + 252ms, 900ms);
  EXPECT_EQ(controller.backup_must_go(), Cause::kNetwork);
}

TEST_F(ControllerTest, FullNetworkCostsNoBackupUntilOutputHasBeenHeldForTooLong) {
  readings.image_is_behind = true;
  readings.queueing = 300ms;
  readings.round_trip = readings.backup_lag = readings.checkpoint_wait = 302ms;
  EXPECT_EQ(run(10s), 10s);
  EXPECT_TRUE(controller.congested() && controller.throttles_resync() && controller.has_backlog());
  EXPECT_FALSE(controller.pushes_back());
  readings.queueing = readings.round_trip = readings.backup_lag = 700ms;
  run(1s);
  EXPECT_EQ(controller.backup_must_go(), Cause::kNetwork);
}

TEST_F(ControllerTest, BackupThatDetoursStaysOnlyWhileTheNetworkHasRoomForThat) {
  readings.backup_detours = true;
  EXPECT_EQ(run(10s), 10s);
  readings.gateway_queueing = 50ms;
  EXPECT_LT(run(1s), 100ms);
  EXPECT_EQ(controller.backup_must_go(), Cause::kDetour);
}

TEST_F(ControllerTest, WhatWaitedThroughASilenceIsNotHeldAgainstTheBackup) {
  run(100ms, [&] { readings.backup_lag += 1ms; });
  readings.backup_is_silent = true;
  EXPECT_EQ(run(5s, [&] { readings.backup_lag += 1ms; }), 5s);
  readings.backup_is_silent = false;
  EXPECT_EQ(run(50ms), 50ms);
}

TEST_F(ControllerTest, IfOnlyHeartbeatsComeBackTheSilenceIsStillTheReason) {
  readings.backup_is_silent = true;
  run(2s, [&] { readings.backup_lag += 1ms; });
  readings.backup_is_silent = false;
  run(1s, [&] { readings.backup_lag += 1ms; });
  EXPECT_EQ(controller.backup_must_go(), Cause::kSilence);
}

TEST_F(ControllerTest, PrimaryThatCrawlsStepsDownBeforeClientsRepeatThemselvesTwice) {
  backups_guest_busy = 100us;
  EXPECT_LT(run(1s, falling_behind(900us)), 400ms);
  EXPECT_TRUE(controller.primary_must_step_down());
  EXPECT_FALSE(controller.backup_must_go());
}

TEST_F(ControllerTest, ButNotOneThatASurgeKeepsRunningForLongerThanItsTwin) {
  const auto surge = falling_behind(500us);
  backups_guest_busy = 400us;
  readings.guest_ran = 0s;
  auto running_for = [&](Duration each_ms) {
    return run(10s, [&] {
      surge();
      *readings.guest_ran += each_ms;
    });
  };
  EXPECT_EQ(running_for(1ms), 10s);
  EXPECT_LT(running_for(400us), 1s);
}

TEST_F(ControllerTest, NorOneWhoseRacingTwinHasLessToDoForAMoment) {
  const auto surge = falling_behind(500us);
  backups_guest_busy = 130us;
  readings.guest_ran = 0s;
  run(500ms, [&] {
    surge();
    *readings.guest_ran += 1ms;
  });
  EXPECT_FALSE(controller.primary_must_step_down());
}

// It has answered 100 clients a ms, and now has a backlog, and the processor.
struct GuestIsOverloaded : ControllerTest {
  GuestIsOverloaded() {
    readings.guest_ran = 0s;
    work(10s, 100, guest_busy);
    guest_busy = 1ms;
    backups_guest_busy = 130us;
    readings.guest_lag = 200ms;
  }
  Duration work(Duration time, uint64_t answers_each_ms, Duration runs_each_ms = 1ms) {
    return run(time, [=, this] {
      readings.answers += answers_each_ms;
      *readings.guest_ran += runs_each_ms;
    });
  }
};

TEST_F(GuestIsOverloaded, AndIsLeftIfItStaysMuchSlowerThanItsTwin) {
  EXPECT_LT(work(10s, 100), 1500ms);
  EXPECT_TRUE(controller.primary_must_step_down());
}

TEST_F(GuestIsOverloaded, ButNotForATwinThatIdlesBehindIt) {
  readings.backup_lag = 100ms;
  readings.backups_copier_is_loaded = true;
  EXPECT_EQ(work(10s, 100), 10s);
}

// Its twin's machine is as crowded, which no reading shows.
TEST_F(GuestIsOverloaded, NorIfItKeepsItsPaceOnCrowdedCores) {
  work(500ms, 100, 200us);
  EXPECT_FALSE(controller.primary_must_step_down());
  EXPECT_EQ(controller.guest_off_work_for(), 0s);
}

TEST_F(GuestIsOverloaded, NorEverIfItsCrowdedTwinIsOnlySomewhatAhead) {
  backups_guest_busy = 350us;
  EXPECT_EQ(work(10s, 100, 200us), 10s);
}

TEST_F(GuestIsOverloaded, ButIsSoonLeftIfCrowdingHasCostItItsPace) {
  EXPECT_LT(work(10s, 20, 200us), 500ms);
}

TEST_F(GuestIsOverloaded, AndIsAtWorkOnlyWhileItRunsAndAnswers) {
  backups_guest_busy = 1ms;
  for (auto [answers, runs] : {std::pair{0, 1000us}, {5, 1000us}, {100, 50us}}) {
    work(2s, 80);
    EXPECT_EQ(controller.guest_off_work_for(), 0s);
    work(300ms, answers, runs);
    EXPECT_GT(controller.guest_off_work_for(), 200ms);
  }
}

// It runs for a twentieth of each 50 ms, which is enough for what has come meanwhile.
TEST_F(ControllerTest, AlsoUnderALightLoad) {
  guest_busy = 950us;
  backups_guest_busy = 50us;
  run(4s, [&] { readings.guest_lag = readings.now.time_since_epoch() % 50ms * 19 / 20; });
  support::known_bug(147, [&] { EXPECT_TRUE(controller.primary_must_step_down()); });
}

TEST_F(ControllerTest, LoadThatIsTooMuchForBothChangesNothing) {
  backups_guest_busy = 700us;
  EXPECT_EQ(run(10s, falling_behind(500us)), 10s);
  EXPECT_EQ(controller.cause(), Cause::kLoad);
  EXPECT_FALSE(controller.congested());
}

// The backup falls behind by a twentieth, and catches up while input is pushed back.
TEST_F(ControllerTest, NorDoesItCostABackupThatIsSlowerByAHair) {
  const auto surge = falling_behind(500us);
  backups_guest_busy = 1ms;
  run(5s, [&] {
    surge();
    readings.backup_lag += controller.pushes_back() ? -1ms : 50us;
  });
  EXPECT_EQ(controller.backup_must_go(), std::nullopt);
}

TEST_F(ControllerTest, NorIfTrackingWritesIsMostOfIt) {
  backups_guest_busy = 1ms;
  faults = 150;
  EXPECT_EQ(run(10s, falling_behind(100us)), 10s);
  EXPECT_EQ(controller.cause(), Cause::kTracking);
}

TEST_F(ControllerTest, NorWhileTheGuestIsCatchingUp) {
  backups_guest_busy = 1ms;
  faults = 150;
  readings.input_wait = 400ms;
  EXPECT_EQ(run(3s, falling_behind(-100us)), 3s);
}

TEST_F(ControllerTest, BackupThatHangsInASurgeHoldsOutputForNoLonger) {
  backups_guest_busy = 1ms;
  run(2s, falling_behind(500us));
  EXPECT_NEAR(run(2s, [&] { readings.backup_lag += 1ms; }) / 1ms, 600, 5);
  EXPECT_EQ(controller.backup_must_go(), Cause::kBackup);
}

// The backup stays behind, and input is pushed back for two fifths of the time.
struct BackupSetsThePace : ControllerTest {
  Duration run_behind(Duration time, Duration backups_share) {
    guest_busy = 600us;
    backups_guest_busy = backups_share;
    readings.backup_lag = 160ms;
    return run(time, [this] { readings.input_wait += 300us; });
  }
};

// Its guest is little slower than its twin, but also stops for installs.
TEST_F(BackupSetsThePace, AndStaysIfItIsTheLoadThatHasGrown) {
  EXPECT_EQ(run_behind(20s, 750us), 20s);
}

TEST_F(BackupSetsThePace, ButNotIfItsGuestIsMuchSlowerThanItsTwin) {
  EXPECT_LT(run_behind(20s, 1ms), 1500ms);
  EXPECT_EQ(controller.backup_must_go(), Cause::kBackup);
}

TEST_F(BackupSetsThePace, UnlessItAlwaysWas) {
  backups_guest_busy = 555us;
  run(20s);
  EXPECT_EQ(run_behind(20s, 1ms), 20s);
}

TEST_F(BackupSetsThePace, HoweverMuchSlowerItAlwaysWas) {
  guest_busy = 100us;
  backups_guest_busy = 400us;
  run(60s);
  guest_busy = 250us;
  backups_guest_busy = 1ms;
  readings.backup_lag = 160ms;
  run(20s, [this] { readings.input_wait += 300us; });
  EXPECT_EQ(controller.backup_must_go(), std::nullopt);
}

TEST_F(BackupSetsThePace, ButNotIfItHasSlowedUnderTheUsualLoad) {
  guest_busy = backups_guest_busy = 700us;
  run(20s);
  EXPECT_LT(run_behind(20s, 1ms), 1300ms);
  EXPECT_EQ(controller.backup_must_go(), Cause::kBackup);
}

TEST_F(BackupSetsThePace, EvenIfItHasSlowedOnlyALittle) {
  guest_busy = backups_guest_busy = 700us;
  run(20s);
  EXPECT_LT(run_behind(20s, 750us), 1300ms);
  EXPECT_EQ(controller.backup_must_go(), Cause::kBackup);
}

// Two guests that work off their input, of which the primary's takes only what it is let.
struct SlowerBackup : ControllerTest {
  SlowerBackup() { pair_with("c"); }

  void pair_with(const std::string& machine) {
    controller.on_backup_gone();
    finished.clear();
    controller.on_paired(machine);
  }
  // `load` is a share of what the primary's guest can do.
  Duration serve(Duration time, double load, double slowness) {
    return run(time, [=, this] {
      guest_busy = duration_cast<Duration>(1ms * (controller.pushes_back() ? 0 : load));
      if (guest_busy > 0s)
        finished.emplace_back(readings.now, duration_cast<Duration>(guest_busy * slowness));
      for (backups_guest_busy = {}; backups_guest_busy < 1ms && !finished.empty();) {
        Duration& left = finished.front().second;
        const Duration step = std::min<Duration>(left, 1ms - backups_guest_busy);
        backups_guest_busy += step;
        if ((left -= step) == 0s) finished.pop_front();
      }
      readings.backup_lag = 2ms + (finished.empty() ? 0s : readings.now - finished.front().first);
      longest_lag = std::max(longest_lag, readings.backup_lag);
    });
  }

  std::deque<std::pair<Time, Duration>>
      finished;  // by the primary's, and what is left for its twin
  Duration longest_lag{};
};

TEST_F(SlowerBackup, IsGivenSoLittleInputThatItsLagStaysShort) {
  for (double slowness : {1.1, 1.3, 2.0, 4.0, 10.0, 30.0}) {
    pair_with(std::to_string(slowness));
    serve(3s, 0.75 / slowness, slowness);
    EXPECT_EQ(serve(60s, 1, slowness), 60s) << slowness;
    EXPECT_LT(longest_lag, settings.guest_timeout) << slowness;
  }
}

TEST_F(SlowerBackup, StaysIfTheLoadCreepsPastWhatItCanDo) {
  for (int thousandths = 200; thousandths < 300; ++thousandths)
    ASSERT_EQ(serve(2s, thousandths / 1000.0, 4), 2s) << thousandths;
}

TEST_F(SlowerBackup, StaysIfItJoinedDuringTheSurge) { EXPECT_EQ(serve(60s, 1, 1.7), 60s); }

TEST_F(SlowerBackup, UnlessItCrawls) { EXPECT_LT(serve(60s, 1, 20), 1s); }

TEST_F(SlowerBackup, GoesIfItBecomesSlowerStillInASurge) {
  serve(3s, 0.1, 4);
  ASSERT_EQ(serve(10s, 1, 4), 10s);
  EXPECT_LT(serve(10s, 1, 20), 1500ms);
}

TEST_F(SlowerBackup, GoesIfItBeganToCrawlUnderALightLoad) {
  serve(20s, 0.05, 1);
  ASSERT_EQ(serve(60s, 0.05, 10), 60s);
  EXPECT_LT(serve(10s, 1, 10), 1500ms);
}

TEST_F(SlowerBackup, IsNoSounderForHavingJoinedAgain) {
  serve(20s, 0.3, 1);
  readings.input_wait = 500ms;
  for (int joins = 0; joins < 2; ++joins) {
    EXPECT_LT(serve(10s, 1, 1.8), 4s);
    pair_with("c");
  }
}

// The load is eight ninths of what the primary's guest can do.
TEST_F(ControllerTest, BackupThatIsAFifthSlowerGoesIfThePrimaryAloneWouldKeepUp) {
  guest_busy = 800us;
  backups_guest_busy = 1ms;
  readings.backup_lag = 160ms;
  run(20s, [&] { readings.input_wait += 100us; });
  support::known_bug(139, [&] { EXPECT_EQ(controller.backup_must_go(), Cause::kBackup); });
}

TEST_F(ControllerTest, BackupsThatAreTooSlowAreAdmittedLessAndLessOften) {
  auto wait_after_a_backup = [&](Duration lasted, Duration lag) {
    controller.on_paired("b");
    run(lasted);
    readings.backup_lag = lag;
    run(10ms);
    controller.on_backup_gone();
    readings.backup_lag = {};
    const Time gone_at = readings.now;
    while (!controller.admits_backup()) run(1ms);
    return std::chrono::floor<std::chrono::seconds>(readings.now - gone_at);
  };
  for (Duration wait : {1s, 2s, 4s, 4s}) EXPECT_EQ(wait_after_a_backup(100ms, 1s), wait);
  EXPECT_EQ(wait_after_a_backup(5s, 1s), 0s);
  EXPECT_EQ(wait_after_a_backup(100ms, 0s), 0s);  // it died
}

TEST_F(ControllerTest, FullNetworkIsGivenAJoinOnlyNowAndThen) {
  readings.gateway_queueing = 60ms;
  run(100ms);
  controller.on_backup_gone();
  run(3900ms);
  EXPECT_FALSE(controller.admits_backup());
  run(200ms);
  EXPECT_TRUE(controller.admits_backup());
}

TEST_F(ControllerTest, AndNoneThatCouldOnlyFail) {
  readings.gateway_queueing = 300ms;
  run(10s);
  EXPECT_FALSE(controller.admits_backup());
}

TEST(Pacer, FollowsWhatTheGuestMakes) {
  Pacer pacer;
  Time now(1h);
  uint64_t segments = 0;
  auto pace_after = [&](Duration time, uint64_t each_ms) {
    double pace = 0;
    for (Time end = now + time; now < end;)
      pace = pacer.frames_per_second(now += 1ms, segments += each_ms).value_or(pace);
    return pace;
  };
  EXPECT_NEAR(pace_after(10s, 300), 450'000, 1000);
  EXPECT_EQ(pace_after(10s, 60), tuning::kLeastFramesPerSecond);
  // A stall, and then the guest catches up at four times the load.
  pace_after(450ms, 0);
  EXPECT_NEAR(pace_after(150ms, 240), tuning::kLeastFramesPerSecond, 5000);
}

TEST(Pacer, SlowsAsTheNetworksQueueGrowsButNeverStops) {
  Pacer pacer;
  Time now(1h);
  uint64_t segments = 0;
  auto pace_at = [&](Duration queueing) {
    pacer.set_queueing(queueing);
    double pace = 0;
    for (Time end = now + 10s; now < end;)
      pace = pacer.frames_per_second(now += 1ms, segments += 60).value_or(pace);
    return pace;
  };
  EXPECT_EQ(pace_at(10ms), tuning::kLeastFramesPerSecond);
  EXPECT_NEAR(pace_at(20ms), 60'000, 100);
  EXPECT_NEAR(pace_at(60ms), 20'000, 100);
  EXPECT_NEAR(pace_at(10s), 7'500, 100);
}

TEST(Pacer, DoesNotFloodANetworkThatWasFullAMomentAgo) {
  Pacer pacer;
  Time now(1h);
  uint64_t segments = 0;
  auto pace_after = [&](Duration time, Duration queueing) {
    pacer.set_queueing(queueing);
    double pace = 0;
    for (Time end = now + time; now < end;)
      pace = pacer.frames_per_second(now += 1ms, segments += 68).value_or(pace);
    return pace;
  };
  ASSERT_NEAR(pace_after(10s, 0ms), 102'000, 100);
  pace_after(100ms, 40ms);
  EXPECT_NEAR(pace_after(1s, 0ms), 68'000, 100);
  EXPECT_NEAR(pace_after(2s, 0ms), 102'000, 100);
}

class BacklogTest : public support::PairFixture {
 protected:
  // Each millisecond A reads five segments twice over, all 300 ms late, and takes so many faults.
  void run_with_backlog(Duration time, uint64_t faults, const std::string& payload = "x") {
    for (Time end = pair.now() + time; pair.now() < end; pair.run(1ms)) {
      for (int count = 0; count < 5; ++count) {
        wire::Segment segment = support::segment_from({support::kClientAddress, 9, 9});
        segment.sequence = wire::Sequence{sequence_ += payload.size()};
        segment.flags = wire::kAck;
        segment.payload = support::as_bytes(payload);
        Buffer frame = support::client_frame(wire::kEtherTypeIpv4, support::packet_of(segment));
        for (int copy = 0; copy < 2; ++copy) a().node().on_frame(frame, true, 300ms);
      }
      a().faults += faults;
    }
  }

 private:
  uint32_t sequence_ = 0;
};

TEST_F(BacklogTest, RepeatsDoNotPassForAFlood) {
  run_with_backlog(1s, 4);
  EXPECT_TRUE(a().status().is_protected);
  EXPECT_THAT(a().status().note, ::testing::HasSubstr("the load is too much"));
  run_with_backlog(600ms, 7);
  EXPECT_TRUE(pair.arbiter.record().backup);
}

TEST_F(BacklogTest, AFloodOfLargePacketsCostsNoBackupThoughEachDirtiesTwoPages) {
  run_with_backlog(1s, 10, std::string(1400, 'x'));
  EXPECT_EQ(pair.arbiter.record().epoch, 1U);
}

TEST_F(BacklogTest, ItIsForgottenOncePacketsStop) {
  run_with_backlog(5ms, 0);
  for (int step = 0; step < 1000; ++step, pair.run(1ms)) a().faults += 7;
  EXPECT_EQ(pair.arbiter.record().epoch, 1U);
}

TEST_F(BacklogTest, JoinWaitsForItToPassButNotForEver) {
  pair.kill('B');
  run_with_backlog(300ms, 0);
  pair.restart('B');
  run_with_backlog(3s, 0);
  EXPECT_FALSE(pair.arbiter.record().backup);
  run_with_backlog(2s, 0);
  EXPECT_TRUE(a().status().is_protected);
}

}  // namespace
}  // namespace abreast::replica
