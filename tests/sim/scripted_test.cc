// Runs that once failed, as scripts. To add one, see docs/simulator.md.
#include <gmock/gmock.h>

#include <filesystem>

#include "sim/run.h"
#include "support/known_bug.h"

namespace abreast::sim {
namespace {

// After a change to the protocol, a script's own seed makes other noise than it did.
constexpr uint64_t kSeedsPerScript = 10;

constexpr const char* kStateIsThrownAway = "P6: . threw away the only state there was";
constexpr const char* kWindowIsTakenBack = "P1: port [0-9]+ had an offer of window taken back";
constexpr const char* kClientStalls = "P3: a client stalled for 2 s";
constexpr const char* kOutputIsHeld = "held: output has waited for 1 s";
// Each of these waits is for protection.
constexpr const char* kStaysUnprotected =
    "recovery: it was never so that the "
    "(faults were over|pair was protected again|tables had drained)";

// The first failure of that folder's scripts. Any fails the test, unless all of it matches the
// pattern `known`.
std::string failure_of(const std::string& folder, const std::string& known) {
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
      EXPECT_THAT(*failure, testing::MatchesRegex(known))
          << "abreast-sim --trace --script " << file.path() << " --seed " << seed;
      if (first.empty()) first = *failure;
    }
  }
  EXPECT_GT(scripts, 0);
  return first;
}

void expect_to_pass(const std::string& folder) { failure_of(folder, "nothing"); }

TEST(Scripted, DeepQueueDrainsOnceTheLoadFitsAgain) { expect_to_pass("deep_queue"); }

constexpr const char* kDetourIsBlamed = "blame: \"the backup could not reach the clients.*";

TEST(Scripted, APrimaryMakesWayThoughItsFullQueueDropsTheRequestsThatTimeIt) {
  failure_of("primarys_own_queue", kDetourIsBlamed);  // the new pair may meet the next test's bug
}

TEST(Scripted, AFullNetworkCostsNoBackupThoughTheLinkHasItsOwn) {
  const std::string failure = failure_of("full_network_beside_idle_link", kDetourIsBlamed);
  support::known_bug(481, [&] { EXPECT_EQ(failure, ""); });
}

TEST(Scripted, APrimaryThatIsSixTimesSlowerGoesInTime) {
  const std::string failure =
      failure_of("crawler_goes_late", "sick: a primary whose guest crawls has not gone");
  support::known_bug(830, [&] { EXPECT_EQ(failure, ""); });
}

TEST(Scripted, ACulpritIsResetThoughItHasReceivedMoreSinceItsRequest) {
  expect_to_pass("culprit_has_received_more");
}

TEST(Scripted, ClientsFinishSoonAfterARunOfCrashes) {
  expect_to_pass("client_backs_off_through_crashes");
}

TEST(Scripted, ATrialEndsThoughSwitchoversAreAskedFor) { expect_to_pass("switchover_in_trial"); }

TEST(Scripted, ATrialIsHandedOnWhicheverLaneEndsFirst) {
  expect_to_pass("lane_ends_before_last_words");
}

TEST(Scripted, OutputIsNotHeldForASecondBehindAVeryThinLink) { expect_to_pass("thin_link"); }

TEST(Scripted, ATakeoverAsTheQueuesDrainLosesOnlyTheTimeThatItsLastStampWaited) {
  expect_to_pass("takeover_as_queues_drain");
}

TEST(Scripted, AJoinerWithABadCardStallsNobody) { expect_to_pass("joiner_with_bad_card"); }

TEST(Scripted, ASpareThatLosesThePlaceToARestartedMachineStillCounts) {
  expect_to_pass("spare_beaten");
}

TEST(Scripted, ARecoveryTakesNoReadForTheAnswerToItsClaim) { expect_to_pass("claim_misread"); }

TEST(Scripted, AWitnessThatReadsAnOldRecordKeepsNoOtherDiskFromServing) {
  expect_to_pass("witness_at_an_old_copy");
}

TEST(Scripted, ForgedBytesThatWaitInABacklogNeverReachTheServer) {
  expect_to_pass("forged_bytes_merged");
}

TEST(Scripted, ATwinThatHangsOnItsWayToARestIsBlamed) {
  expect_to_pass("twin_hangs_before_its_rest");
}

TEST(Scripted, APartnerThatHasJustTestifiedIsNotTakenForSilent) {
  expect_to_pass("partner_heard_between_looks");
}

TEST(Scripted, AStandbyThatIsAskedToStopOutlivesAPrimaryThatDiedAsItPutItOut) {
  expect_to_pass("stopped_beside_dead_primary");
}

TEST(Scripted, AndOneThatDiesJustBeforeItWouldEnd) {
  const std::string failure = failure_of("primary_dies_as_standby_stops", kStateIsThrownAway);
  support::known_bug(410, [&] { EXPECT_EQ(failure, ""); });
}

TEST(Scripted, NorDoesAStandbyGiveUpAStuckGuestThatHasTheLastState) {
  expect_to_pass("stuck_standby_beside_dead_primary");
}

TEST(Scripted, AndOneWhoseGuestHasParkedAsksForNoRestart) { expect_to_pass("standby_parked_late"); }

TEST(Scripted, AStandbyThatIsAskedToStopStaysUntilAColdSpareHasJoined) {
  expect_to_pass("stop_beside_cold_spare");
}

TEST(Scripted, APrimaryThatIsLeftOutOnTrialGetsItsTurn) {
  expect_to_pass("faulty_winner_of_a_try");
}

TEST(Scripted, SoDoesOneThatWasCalledSickIfTheSpareCannotReachTheWinner) {
  expect_to_pass("sound_standby_called_sick");
}

TEST(Scripted, AndIfTheWinnerWelcomesTheSpareButCannotSendItsImage) {
  expect_to_pass("winner_cannot_send_image");
}

TEST(Scripted, APrimaryAsksAJoinerWhoseEnrolmentIsInDoubt) { expect_to_pass("unsure_enrolment"); }

TEST(Scripted, APrimaryPairsWithItsStandbyIfTheSpareDies) {
  expect_to_pass("spare_dies_in_pairing");
}

TEST(Scripted, AndIfTheSpareCrawlsInItsJoin) { expect_to_pass("crawling_spare_keeps_standby_out"); }

TEST(Scripted, TwoSoundMachinesPairThoughAFaultySpareHasSummonedOne) {
  expect_to_pass("faulty_spare_summons");
}

TEST(Scripted, TheOtherDiskServesAfterAFailedReplayThoughAMemberIsSilent) {
  expect_to_pass("replay_beside_silent_member");
}

TEST(Scripted, ASwitchoverJustAfterTheDisksHaveChangedKeepsThePair) {
  expect_to_pass("disks_change_in_switchover");
}

TEST(Scripted, AFounderThatNeverHeardOfItsClaimMayStartAgain) {
  expect_to_pass("founding_forgotten");
}

TEST(Scripted, NoAnswerOfADeploysTrialLeavesAfterARevival) {
  expect_to_pass("revival_after_trial");
}

TEST(Scripted, ALoneDeployOnAFailingDiskEnds) { expect_to_pass("deploy_on_failing_disk"); }

TEST(Scripted, APrimaryGoesOnAfterItsJoinerHasLostItsDisk) { expect_to_pass("joiners_disk_wiped"); }

TEST(Scripted, APairOutlastsTheLossOfItsRecordWhileADiskIsStruck) {
  expect_to_pass("record_lost_as_disk_is_struck");
}

TEST(Scripted, AndWhileOnlyOneDiskCounts) {
  const std::string failure = failure_of("record_lost_while_one_disk_counts", kOutputIsHeld);
  support::known_bug(378, [&] { EXPECT_EQ(failure, ""); });
}

TEST(Scripted, ARestorationIsNotRepeatedAtAnotherArbiter) {
  const std::string failure =
      failure_of("restoration_repeated_at_a_copy",
                 "P5: . won epoch [0-9]+ without being in the pair of epoch [0-9]+");
  support::known_bug(83, [&] { EXPECT_EQ(failure, ""); });
}

TEST(Scripted, AnOldPrimaryRejoinsAfterARollbackInItsSwitchover) {
  expect_to_pass("rollback_in_switchover");
}

TEST(Scripted, AJoinerThatMissedARestorationKnowsItsOwnPair) {
  expect_to_pass("joiner_misses_restoration");
}

TEST(Scripted, ABackupKeepsItsGuestUntilThePartnersDiskHasBeenLoaded) {
  expect_to_pass("yields_to_disk");
}

TEST(Scripted, ATakeoverPairsWithASpareThatBecameWarmAfterThePrimaryDied) {
  expect_to_pass("spare_warms_after_death");
}

TEST(Scripted, ARecoveryHeedsTheOneMemberThatRemembers) {
  expect_to_pass("recovery_asks_no_member");
}

TEST(Scripted, AStandbyThatDistrustsTheRecordKeepsItsState) {
  expect_to_pass("standby_after_a_wipe");
}

TEST(Scripted, AStandbyThatDistrustsTheRecordRejoinsWithoutARestart) {
  expect_to_pass("distrustful_standby");
}

TEST(Scripted, TheEndOfAnOverloadPassesForNoStuckGuest) {
  expect_to_pass("slow_batch_after_tracking");
}

TEST(Scripted, NoDiskServesWhileTheSpareKnowsOfALaterRecord) {
  expect_to_pass("spare_unheard_in_recovery");
}

TEST(Scripted, TheServiceOutlastsThreeLongBlackouts) { expect_to_pass("three_blackouts"); }

TEST(Scripted, APrimarysBrokenPathRaisesNoAlarmAboutItsBackup) { expect_to_pass("false_alarm"); }

TEST(Scripted, RandomLossesAreBlamedOnNoMachine) {
  const std::string change = failure_of("needless_try", "calm: the pair came apart for no reason");
  const std::string alarm =
      failure_of("only_client_is_lossy", "alarm: a backup that clients could hear .*");
  support::known_bug(482, [&] { EXPECT_EQ(change + alarm, ""); });
}

TEST(Scripted, NoCheckFailsWhereNoPromiseIsBroken) {
  expect_to_pass("stale_park_in_deploy");
  expect_to_pass("founded_twice");
}

TEST(Scripted, NoCutAfterADeployHasAStampFromBeforeIt) {
  expect_to_pass("stamp_from_before_deploy");
}

TEST(Scripted, ASoleDiskThatWasPutBackDoesNotServeThoughAWriteToEtcdWasDelayed) {
  expect_to_pass("copy_reaches_last_touch");
}

TEST(Scripted, ALateAnswerWithALaterRecordExposesARollback) { expect_to_pass("late_answer"); }

TEST(Scripted, AFarNeighbourIsNoFullNetworkAfterATakeover) { expect_to_pass("far_neighbour"); }

TEST(Scripted, AResyncBesideABusyDiskLeavesBothLogsLevel) { expect_to_pass("resync_beside_disk"); }

TEST(Scripted, AHealedBackupIsTriedBeforeTheRunEnds) {
  const std::string failure = failure_of("healed_backup", kStaysUnprotected);
  support::known_bug(149, [&] { EXPECT_EQ(failure, ""); });
}

TEST(Scripted, APathThatOnlyTheBackupHasLostIsFoundInTime) {
  expect_to_pass("backups_broken_path");
}

TEST(Scripted, AMuteBackupIsFoundInTimeThoughTheNetworkSeemsFull) {
  const std::string failure = failure_of("mute_backup", kClientStalls);
  support::known_bug(67, [&] { EXPECT_EQ(failure, ""); });
}

TEST(Scripted, LoadThatIsTooMuchForBothGuestsKeepsTheSlowerBackup) {
  expect_to_pass("load_on_both_guests");
}

TEST(Scripted, ALongMildSurgeKeepsTheSlowerBackupToo) { expect_to_pass("long_mild_surge"); }

TEST(Scripted, AStaleReplicaHeedsWhatItsSpareHasSeen) { expect_to_pass("spare_knew_better"); }

TEST(Scripted, AResetThatAPowerCutHeldUpLeavesAfterwards) {
  expect_to_pass("reset_lost_in_blackout");
}

TEST(Scripted, OutputIsNotHeldForASecondByDisksBehindAFullNetwork) {
  expect_to_pass("disks_behind_full_network");
}

TEST(Scripted, NorBehindAThinLinkOrADeadLane) { expect_to_pass("held_for_disks"); }

TEST(Scripted, NorByABackupThatDiesSoonAfterOtherTrouble) {
  const std::string failure = failure_of("late_eviction", kOutputIsHeld);
  support::known_bug(416, [&] { EXPECT_EQ(failure, ""); });
}

TEST(Scripted, AThinLinkBetweenThreeMachinesStallsNobodyForTwoSeconds) {
  expect_to_pass("joiner_on_thin_link");
}

TEST(Scripted, NorDoesAClaimThatComesLate) {
  const std::string failure = failure_of("late_claim", kClientStalls);
  support::known_bug(178, [&] { EXPECT_EQ(failure, ""); });
}

TEST(Scripted, APrimaryThatCannotSendADeploysImageDoesNotGoAlone) {
  expect_to_pass("lane_cut_in_deploy");
}

TEST(Scripted, AJoinerUndoesNoSignalThatWasConfirmed) {
  expect_to_pass("signal_after_joiners_cut");
}

TEST(Scripted, AJoinerThatDiesBeforeItsHelloKeepsNoSpareOut) { expect_to_pass("silent_joiner"); }

TEST(Scripted, NorOneThatWithdrawsBeforeIt) { expect_to_pass("withdrawal_before_hello"); }

TEST(Scripted, NorDoesAFaultyMachineThatHasRestarted) {
  expect_to_pass("faulty_joiner_beats_spare");
}

TEST(Scripted, AGuestThatIsKilledTwiceCostsNoConnection) { expect_to_pass("guest_killed_twice"); }

TEST(Scripted, ABackupWhoseEnrolmentWasForgottenDoesNotAskToBeRestarted) {
  expect_to_pass("joiner_after_forgetting");
}

TEST(Scripted, AStandbyWhoseGuestWasStoppedKeepsIt) { expect_to_pass("stopped_standby"); }

TEST(Scripted, ANewBackupTakesNoOfferOfWindowBack) {
  const std::string failure = failure_of("window_taken_back", kWindowIsTakenBack);
  support::known_bug(217, [&] { EXPECT_EQ(failure, ""); });
}

TEST(Scripted, NorDoesTheSegmentAfterARepeatedSynAck) { expect_to_pass("window_rounded_back"); }

TEST(Scripted, ABackupMayStopThoughTheLastPingsWereLost) { expect_to_pass("stop_after_pings_end"); }

TEST(Scripted, ABackupThatStaysForItsSpareLeavesWhileThatStillCounts) {
  expect_to_pass("stop_in_switchover");
}

TEST(Scripted, AFullNetworkIsTakenForNothingElse) {
  const std::string reason =
      failure_of("full_network_misnamed", "blame: \".*\" is not what happened");
  const std::string status =
      failure_of("full_network_unsaid", "congested: not said of a full network");
  support::known_bug(412, [&] { EXPECT_EQ(reason + status, ""); });
}

TEST(Scripted, OneClientThatLosesPacketsCostsNoBackup) { expect_to_pass("lossy_client"); }

TEST(Scripted, NorIfThatBackupPausesOnItsDetour) {
  const std::string failure =
      failure_of("pause_on_a_detour", "sick: a backup was dropped for a short pause.*");
  support::known_bug(475, [&] { EXPECT_EQ(failure, ""); });
}

TEST(Scripted, ARepeatedResetAcknowledgesOnlyWhatTheStateHas) { expect_to_pass("stored_reset"); }

TEST(Scripted, APowerCutInAnOutageOfTheArbiterNeedsNoOperator) {
  expect_to_pass("blackout_without_arbiter");
}

TEST(Scripted, ARecoveryWhoseClaimIsForgottenKeepsItsGuest) { expect_to_pass("claim_forgotten"); }

TEST(Scripted, APrimaryWhoseCardFailsKeepsItsBackupInTheFastProfileToo) {
  expect_to_pass("failed_card");
}

}  // namespace
}  // namespace abreast::sim
