// An arbiter that has forgotten, or is not the pair's, must bring back no old state.
#include <gmock/gmock.h>

#include "support/known_bug.h"
#include "support/pair_fixture.h"

namespace abreast::replica {
namespace {

using support::ScriptedArbiter;
using support::ScriptedEnvironment;
using ::testing::HasSubstr;

Buffer strangers_announcement() {
  const wire::MacAddress stranger{2, 0, 0, 0, 9, 9};
  Buffer frame;
  wire::append_frame(frame, {wire::kBroadcastMac, stranger, wire::kEtherTypeArp});
  wire::append_arp(frame,
                   {false, stranger, support::kServiceAddress, {}, support::kServiceAddress});
  return frame;
}

class LostRecordTest : public support::PairFixture {
 protected:
  using PairFixture::PairFixture;

  // The other goes on without it. Gives the arbiter just as the frozen one last saw it.
  ScriptedArbiter leave_behind(ScriptedEnvironment& stale) {
    stale.frozen = true;
    ScriptedArbiter snapshot = pair.arbiter;
    EXPECT_TRUE(pair.run_until([&] { return !pair.arbiter.record().backup; }));
    pair.run(2s);
    return snapshot;
  }

  // Likewise, but A starts a new history on an empty arbiter.
  ScriptedArbiter start_afresh_without_backup() {
    b().frozen = true;
    ScriptedArbiter snapshot = std::exchange(pair.arbiter, {});
    pair.arbiter.write({.lineage = 5, .primary = {"A"}});
    pair.restart('A');
    pair.run(2s);
    EXPECT_EQ(pair.arbiter.record().epoch, 1U);
    return snapshot;
  }

  void wipe_during_switchover() {
    ASSERT_FALSE(a().node().request_switchover());
    ASSERT_TRUE(pair.run_until([&] {
      return std::ranges::any_of(b().requests, [](const ArbiterRequest& request) {
        return request.next != request.expected;
      });
    }));
    pair.arbiter = {};
    pair.run(2s);
  }

  // A machine that was killed would otherwise come back with an empty disk.
  void boot_with(const std::string& kept_record, char name) {
    pair.restart(name);
    pair.machine(name).keep_record(kept_record);
    pair.restart(name);
  }

  bool is_restored_from(ScriptedEnvironment& machine) {
    return pair.run_until(
        [&] { return machine.node().restore_record(false) == Restoration::kNotNeeded; });
  }
};

TEST_F(LostRecordTest, PrimaryRestoresTheRecordThoughItsBackupHasRebooted) {
  const std::string kept = b().kept_record();
  pair.arbiter = {};
  boot_with(kept, 'B');
  pair.run(4s);
  const bool is_restored = is_restored_from(a());
  support::known_bug(1104, [&] { EXPECT_TRUE(is_restored); });
}

TEST_F(LostRecordTest, PrimaryRepairsNoArbiterThatItsBackupDoesNotShare) {
  const ScriptedArbiter snapshot = pair.arbiter;
  pair.run(1s);
  a().stray_arbiter = snapshot;
  pair.run(2s);
  a().control_held = b().control_held = true;
  pair.run(2s);
  EXPECT_FALSE(a().status().serving && b().status().serving);
}

TEST_F(LostRecordTest, BackupThatWakesAsksItsPrimaryBeforeItTakesOver) {
  pair.arbiter = leave_behind(b());
  a().arbiter_cut = true;  // so it can post no notice
  b().frozen = false;
  EXPECT_FALSE(serves_within('B', 5s));
  a().arbiter_cut = false;
  pair.run(1s);
  ASSERT_TRUE(is_restored_from(a()));
  EXPECT_EQ(ask("?"), "A");
}

TEST_F(LostRecordTest, HoweverBrieflyItHasSleptIfTheArbiterWasRestarted) {
  b().frozen = true;
  ScriptedArbiter snapshot = pair.arbiter;
  snapshot.term = "after a restart";
  ASSERT_TRUE(pair.run_until([&] { return !pair.arbiter.record().backup; }, 300ms));
  pair.run(20ms);
  pair.arbiter = snapshot;
  a().arbiter_cut = true;
  b().frozen = false;
  EXPECT_FALSE(serves_within('B', 5s));
}

TEST_F(LostRecordTest, NorDoesItServeIfItsSwapWasTheFirstToReachThatArbiter) {
  a().control_held = b().control_held = true;
  a().arbiter_cut = true;
  ASSERT_TRUE(pair.run_until([&] {
    return std::ranges::any_of(b().requests, [](const ArbiterRequest& request) {
      return request.next != request.expected;
    });
  }));
  b().frozen = true;
  ScriptedArbiter snapshot = pair.arbiter;
  snapshot.term = "after a restart";
  a().arbiter_cut = false;
  ASSERT_TRUE(pair.run_until([&] { return !pair.arbiter.record().backup; }, 700ms));
  pair.run(20ms);
  pair.arbiter = snapshot;
  a().arbiter_cut = true;
  a().control_held = b().control_held = b().frozen = false;
  EXPECT_FALSE(serves_within('B', 5s));
}

TEST_F(LostRecordTest, ElectionAloneCostsAPairNothingAndATakeoverLittle) {
  pair.arbiter.term = "the next";
  EXPECT_FALSE(pair.run_until([&] { return !a().status().is_protected; }, 2s));
  pair.arbiter.term = "and another";
  pair.kill('A');
  EXPECT_TRUE(serves_within('B', 700ms));
}

TEST_F(LostRecordTest, BackupThatCannotReachItsPrimaryFindsItsNotice) {
  pair.arbiter = leave_behind(b());
  pair.run(1s);
  a().frozen = true;
  b().frozen = false;
  EXPECT_FALSE(serves_within('B', 5s));
  EXPECT_THAT(b().status().note, HasSubstr("gone on at A"));
}

TEST_F(LostRecordTest, BackupThatWakesAsTheArbiterComesBackWaitsForItsPrimarysNotice) {
  pair.arbiter = leave_behind(b());
  pair.arbiter.term = "after a restart";
  a().control_held = a().arbiter_cut = true;
  b().frozen = false;
  EXPECT_FALSE(serves_within('B', 400ms));
  a().arbiter_cut = false;
  EXPECT_FALSE(serves_within('B', 5s));
}

TEST_F(LostRecordTest, BackupThatKeptTryingWhileTheArbiterWasRestoredWaitsForItsPrimarysNotice) {
  ScriptedArbiter snapshot = pair.arbiter;
  snapshot.term = "after a restart";
  a().control_held = b().control_held = b().arbiter_cut = true;
  pair.run(1200ms);
  ASSERT_FALSE(pair.arbiter.record().backup);
  pair.arbiter = snapshot;
  a().arbiter_cut = true;
  b().arbiter_cut = false;
  pair.run(400ms);
  EXPECT_EQ(pair.arbiter.version, snapshot.version);
  a().arbiter_cut = false;
  EXPECT_FALSE(serves_within('B', 5s));
}

TEST_F(LostRecordTest, BackupThatWakesHeedsAServiceThatWasCreatedOnAnEmptyArbiterWithoutIt) {
  const ScriptedArbiter snapshot = start_afresh_without_backup();
  pair.arbiter = snapshot;
  b().frozen = false;
  EXPECT_FALSE(serves_within('B', 5s));
  EXPECT_EQ(pair.arbiter.record(), snapshot.record());
}

TEST_F(LostRecordTest, BackupThatCannotReachSuchAServiceFindsItsNotice) {
  pair.arbiter = start_afresh_without_backup();
  pair.run(1s);
  pair.kill('A');
  b().frozen = false;
  EXPECT_FALSE(serves_within('B', 5s));
}

TEST_F(LostRecordTest, BackupThatWakesHeedsAMachineThatHasKeptOnlyALaterRecord) {
  pair.arbiter = leave_behind(b());
  pair.restart('A');
  pair.run(1s);
  b().frozen = false;
  EXPECT_FALSE(serves_within('B', 5s));
  EXPECT_TRUE(
      pair.run_until([&] { return b().node().restore_record(true) == Restoration::kUnderWay; }));
  EXPECT_TRUE(serves_within('B', 1s));
}

// The primary has a copy of the arbiter to itself, and is revived there.
class RevivalAtACopyTest : public LostRecordTest {
 protected:
  bool backup_serves_too(bool hears_primary) {
    a().stray_arbiter.emplace();
    a().control_held = b().control_held = b().arbiter_cut = true;
    pair.run(1s);
    EXPECT_TRUE(
        pair.run_until([&] { return a().node().restore_record(true) == Restoration::kUnderWay; }));
    const size_t earlier = a().frames_out.size();
    EXPECT_TRUE(serves_within('A', 1s));
    pair.run(100ms);
    if (hears_primary) b().frames_in.assign(a().frames_out.begin() + earlier, a().frames_out.end());
    b().arbiter_cut = false;
    return serves_within('B', 5s);
  }
};

TEST_F(RevivalAtACopyTest, BackupDoesNotTakeOverIfItHasHeardTheAddressAnnounced) {
  EXPECT_FALSE(backup_serves_too(true));
  EXPECT_THAT(b().status().note, HasSubstr("announced"));
  EXPECT_EQ(b().node().restore_record(false), Restoration::kNeedsConfirmation);
}

TEST_F(RevivalAtACopyTest, NorIfTheTwoShareNothing) {
  const bool serves = backup_serves_too(false);
  support::known_bug(83, [&] { EXPECT_FALSE(serves); });
}

TEST_F(RevivalAtACopyTest, OneThatHasTakenOverStopsOnceItHearsAndCanAsk) {
  backup_serves_too(false);
  a().control_held = b().control_held = false;
  b().frames_in.assign(a().frames_out.begin(), a().frames_out.end());
  pair.run(100ms);
  EXPECT_FALSE(serves_within('B', 2s));
  EXPECT_TRUE(a().status().serving);
}

// No heartbeat says so, since the link is down.
TEST_F(RevivalAtACopyTest, NorIfItsPrimaryHasJustToldItOfTheLoss) {
  a().stray_arbiter.emplace();
  b().arbiter_cut = true;
  a().hang_up();
  a().node().on_link_down("it hung up");
  pair.run(2s);
  ASSERT_TRUE(
      pair.run_until([&] { return a().node().restore_record(true) == Restoration::kUnderWay; }));
  a().control_held = true;
  b().arbiter_cut = false;
  EXPECT_TRUE(serves_within('A', 1s));
  EXPECT_FALSE(serves_within('B', 5s));
}

TEST_F(LostRecordTest, LonePrimaryThatHasHeardARevivalAnnouncedCannotProveItsStateAfterAWipe) {
  leave_behind(b());
  a().arbiter_cut = a().control_held = true;
  pair.arbiter = {};
  b().frozen = false;
  pair.run(2s);
  const size_t earlier = b().frames_out.size();
  ASSERT_TRUE(
      pair.run_until([&] { return b().node().restore_record(true) == Restoration::kUnderWay; }));
  ASSERT_TRUE(serves_within('B', 1s));
  pair.run(100ms);
  a().frames_in.assign(b().frames_out.begin() + earlier, b().frames_out.end());
  pair.kill('B');
  pair.arbiter = {};
  a().arbiter_cut = false;
  pair.run(2s);
  EXPECT_EQ(a().node().restore_record(false), Restoration::kNeedsConfirmation);
}

TEST_F(LostRecordTest, JoinersAcksProveNothingOfALonePrimarysState) {
  pair.restart('B');
  ASSERT_TRUE(pair.run_until([&] { return b().status().role == "joining"; }));
  a().arbiter_cut = true;
  pair.run(1200ms);
  ASSERT_EQ(b().status().role, "joining");
  a().frames_in.push_back(strangers_announcement());
  pair.run(100ms);
  pair.arbiter = {};
  a().arbiter_cut = false;
  pair.run(200ms);
  EXPECT_EQ(a().node().restore_record(false), Restoration::kNeedsConfirmation);
}

TEST_F(LostRecordTest, StrangersAnnouncementDoesNotSilenceALonePrimaryWhoseRecordIsSound) {
  leave_behind(b());
  a().arbiter_cut = true;
  pair.run(2s);
  a().frames_in.push_back(strangers_announcement());
  pair.run(100ms);
  a().arbiter_cut = false;
  EXPECT_TRUE(serves_within('A', 1s));
}

TEST_F(LostRecordTest, AnnouncementsUnderTheBackupsOwnLeaseDoNotHoldUpItsTakeover) {
  b().arbiter_cut = true;
  pair.run(2s);
  b().frames_in.assign(a().frames_out.begin(), a().frames_out.end());
  pair.kill('A');
  pair.run(3s);
  b().arbiter_cut = false;
  EXPECT_TRUE(serves_within('B', 2s));
}

TEST_F(LostRecordTest, SpareForgetsALaterRecordOnceItSeesAnEarlierOneInUse) {
  leave_behind(b());
  Record later = pair.arbiter.record();
  later.epoch += 5;
  b().keep_record(encode_record(later));
  pair.restart('B');
  b().node().join_only_in(0);
  pair.run(500ms);
  EXPECT_EQ(b().kept_record(), pair.arbiter.text);
}

TEST_F(LostRecordTest, ReplacedPrimaryHeedsTheOneMemberThatRemembers) {
  ScriptedArbiter outvoting = leave_behind(a());
  outvoting.last_member_recalls = pair.arbiter.text;
  b().frozen = true;
  pair.arbiter = outvoting;
  a().frozen = false;
  pair.run(1ms);
  EXPECT_FALSE(serves_within('A', 5s));
}

TEST_F(LostRecordTest, BareMajorityIsNotEnoughAfterAGap) {
  a().frozen = b().frozen = true;
  pair.run(2s);
  pair.arbiter.lacks_member = true;
  pair.arbiter.lives[1] = MemberLife{"later"};
  b().frozen = false;
  EXPECT_FALSE(serves_within('B', 5s));
  EXPECT_THAT(b().status().note, HasSubstr("out of touch"));
  EXPECT_EQ(b().node().restore_record(false), Restoration::kNeedsConfirmation);
  pair.arbiter.lacks_member = false;
  EXPECT_TRUE(serves_within('B', 1s));
}

TEST_F(LostRecordTest, OneMemberThatAnswersAtEveryAddressIsNotEnoughAfterAGap) {
  pair.kill('A');
  b().frozen = pair.arbiter.is_behind_one_address = true;
  pair.run(2s);
  b().frozen = false;
  EXPECT_FALSE(serves_within('B', 5s));
}

TEST_F(LostRecordTest, MembersAreCountedByTheirOwnListWhereThereAreMoreAddresses) {
  pair.arbiter.more_addresses = 3;
  pair.kill('A');
  b().frozen = true;
  pair.run(2s);
  b().frozen = false;
  EXPECT_TRUE(serves_within('B', 2s));
}

// The primary dies with one member, and a second member is silent for a while.
class SilentMemberTest : public LostRecordTest {
 protected:
  bool takes_over_if_it_is_back_as(const MemberLife& life, Duration silence = 2s) {
    pair.arbiter.lives.fill(MemberLife{"at first", 100});
    pair.run(3s);
    pair.kill('A');
    b().arbiter_cut = pair.arbiter.lacks_member = true;
    pair.run(silence);
    pair.arbiter.lives[1] = life;
    b().arbiter_cut = false;
    return serves_within('B', 2s);
  }
};

TEST_F(SilentMemberTest, BackupTakesOverIfThatOnlyStoodStill) {
  EXPECT_TRUE(takes_over_if_it_is_back_as({"at first", 101}));
}

TEST_F(SilentMemberTest, BackupWaitsIfThatWasRestarted) {
  EXPECT_FALSE(takes_over_if_it_is_back_as({"later", 101}));
}

TEST_F(SilentMemberTest, BackupWaitsIfThatWasReverted) {
  EXPECT_FALSE(takes_over_if_it_is_back_as({"at first", 99}));
}

TEST_F(SilentMemberTest, BackupWaitsIfThatHadTimeToHideARevert) {
  EXPECT_FALSE(takes_over_if_it_is_back_as({"at first", 101}, MemberLives::kLongestSilence));
}

// Any of them may be back from a snapshot.
class RestartedMembersTest : public LostRecordTest {
 protected:
  void lose_primary_in_a_gap(size_t restarted, Duration gap = 2s) {
    pair.run(3s);
    pair.kill('A');
    b().arbiter_cut = true;
    pair.run(gap);
    std::fill_n(pair.arbiter.lives.begin(), restarted, MemberLife{"later"});
    b().arbiter_cut = false;
  }
};

TEST_F(RestartedMembersTest, BackupServesNoOldStateThoughNothingIsLeftOfTheNewer) {
  pair.arbiter = leave_behind(b());
  pair.kill('A');
  pair.arbiter.lives.fill(MemberLife{"later"});
  b().frozen = false;
  EXPECT_FALSE(serves_within('B', 10s));
  EXPECT_THAT(b().status().note, HasSubstr("out of touch"));
}

TEST_F(RestartedMembersTest, NorIfTheyWereRestoredWithinAMoment) {
  pair.run(3s);
  b().frozen = true;
  ScriptedArbiter snapshot = pair.arbiter;
  snapshot.term = "after a restart";
  snapshot.lives.fill(MemberLife{"later"});
  ASSERT_TRUE(pair.run_until([&] { return !pair.arbiter.record().backup; }, 900ms));
  pair.run(20ms);
  pair.kill('A');
  pair.arbiter = snapshot;
  b().frozen = false;
  EXPECT_FALSE(serves_within('B', 10s));
  EXPECT_THAT(b().status().note, HasSubstr("out of touch"));
}

TEST_F(RestartedMembersTest, BackupWaitsUntilItsPartnersMachineIsBack) {
  const std::string kept = a().kept_record();
  lose_primary_in_a_gap(2);
  EXPECT_FALSE(serves_within('B', 10s));
  boot_with(kept, 'A');
  EXPECT_TRUE(serves_within('B', 2s));
}

TEST_F(RestartedMembersTest, AMachineThatWasWipedVouchesForNothingHoweverOftenItRestarts) {
  pair.arbiter = leave_behind(b());
  pair.kill('A');
  pair.arbiter.lives.fill(MemberLife{"later"});
  b().frozen = false;
  for (int boots = 0; boots < 2; ++boots) {
    pair.restart('A');
    EXPECT_FALSE(serves_within('B', 5s));
  }
}

TEST_F(RestartedMembersTest, OrUntilAnOperatorRevivesIt) {
  lose_primary_in_a_gap(3);
  pair.run(3s);
  EXPECT_EQ(b().node().restore_record(false), Restoration::kNeedsConfirmation);
  EXPECT_TRUE(
      pair.run_until([&] { return b().node().restore_record(true) == Restoration::kUnderWay; }));
  EXPECT_TRUE(serves_within('B', 1s));
}

TEST_F(RestartedMembersTest, BackupTakesOverIfMostStayedUpHoweverLongTheGap) {
  lose_primary_in_a_gap(1, MemberLives::kLongestSilence + 1s);
  EXPECT_TRUE(serves_within('B', 2s));
}

// Bug 1140. The restart falls between two writes, and the backup dies before the next.
TEST_F(RestartedMembersTest, PairThatSaysProtectedJustAfterAQuickRestartOutlivesItsBackup) {
  pair.run(3s);
  const int64_t writes = pair.arbiter.tallies["A"];
  ASSERT_TRUE(pair.run_until([&] { return pair.arbiter.tallies["A"] > writes; }));
  a().arbiter_cut = b().arbiter_cut = true;
  pair.run(400ms);
  pair.arbiter.term = "after a restart";
  pair.arbiter.lives.fill(MemberLife{"later"});
  a().arbiter_cut = b().arbiter_cut = false;
  ASSERT_TRUE(pair.run_until([&] { return a().status().is_protected; }));
  pair.kill('B');
  pair.run(1s);
  const bool serves = serves_within('A', 1s);
  support::known_bug(1140, [&] { EXPECT_TRUE(serves); });
}

// They write to the arbiter as seldom as a fleet's replicas do.
class SeldomWritersTest : public LostRecordTest {
 protected:
  SeldomWritersTest() : LostRecordTest({.touch_interval = 2s}) {}

  bool says_protected() { return a().status().is_protected || b().status().is_protected; }

  // Bug 1050. No write of the survivor's falls into the outage.
  void outlives_the_other_after_a_quick_restart(char survivor) {
    ScriptedEnvironment& machine = pair.machine(survivor);
    pair.run(3s);
    const int64_t writes = pair.arbiter.tallies[std::string(1, survivor)];
    ASSERT_TRUE(pair.run_until(
        [&] { return pair.arbiter.tallies[std::string(1, survivor)] > writes; }, 3s));
    machine.arbiter_cut = true;
    pair.run(400ms);
    EXPECT_FALSE(says_protected());
    pair.arbiter.term = "after a restart";
    pair.arbiter.lives.fill(MemberLife{"later"});
    machine.arbiter_cut = false;
    ASSERT_TRUE(pair.run_until([&] { return says_protected(); }, 500ms));
    pair.kill(survivor == 'A' ? 'B' : 'A');
    pair.run(1s);
    EXPECT_EQ(ask("again"), "again");
  }
};

TEST_F(SeldomWritersTest, PrimaryThatSaysProtectedAfterAQuickRestartOutlivesItsBackup) {
  outlives_the_other_after_a_quick_restart('A');
}

TEST_F(SeldomWritersTest, BackupThatSaysProtectedAfterAQuickRestartOutlivesItsPrimary) {
  outlives_the_other_after_a_quick_restart('B');
}

TEST_F(SeldomWritersTest, OneLostMemberCostsNeitherProtectionNorFurtherWrites) {
  pair.run(1s);
  pair.arbiter.lacks_member = true;
  const int64_t version = pair.arbiter.version;
  EXPECT_FALSE(pair.run_until([&] { return !a().status().is_protected; }, 10s));
  EXPECT_LE(pair.arbiter.version, version + 10);
}

// All that a replica can ask is one member.
class BalancerTest : public LostRecordTest {
 protected:
  BalancerTest() {
    pair.arbiter.has_one_address = true;
    pair.run(1s);
  }

  bool takes_over_after_an_election_of(Duration length) {
    pair.kill('A');
    pair.arbiter.only_complains = true;
    pair.run(length);
    pair.arbiter.only_complains = false;
    pair.arbiter.term = "the next";
    return serves_within('B', 1s);
  }
};

TEST_F(BalancerTest, BackupTakesOverAfterAShortElection) {
  EXPECT_TRUE(takes_over_after_an_election_of(600ms));
}

// It is told just what the replaced primary is, in the next test.
TEST_F(BalancerTest, BackupWaitsAfterALongElectionUntilItCanAskTheOtherMembersAndItsPartner) {
  const std::string kept = a().kept_record();
  EXPECT_FALSE(takes_over_after_an_election_of(6s));
  EXPECT_THAT(b().status().note, HasSubstr("out of touch"));
  pair.arbiter.has_one_address = false;
  EXPECT_FALSE(serves_within('B', 3s));  // they may have been restarted, for all that it knows
  boot_with(kept, 'A');
  EXPECT_TRUE(serves_within('B', 1s));
}

TEST_F(BalancerTest, ReplacedPrimaryIsNotBroughtBackByAForgetfulMember) {
  ScriptedArbiter outvoting = leave_behind(a());
  outvoting.last_member_recalls = pair.arbiter.text;
  b().frozen = true;
  pair.arbiter = outvoting;
  a().frozen = false;
  pair.run(1ms);
  EXPECT_FALSE(serves_within('A', 5s));
}

TEST_F(LostRecordTest, MembersThatNeverAnswerAreInspectedOneAtATimeAndNotAtAllByALonePrimary) {
  const auto inspections_by = [&](ScriptedEnvironment& machine) {
    std::vector<Time> times;
    for (const Time end = pair.now() + 30s; pair.now() < end; pair.run(1ms)) {
      times.resize(times.size() + std::erase_if(machine.requests,
                                                [](const ArbiterRequest& each) {
                                                  return each.kind ==
                                                         ArbiterRequest::Kind::kInspect;
                                                }),
                   pair.now());
    }
    return times;
  };
  const std::vector<Time> times = inspections_by(b());
  ASSERT_GE(times.size(), ScriptedArbiter::kMembers);
  for (size_t next = 1; next < times.size(); ++next) EXPECT_GE(times[next] - times[next - 1], 1s);
  leave_behind(b());
  EXPECT_TRUE(inspections_by(a()).empty());
}

TEST_F(LostRecordTest, BareMajorityIsNotEnoughForAJoinerThatLearnsOfItsPlaceAfterAGap) {
  pair.restart('B');
  ASSERT_TRUE(pair.run_until([&] { return !pair.arbiter.record().backup; }));
  ASSERT_TRUE(pair.run_until([&] { return pair.arbiter.record().backup.has_value(); }));
  ASSERT_EQ(b().status().role, "joining");
  b().requests.clear();
  const ScriptedArbiter outvoting = leave_behind(b());
  pair.kill('A');
  pair.arbiter = outvoting;
  pair.arbiter.lacks_member = true;
  pair.arbiter.lives[1] = MemberLife{"later"};
  b().frozen = false;
  EXPECT_FALSE(serves_within('B', 5s));
}

TEST_F(LostRecordTest, BareMajorityIsEnoughForAnOperatorsRevival) {
  pair.kill('A');
  b().frozen = pair.arbiter.lacks_member = true;
  pair.run(2s);
  pair.arbiter.lives[1] = MemberLife{"later"};
  b().frozen = false;
  pair.run(1s);
  EXPECT_TRUE(
      pair.run_until([&] { return b().node().restore_record(true) == Restoration::kUnderWay; }));
  EXPECT_TRUE(serves_within('B', 1s));
}

TEST_F(LostRecordTest, BareMajorityIsEnoughForATakeoverAndForALonePrimary) {
  pair.arbiter.lacks_member = true;
  pair.kill('A');
  EXPECT_TRUE(serves_within('B', 200ms));
  b().arbiter_cut = true;
  pair.run(5s);
  b().arbiter_cut = false;
  EXPECT_TRUE(serves_within('B', 200ms));
}

TEST_F(LostRecordTest, BareMajorityIsEnoughAfterALongElection) {
  pair.arbiter.lacks_member = pair.arbiter.only_complains = true;
  pair.kill('A');
  pair.run(5s);
  pair.arbiter.only_complains = false;
  pair.arbiter.term = "the next";
  // After any outage it first leaves 400 ms to a primary that may live.
  EXPECT_TRUE(serves_within('B', 600ms));
}

TEST_F(LostRecordTest, NoStateIsDiscardedForARecordOfAnotherBranch) {
  Record other_branch = leave_behind(a()).record();
  other_branch.backup.reset();
  for (uint64_t epoch : {2, 3, 7}) {
    other_branch.epoch = epoch;
    other_branch.restoration = epoch / 7;
    pair.arbiter.version += 100;
    pair.arbiter.write(other_branch);
    pair.run(1s);
    EXPECT_EQ(b().guests_started, 1);
    EXPECT_FALSE(b().status().serving);
    EXPECT_THAT(b().status().note, HasSubstr("keeps"));
  }
}

TEST_F(LostRecordTest, DroppedBackupWritesNothingAsItLeaves) {
  leave_behind(b());
  a().frozen = true;
  const int64_t version = pair.arbiter.version;
  b().frozen = false;
  ASSERT_TRUE(pair.run_until([&] { return b().status().role == "spare"; }));
  pair.run(1s);
  EXPECT_EQ(pair.arbiter.version, version);
}

// As a virtual machine finds it that has been reverted, with its clocks.
TEST_F(LostRecordTest, LonePrimaryFallsSilentIfACopyOfItHasWrittenTheRecord) {
  leave_behind(b());
  pair.arbiter.write(pair.arbiter.record());
  const int64_t version = pair.arbiter.version;
  pair.run(150ms);
  EXPECT_FALSE(serves_within('A', 2s));
  EXPECT_EQ(pair.arbiter.version, version);
  EXPECT_EQ(a().node().restore_record(false), Restoration::kNeedsConfirmation);
}

TEST_F(LostRecordTest, NorDoesItServeUntilItsNextWrite) {
  leave_behind(b());
  pair.arbiter.write(pair.arbiter.record());
  const bool serves = a().status().serving;
  support::known_bug(29, [&] { EXPECT_FALSE(serves); });
}

TEST_F(LostRecordTest, NeitherReplicaOfAPairGoesOnAloneIfCopiesOfBothHaveWrittenTheRecord) {
  pair.run(1s);
  for (auto& [writer, tally] : pair.arbiter.tallies) tally += 2;
  pair.arbiter.version += 4;
  a().control_held = b().control_held = true;
  pair.run(200ms);
  EXPECT_FALSE(serves_within('A', 2s) || serves_within('B', 2s));
  EXPECT_EQ(pair.arbiter.record().epoch, 1U);
}

TEST_F(LostRecordTest, ACopyThatIsPutOutBeforeItsFirstWriteDoesNotStandBy) {
  pair.run(1s);
  pair.kill('A');
  pair.arbiter.tallies["B"] += 20;
  Record parted = pair.arbiter.record();
  ++parted.epoch;
  parted.standby = std::exchange(parted.backup, std::nullopt);
  pair.arbiter.write(parted);
  pair.run(5s);
  EXPECT_EQ(pair.arbiter.record(), parted);
}

TEST_F(LostRecordTest, LonePrimaryServesOnIfItsOwnWritesWereUnanswered) {
  leave_behind(b());
  for (Time end = pair.now() + 3s; pair.now() < end; pair.run(1ms)) {
    for (const ArbiterRequest& request : std::exchange(a().requests, {}))
      pair.arbiter.answer(request);
  }
  EXPECT_TRUE(serves_within('A', 3s));
}

TEST_F(LostRecordTest, ReplicaThatWasStartedAfreshWithoutEndsWhenAsked) {
  leave_behind(b());
  Record afresh{.lineage = 5, .epoch = 1, .primary = {"B"}};
  afresh.end(pair.arbiter.record());
  pair.arbiter.write(afresh);
  pair.run(1s);
  a().node().leave();
  EXPECT_TRUE(a().node().may_end());
}

TEST_F(LostRecordTest, StaleReplicaThatHasTheLastStateStaysWhenAskedToEnd) {
  pair.arbiter = leave_behind(b());
  pair.restart('A');
  pair.run(1s);
  b().frozen = false;
  ASSERT_FALSE(serves_within('B', 2s));
  b().node().leave();
  EXPECT_FALSE(b().node().may_end());
  EXPECT_THAT(b().status().note, HasSubstr("SIGKILL"));
}

TEST_F(LostRecordTest, ReplicaThatMayHaveTheLatestStateStaysAndNamesTheSignalThatEndsIt) {
  leave_behind(b());
  pair.arbiter.write({.lineage = 5, .epoch = 1, .primary = {"B"}});
  pair.run(1s);
  a().node().leave();
  EXPECT_FALSE(a().node().may_end());
  EXPECT_THAT(a().status().note, HasSubstr("SIGKILL"));
}

TEST_F(LostRecordTest, BackupDoesNotRestoreItsSwapWhileItsPrimaryIsBeingRevived) {
  wipe_during_switchover();
  ASSERT_TRUE(
      pair.run_until([&] { return a().node().restore_record(true) == Restoration::kUnderWay; }));
  EXPECT_NE(b().node().restore_record(false), Restoration::kUnderWay);
}

TEST_F(LostRecordTest, SwitchoverThatMeetsAWipeIsRestoredWithItsConnections) {
  wipe_during_switchover();
  ASSERT_TRUE(is_restored_from(b()));
  ASSERT_TRUE(pair.run_until_protected());
  EXPECT_EQ(ask("x"), "x");
}

// The members are reverted with their memory. So nothing that the backup can reach differs from a
// world in which its primary simply died.
TEST_F(LostRecordTest, BackupServesNoOldStateEvenIfNothingIsLeftOfTheNewer) {
  const ScriptedArbiter snapshot = leave_behind(b());
  pair.kill('A');
  pair.arbiter = snapshot;
  b().frozen = false;
  const bool serves = serves_within('B', 5s);
  support::known_bug(83, [&] { EXPECT_FALSE(serves); });
}

TEST_F(LostRecordTest, PairRepairsARollbackWhileItsBackupIsLeaving) {
  const ScriptedArbiter snapshot = pair.arbiter;
  pair.run(2s);
  a().arbiter_cut = b().arbiter_cut = true;
  b().node().leave();
  pair.run(3s);
  pair.arbiter = snapshot;
  a().arbiter_cut = b().arbiter_cut = false;
  EXPECT_TRUE(pair.run_until([&] { return b().node().may_end(); }, 5s));
  EXPECT_EQ(ask("?"), "A");
}

class PausingPairTest : public LostRecordTest {
 protected:
  PausingPairTest() : LostRecordTest({.pause_without_arbiter = true}) {}
};

TEST_F(PausingPairTest, RepairsARollbackByItself) {
  const ScriptedArbiter snapshot = pair.arbiter;
  pair.run(2s);
  pair.arbiter = snapshot;
  pair.run(2s);
  EXPECT_EQ(ask("?"), "A");
}

class MissedStandbyTest : public LostRecordTest {
 protected:
  MissedStandbyTest() : LostRecordTest({.pause_when_alone = true}) {}

  // The loser wakes only once the arbiter has lost the record that makes it the standby.
  void put_out_unawares(ScriptedEnvironment& loser, bool wipes) {
    const ScriptedArbiter snapshot = leave_behind(loser);
    ASSERT_TRUE(pair.arbiter.record().standby);
    pair.arbiter = wipes ? ScriptedArbiter{} : snapshot;
    pair.run(2s);
    loser.frozen = false;
    pair.run(2s);
  }

  void expect_only_winner_restores(ScriptedEnvironment& winner, ScriptedEnvironment& loser) {
    EXPECT_FALSE(is_restored_from(loser));
    ASSERT_TRUE(is_restored_from(winner));
    ASSERT_TRUE(pair.run_until_protected());
    EXPECT_EQ(winner.status().role, "primary");
    EXPECT_EQ(ask("again"), "again");
  }
};

TEST_F(MissedStandbyTest, BackupThatTookOverRestoresAWipedRecord) {
  put_out_unawares(a(), /*wipes=*/true);
  expect_only_winner_restores(b(), a());
}

TEST_F(MissedStandbyTest, BackupThatTookOverRestoresARecordThatWasRolledBack) {
  put_out_unawares(a(), /*wipes=*/false);
  expect_only_winner_restores(b(), a());
}

TEST_F(MissedStandbyTest, PrimaryThatDroppedItsBackupRestoresAWipedRecord) {
  put_out_unawares(b(), /*wipes=*/true);
  expect_only_winner_restores(a(), b());
}

TEST_F(MissedStandbyTest, PrimaryThatDroppedItsBackupRestoresARecordThatWasRolledBack) {
  put_out_unawares(b(), /*wipes=*/false);
  expect_only_winner_restores(a(), b());
}

TEST_F(MissedStandbyTest, AlsoIfTheLoserHasReadThatRecordOnlyAfterTheLoss) {
  leave_behind(a());
  const ScriptedArbiter with_standby = std::exchange(pair.arbiter, {});
  pair.run(2s);
  b().frozen = true;
  a().frozen = false;
  pair.run(2s);
  pair.arbiter = with_standby;
  pair.run(2s);
  b().frozen = false;
  pair.run(2s);
  expect_only_winner_restores(b(), a());
}

TEST_F(MissedStandbyTest, LoserKeepsItsPromiseThoughTheArbiterShowsThatRecordAgain) {
  leave_behind(a());
  const ScriptedArbiter with_standby = std::exchange(pair.arbiter, {});
  pair.run(2s);
  a().frozen = false;
  pair.run(2s);
  ASSERT_EQ(a().status().role, "standby");
  b().frozen = true;
  pair.arbiter = with_standby;
  pair.run(5s);
  EXPECT_EQ(pair.arbiter.record(), with_standby.record());
}

TEST(LostRecord, PairRepairsARollbackToTheHistoryThatItReplaced) {
  support::ScriptedPair pair;
  ASSERT_TRUE(pair.run_until_protected());
  const ScriptedArbiter snapshot = pair.arbiter;
  Record afresh{.lineage = 5, .primary = {"A"}};
  afresh.end(snapshot.record());
  pair.arbiter.write(afresh);
  pair.restart('A');
  pair.restart('B');
  ASSERT_TRUE(pair.run_until_protected());
  pair.arbiter = snapshot;
  pair.run(2s);
  EXPECT_EQ(pair.arbiter.record().lineage, 5U);
  EXPECT_TRUE(pair.run_until_protected());
}

TEST(LostRecord, MachineThatWasPassedOverDoesNotStartEmptyAfterARollback) {
  support::ScriptedPair pair;
  pair.kill('A');
  const Record passed_over{.lineage = 4, .primary = {"B"}};
  pair.machine('B').permits = std::set{passed_over.lineage};
  Record afresh{.lineage = 5, .primary = {"A"}};
  afresh.end(passed_over);
  pair.arbiter.write(afresh);
  pair.run(1s);
  pair.arbiter.write(passed_over);
  pair.run(1s);
  EXPECT_EQ(pair.arbiter.record(), passed_over);
}

TEST(LostRecord, NorDoesItIfTheArbiterWasWipedBetweenTheTwoRecords) {
  support::ScriptedPair pair;
  pair.kill('A');
  const Record passed_over{.lineage = 4, .primary = {"B"}};
  pair.machine('B').permits = std::set{passed_over.lineage};
  pair.arbiter.write({.lineage = 5, .primary = {"A"}});
  pair.restart('A');
  ASSERT_TRUE(pair.run_until([&] { return pair.arbiter.record().epoch == 1; }));
  pair.kill('A');
  pair.run(1s);
  pair.arbiter.write(passed_over);
  pair.run(2s);
  EXPECT_EQ(pair.arbiter.record().epoch, 0U);
}

TEST_F(LostRecordTest, MachineThatWasPassedOverAndIsBackOnlyAfterTheRollbackHeedsTheNotices) {
  pair.kill('B');
  const Record passed_over{.lineage = 4, .primary = {"B"}};
  pair.arbiter.write(passed_over);
  pair.run(1s);
  pair.restart('B');
  b().permits = std::set{passed_over.lineage};
  EXPECT_FALSE(serves_within('B', 2s));
  EXPECT_EQ(pair.arbiter.record(), passed_over);
}

TEST_F(LostRecordTest, NoticeOfTheHistoryThatWasEndedDoesNotHoldUpAFreshStart) {
  pair.kill('B');
  Record afresh{.lineage = 4, .primary = {"B"}};
  afresh.end(pair.arbiter.record());
  pair.arbiter.write(afresh);
  pair.run(1s);
  pair.restart('B');
  b().permits = std::set{afresh.lineage};
  EXPECT_TRUE(serves_within('B', 2s));
}

TEST(LostRecord, AnswerThatIsOlderThanAPermitDoesNotVoidIt) {
  support::ScriptedPair pair;
  pair.kill('A');
  ScriptedEnvironment& spare = pair.machine('B');
  ASSERT_TRUE(pair.run_until([&] { return !spare.requests.empty(); }));
  const ArbiterReply late = pair.arbiter.answer(std::exchange(spare.requests, {}).front());
  pair.arbiter.write({.lineage = 4, .primary = {"B"}});
  spare.permits = std::set<uint64_t>{4};
  ASSERT_TRUE(pair.run_until([&] { return !spare.requests.empty(); }));
  spare.node().on_arbiter_reply(late);
  EXPECT_TRUE(pair.run_until([&] { return spare.status().serving; }));
}

TEST(LostRecord, FreshStartListsTheHistoryThatItEndsHoweverManyThereHaveBeen) {
  std::vector<Record> histories{{.lineage = 1}};
  while (histories.size() < 3 * kMaxPredecessors) {
    Record afresh{.lineage = histories.size() + 1};
    afresh.end(histories[std::min(histories.size() - 1, kMaxPredecessors - 1)]);  // an old notice
    for (size_t member = 0; member < ScriptedArbiter::kMembers; ++member)
      afresh.end(histories.back());
    for (size_t back = 1; back <= std::min(histories.size(), kMaxPredecessors); ++back)
      EXPECT_TRUE(afresh.replaces(histories[histories.size() - back]));
    histories.push_back(afresh);
  }
}

TEST(LostRecord, PairThatWasCreatedOnAnEmptyArbiterOutlivesASnapshotOfItsMachinesPast) {
  support::ScriptedPair pair;
  ASSERT_TRUE(pair.run_until_protected());
  const ScriptedArbiter snapshot = pair.arbiter;
  pair.arbiter = {};
  pair.arbiter.write({.lineage = 5, .primary = {"A"}});
  pair.restart('A');
  pair.restart('B');
  ASSERT_TRUE(pair.run_until_protected());
  pair.arbiter = snapshot;
  pair.run(2s);
  EXPECT_TRUE(pair.machine('A').status().serving);
  EXPECT_TRUE(pair.run_until(
      [&] { return pair.machine('A').node().restore_record(false) == Restoration::kNotNeeded; }));
  EXPECT_EQ(pair.arbiter.record().lineage, 5U);
  EXPECT_TRUE(pair.run_until_protected());
}

}  // namespace
}  // namespace abreast::replica
