// Runs that once failed, as scripts. To add one, see docs/simulator.md.
#include <gtest/gtest.h>

#include <filesystem>

#include "sim/run.h"
#include "support/known_bug.h"

namespace abreast::sim {
namespace {

// After a change to the protocol, a script's own seed makes other noise than it did.
constexpr uint64_t kSeedsPerScript = 10;

// The first failure of that folder's scripts. Only `known_check` may fail without failing the test.
std::string failure_of(const std::string& folder, const std::string& known_check) {
  std::string first;
  size_t scripts = 0;
  for (const auto& file : std::filesystem::directory_iterator(SCRIPTS "/" + folder)) {
    const Script script = Script::load(file.path());
    ++scripts;
    for (uint64_t index = 0; index < kSeedsPerScript; ++index) {
      const uint64_t seed = script.seed().value_or(1) + index;
      Coverage coverage;
      const std::optional<std::string> failure = run(seed, script, false, coverage).failure;
      if (!failure) continue;
      EXPECT_TRUE(!known_check.empty() && failure->starts_with(known_check))
          << *failure << "\nabreast-sim --trace --script " << file.path() << " --seed " << seed;
      if (first.empty()) first = *failure;
    }
  }
  EXPECT_GT(scripts, 0);
  return first;
}

void expect_to_pass(const std::string& folder) { failure_of(folder, ""); }

TEST(Scripted, DeepQueueDrainsOnceTheLoadFitsAgain) { expect_to_pass("deep_queue"); }

TEST(Scripted, OutputIsNotHeldForASecondBehindAVeryThinLink) { expect_to_pass("thin_link"); }

TEST(Scripted, AJoinerWithABadCardStallsNobody) { expect_to_pass("joiner_with_bad_card"); }

TEST(Scripted, ASpareThatLosesThePlaceToARestartedMachineStillCounts) {
  expect_to_pass("spare_beaten");
}

TEST(Scripted, ARecoveryTakesNoReadForTheAnswerToItsClaim) { expect_to_pass("claim_misread"); }

TEST(Scripted, AStandbyThatIsAskedToStopOutlivesAPrimaryThatDiedAsItPutItOut) {
  expect_to_pass("stopped_beside_dead_primary");
}

TEST(Scripted, APrimaryThatIsLeftOutOnTrialGetsItsTurn) {
  expect_to_pass("faulty_winner_of_a_try");
}

TEST(Scripted, APrimaryAsksAJoinerWhoseEnrolmentIsInDoubt) { expect_to_pass("unsure_enrolment"); }

TEST(Scripted, APrimaryPairsWithItsStandbyIfTheSpareDies) {
  const std::string failure = failure_of("spare_dies_in_pairing", "rule 20");
  support::known_bug(222, [&] { EXPECT_EQ(failure, ""); });
}

TEST(Scripted, AStandbyThatDistrustsTheRecordKeepsItsState) {
  expect_to_pass("standby_after_a_wipe");
}

TEST(Scripted, AStandbyThatDistrustsTheRecordRejoinsWithoutARestart) {
  const std::string failure = failure_of("distrustful_standby", "recovery");
  support::known_bug(250, [&] { EXPECT_EQ(failure, ""); });
}

TEST(Scripted, TheEndOfAnOverloadPassesForNoStuckGuest) {
  const std::string failure = failure_of("slow_batch_after_tracking", "blame");
  support::known_bug(251, [&] { EXPECT_EQ(failure, ""); });
}

TEST(Scripted, NoDiskServesWhileTheSpareKnowsOfALaterRecord) {
  expect_to_pass("spare_unheard_in_recovery");
}

TEST(Scripted, TheServiceOutlastsThreeLongBlackouts) { expect_to_pass("three_blackouts"); }

TEST(Scripted, APrimarysBrokenPathRaisesNoAlarmAboutItsBackup) { expect_to_pass("false_alarm"); }

TEST(Scripted, ALateAnswerWithALaterRecordExposesARollback) { expect_to_pass("late_answer"); }

TEST(Scripted, AFarNeighbourIsNoFullNetworkAfterATakeover) { expect_to_pass("far_neighbour"); }

TEST(Scripted, AResyncBesideABusyDiskLeavesBothLogsLevel) { expect_to_pass("resync_beside_disk"); }

TEST(Scripted, AHealedBackupIsTriedBeforeTheRunEnds) {
  const std::string failure = failure_of("healed_backup", "recovery");
  support::known_bug(149, [&] { EXPECT_EQ(failure, ""); });
}

TEST(Scripted, APathThatOnlyTheBackupHasLostIsFoundInTime) {
  expect_to_pass("backups_broken_path");
}

TEST(Scripted, AMuteBackupIsFoundInTimeThoughTheNetworkSeemsFull) {
  const std::string failure = failure_of("mute_backup", "P3");
  support::known_bug(67, [&] { EXPECT_EQ(failure, ""); });
}

TEST(Scripted, LoadThatIsTooMuchForBothGuestsKeepsTheSlowerBackup) {
  expect_to_pass("load_on_both_guests");
}

TEST(Scripted, ALongMildSurgeKeepsTheSlowerBackupToo) {
  const std::string failure = failure_of("long_mild_surge", "needless");
  support::known_bug(225, [&] { EXPECT_EQ(failure, ""); });
}

TEST(Scripted, AStaleReplicaHeedsWhatItsSpareHasSeen) { expect_to_pass("spare_knew_better"); }

TEST(Scripted, AResetThatAPowerCutHeldUpLeavesAfterwards) {
  EXPECT_EQ(failure_of("reset_lost_in_blackout", "reset"), "");
}

TEST(Scripted, OutputIsNotHeldForASecondByDisksBehindAFullNetwork) {
  const std::string failure = failure_of("held_for_disks", "held");
  support::known_bug(177, [&] { EXPECT_EQ(failure, ""); });
}

TEST(Scripted, AThinLinkBetweenThreeMachinesStallsNobodyForTwoSeconds) {
  const std::string failure = failure_of("joiner_on_thin_link", "P3");
  support::known_bug(178, [&] { EXPECT_EQ(failure, ""); });
}

TEST(Scripted, AJoinerThatDiesBeforeItsHelloKeepsNoSpareOut) {
  const std::string failure = failure_of("silent_joiner", "rule 20");
  EXPECT_EQ(failure, "");
}

TEST(Scripted, ABackupWhoseEnrolmentWasForgottenDoesNotAskToBeRestarted) {
  expect_to_pass("joiner_after_forgetting");
}

TEST(Scripted, AStandbyWhoseGuestWasStoppedKeepsIt) {
  const std::string failure = failure_of("stopped_standby", "P6");
  EXPECT_EQ(failure, "");
}

TEST(Scripted, ANewBackupTakesNoOfferOfWindowBack) {
  const std::string failure = failure_of("window_taken_back", "P1");
  support::known_bug(217, [&] { EXPECT_EQ(failure, ""); });
}

TEST(Scripted, OneClientThatLosesPacketsCostsNoBackup) { expect_to_pass("lossy_client"); }

TEST(Scripted, ARepeatedResetAcknowledgesOnlyWhatTheStateHas) { expect_to_pass("stored_reset"); }

TEST(Scripted, ARecoveryWhoseClaimIsForgottenKeepsItsGuest) {
  const std::string failure = failure_of("claim_forgotten", "P6");
  support::known_bug(221, [&] { EXPECT_EQ(failure, ""); });
}

TEST(Scripted, APrimaryWhoseCardFailsKeepsItsBackupInTheFastProfileToo) {
  const std::string failure = failure_of("failed_card", "P6");
  support::known_bug(9, [&] { EXPECT_EQ(failure, ""); });
}

}  // namespace
}  // namespace abreast::sim
