#include <gtest/gtest.h>

#include "protocol/seats/voting.h"
#include "support/scripted_seats.h"

namespace abreast::replica {
namespace {

using Claim = Seats::Claim;

constexpr store::Position kGuestOfEpoch1{0, 1, UINT64_MAX};
constexpr store::Position kGuestOfEpoch2{0, 2, UINT64_MAX};

class SeatsTest : public testing::Test {
 protected:
  void SetUp() override { ASSERT_TRUE(all['A'].seats.is_complete()); }

  // A goes on without B, and clears a commit that only it and C have.
  void leave_b_behind() {
    all.cut('A', 'B');
    all.cut('B', 'C');
    ASSERT_EQ(all.claim('A', kGuestOfEpoch1), Claim::kWon);
    all.take_over('A');
    all['B'].standing = {.place = Place::kStandby, .guest = kGuestOfEpoch1};
    all['A'].standing.log = kCommit;
    all['C'].disk.holding.reach = {{0, 1, 5}, {{0, 1, 5}, kCommit}};
    all['A'].seats.note_cleared(kCommit);
    all.run(100ms);
  }

  void restart(std::string_view names) {
    for (char name : names) all.start(name, all[name].disk);
    all.run(500ms);
  }

  static constexpr store::Position kCommit{0, 2, 9};
  support::ScriptedSeats all;
};

TEST_F(SeatsTest, ClaimIsWonOnlyOnceBothPromisesAreSynced) {
  all.kill('A');
  all['B'].promise_held = all['C'].promise_held = true;
  EXPECT_EQ(all.claim('B', kGuestOfEpoch1), Claim::kAsking);
  EXPECT_FALSE(all['B'].seats.has_promised_later());
  all['C'].promise_held = false;
  all.run(10ms);
  EXPECT_EQ(all['B'].seats.claim(), Claim::kPromising);
  all['B'].promise_held = false;
  all.run(10ms);
  EXPECT_EQ(all['B'].seats.claim(), Claim::kWon);
  EXPECT_EQ(all['C'].disk.promise.value().term.epoch, 2U);
}

TEST_F(SeatsTest, AWholeLogInMemoryIsReliedOnUntilAnotherIsWhole) {
  leave_b_behind();
  all.heal();
  const store::Position anchor{0, 2, 3};
  all['B'].settings.stores = false;
  all['B'].disk.holding = {true, store::Reach::only(anchor)};
  all['C'].disk.holding.reach = {anchor, {kCommit}};
  all.run(100ms);
  all.kill('A');
  all.run(300ms);
  EXPECT_TRUE(all['B'].seats.is_relied_on());
  all['C'].disk.holding = {true, store::Reach::only(kCommit)};
  all.run(100ms);
  EXPECT_FALSE(all['B'].seats.is_relied_on());
}

TEST_F(SeatsTest, OneSeatAloneBeginsNoEpoch) {
  all.kill('A');
  all.kill('C');
  EXPECT_EQ(all.claim('B', kGuestOfEpoch1), Claim::kAsking);
}

TEST_F(SeatsTest, ThirdSeatGivesOneRivalItsTurnAndTheOtherALaterEpoch) {
  all.cut('A', 'B');
  all['A'].seats.claim(kGuestOfEpoch1);
  all['B'].seats.claim(kGuestOfEpoch1);
  all.run(kClaimantsTurn - 50ms);
  ASSERT_EQ(all['A'].seats.claim(), Claim::kWon);
  EXPECT_EQ(all['B'].seats.claim(), Claim::kAsking);
  all.run(100ms);
  ASSERT_EQ(all['B'].seats.claim(), Claim::kWon);
  EXPECT_EQ(all['A'].seats.claimed(all.record).epoch, 2U);
  EXPECT_EQ(all['B'].seats.claimed(all.record).epoch, 3U);
}

TEST_F(SeatsTest, ThirdSeatDoesNotVoteForAReplicaThatCannotHearIt) {
  all.cut('A', 'B');
  all.cut_one_way('C', 'A');
  all.run(kSeatIsSilentAfter + kWordEvery);
  all['A'].seats.claim(kGuestOfEpoch1);
  all.run(10ms);
  EXPECT_FALSE(all['C'].seats.has_promised_later());
}

TEST_F(SeatsTest, WithoutTheThirdSeatTheBackupYieldsToThePrimary) {
  all.kill('C');
  all['A'].seats.claim(kGuestOfEpoch1);
  all['B'].seats.claim(kGuestOfEpoch1);
  all.run(500ms);
  EXPECT_EQ(all['A'].seats.claim(), Claim::kWon);
  EXPECT_EQ(all['B'].seats.claim(), Claim::kAsking);
}

TEST_F(SeatsTest, VoteEndsTheBackingOfTheLastEpoch) {
  all.cut('A', 'B');
  all.run(1s);
  EXPECT_GT(all['A'].seats.backed_at(), all.clocks.now - 100ms);
  ASSERT_EQ(all.claim('B', kGuestOfEpoch1), Claim::kWon);
  all.run(5ms);
  EXPECT_FALSE(all['A'].seats.counts("C"));
  EXPECT_LT(all['A'].seats.backed_at(), all.clocks.now - 900ms);
}

TEST_F(SeatsTest, LoserCannotFenceAPrimaryThatIsWell) {
  all.cut('A', 'B');
  ASSERT_EQ(all.claim('A', kGuestOfEpoch1), Claim::kWon);
  all.take_over('A');
  EXPECT_EQ(all.claim('B', kGuestOfEpoch1), Claim::kAsking);
  EXPECT_TRUE(all['A'].seats.counts("C"));
  all['A'].seats.set_stalled(true);
  all.run(50ms);
  EXPECT_EQ(all['B'].seats.claim(), Claim::kWon);
}

TEST_F(SeatsTest, NobodyHelpsARivalWhileItsBackingOfALonePrimaryLasts) {
  all.cut('A', 'B');
  ASSERT_EQ(all.claim('A', kGuestOfEpoch1), Claim::kWon);
  all.take_over('A');
  all.cut('A', 'C');
  ASSERT_EQ(all.claim('B', kGuestOfEpoch1), Claim::kWon);
  EXPECT_LT(all['A'].seats.backed_until(), all.clocks.now);
}

TEST_F(SeatsTest, GuestThatLacksAKeepersCommitIsStale) {
  leave_b_behind();
  all.kill('A');
  all.heal();
  all.run(500ms);
  EXPECT_EQ(all.claim('B', kGuestOfEpoch1), Claim::kStale);
  EXPECT_FALSE(all['C'].seats.has_promised_later());
  EXPECT_EQ(all.claim('B', kCommit), Claim::kWon);
}

TEST_F(SeatsTest, VoteCountsForNothingIfTheTailGrewBeforeThePromiseFencedIt) {
  all.cut('A', 'B');
  ASSERT_EQ(all.claim('A', kGuestOfEpoch1), Claim::kWon);
  all.take_over('A');
  all.cut('A', 'C');
  all.run(500ms);
  all['C'].promise_held = true;
  ASSERT_EQ(all.claim('B', kGuestOfEpoch1), Claim::kAsking);
  all['C'].disk.holding.reach = store::Reach::only(kCommit);
  all['C'].promise_held = false;
  all.run(50ms);
  EXPECT_EQ(all['B'].seats.claim(), Claim::kStale);
}

TEST_F(SeatsTest, KeeperThatWasPutBackElectsNobodyUntilItHasHeardThePrimary) {
  const store::KeeperStatus old_disk = all['C'].disk;
  const Record old_record = all.record;
  leave_b_behind();
  all.record = old_record;
  all.heal();
  all.cut('A', 'B');
  all.cut('A', 'C');
  all.start('C', old_disk);
  all['B'].standing.place = Place::kBackup;
  EXPECT_EQ(all.claim('B', kGuestOfEpoch1), Claim::kAsking);
  all.heal();
  all.run(100ms);
  all.kill('A');
  all['B'].standing.place = Place::kStandby;
  all.run(500ms);
  EXPECT_EQ(all.claim('B', kGuestOfEpoch1), Claim::kStale) << "it has learnt the floor";
}

TEST_F(SeatsTest, FounderThatWasPutBackToItsFirstRecordMustStillHearTheOthers) {
  const Record latest = all.record;
  all.record.seats = {*latest.seat_with(all['A'].stance().seat_id)};
  all.record.backup.reset();
  all.record.revision = 0;
  const Oath oath{all['A'].stance().seat_id, all['A'].stance().promised, all.record};
  all.kill('B');
  all.start('A', {.is_open = true, .promise = {{oath.term(), encode_oath(oath)}}});
  all.record = latest;
  all['A'].seats.advance({});
  ASSERT_EQ(all['A'].stance().memory, Memory::kSure) << "it knows of no other seat";
  all.run(500ms);
  ASSERT_EQ(all['A'].seats.record(), latest);
  EXPECT_FALSE(all['A'].stance().may_vote());
}

TEST_F(SeatsTest, RestartedSeatThatHearsOnlyThePrimaryBacksItOnlyInANewEpoch) {
  leave_b_behind();
  all.start('C', all['C'].disk);
  all.run(200ms);
  EXPECT_FALSE(all['A'].seats.counts("C"));
  ASSERT_TRUE(all['A'].seats.epoch_is_spoilt());
  ASSERT_EQ(all.claim('A', kGuestOfEpoch2), Claim::kWon);
  all.take_over('A');
  EXPECT_TRUE(all['A'].seats.counts("C"));
}

TEST_F(SeatsTest, KeeperThatHasForgottenItsVoteDoesNotBackTheOldPrimary) {
  leave_b_behind();
  const store::KeeperStatus old_disk = all['C'].disk;
  all.heal();
  all.cut('A', 'B');
  all.cut('A', 'C');
  all.run(500ms);
  ASSERT_EQ(all.claim('B', kCommit), Claim::kWon) << "and its swap is held up";
  all.heal();
  all.cut('A', 'B');
  all.start('C', old_disk);
  for (int each = 0; each < 500; ++each) {
    all.run(1ms);
    ASSERT_FALSE(all['C'].stance().backs_record());
  }
}

TEST_F(SeatsTest, BothHoldersComeBackFromAPowerCutWithoutTheThird) {
  all.run(1s);
  all.kill('C');
  restart("AB");
  EXPECT_EQ(all.claim('A', {0, 1, 9}), Claim::kWon);
}

TEST_F(SeatsTest, ButNotIfTheArbiterHasGoneBackThoughItHasTheirRecord) {  // bug 960
  const int64_t old_version = all.version;
  all.run(600ms);
  const store::KeeperStatus thirds = all['C'].disk;
  all.kill('C');
  all['A'].standing = all['B'].standing = {};
  all.version = old_version;
  for (int boots = 0; boots < 2; ++boots) {
    restart("AB");
    EXPECT_EQ(all.claim('A', {0, 1, 9}), Claim::kAsking);
  }
  all.start('C', thirds);
  all.run(500ms);
  EXPECT_EQ(all['A'].seats.claim(), Claim::kWon);
}

TEST_F(SeatsTest, NorIfItShowsThatBothDisksHaveBeenPutBack) {
  all.run(1s);
  const std::array old_disks{all['A'].disk, all['B'].disk};
  all.run(2s);
  const store::KeeperStatus backups = all['B'].disk;
  all.kill('C');
  all.start('A', old_disks[0]);
  all.start('B', old_disks[1]);
  all.run(500ms);
  EXPECT_EQ(all.claim('A', {0, 1, 9}), Claim::kAsking);
  all.start('B', backups);
  all.run(500ms);
  EXPECT_EQ(all['A'].seats.claim(), Claim::kWon) << "since one holder can speak for both";
}

TEST_F(SeatsTest, NorIfItHasAnEarlierRecord) {  // bug 1170
  all.kill('C');
  --all.record.revision;
  restart("AB");
  EXPECT_EQ(all.claim('A', {0, 1, 9}), Claim::kAsking);
}

TEST_F(SeatsTest, ArbiterThatWentBackWhileThePairLivedIsNoObstacleLater) {
  all.run(10s);
  all.version = 1;
  all['A'].seats.doubt_arbiter();
  all.run(600ms);
  all.kill('C');
  restart("AB");
  EXPECT_EQ(all.claim('A', {0, 1, 9}), Claim::kWon);
}

TEST_F(SeatsTest, LivingPrimaryThatHasSeenItGoBackGetsNoVoteOfARestartedKeeper) {
  leave_b_behind();
  all.start('C', all['C'].disk);
  all['A'].seats.doubt_arbiter();
  all.run(100ms);
  EXPECT_EQ(all.claim('A', kGuestOfEpoch2), Claim::kAsking);
  all.start('A', all['A'].disk);
  restart("C");
  EXPECT_EQ(all.claim('A', kCommit), Claim::kAsking) << "and its disk remembers";
}

TEST_F(SeatsTest, RestartedSeatsElectNoLessThanTheSilentPrimaryWasHeardToHave) {
  const store::KeeperStatus old_disk = all['C'].disk;
  leave_b_behind();
  all.heal();
  all.start('A', all['A'].disk);
  all['A'].standing = {.log = kCommit, .offer = kCommit};
  all.start('B', all['B'].disk);
  all.start('C', old_disk);
  all.run(500ms);
  all.kill('A');
  all.run(500ms);
  EXPECT_EQ(all.claim('B', {0, 1, 9}), Claim::kAsking);
  EXPECT_FALSE(all['C'].seats.has_promised_later());
}

TEST_F(SeatsTest, OneThatCannotLoadItsLastCommitKeepsNobodyWaiting) {
  all.run(1s);
  for (char name : {'A', 'B', 'C'}) all.start(name, all[name].disk);
  all['A'].standing = {.log = {0, 1, 10}, .offer = {0, 1, 10}};
  all.run(500ms);
  ASSERT_EQ(all.claim('B', {0, 1, 9}), Claim::kAsking);
  all['A'].standing.offer = {};
  all.run(100ms);
  EXPECT_EQ(all['B'].seats.claim(), Claim::kWon);
}

TEST_F(SeatsTest, ButItsDiskStillShowsWhatWasCleared) {
  const store::KeeperStatus old_disk = all['C'].disk;
  leave_b_behind();
  all.run(600ms);
  all.heal();
  all.start('C', old_disk);
  restart("AB");
  EXPECT_EQ(all.claim('B', {0, 1, 9}), Claim::kStale);
}

TEST_F(SeatsTest, KeeperIsNotHeardUntilItHasReadItsDisk) {
  leave_b_behind();
  const store::KeeperStatus disk = all['C'].disk;
  all.heal();
  all.start('C', {});
  restart("AB");
  all.run(30s);
  EXPECT_FALSE(all['A'].stance().may_vote() || all['B'].stance().may_vote());
  all['C'].disk = disk;
  all.run(100ms);
  EXPECT_EQ(all.claim('A', {0, 2, 1}), Claim::kStale);
  EXPECT_EQ(all.claim('A', kCommit), Claim::kWon);
}

TEST_F(SeatsTest, OneWhoseDiskKeepsGivingErrorsHasLostIt) {
  leave_b_behind();
  all.heal();
  all.start('C', {.trouble = "Input/output error"});
  restart("AB");
  EXPECT_FALSE(all['A'].stance().may_vote());
  all.run(2s);
  EXPECT_EQ(all.claim('A', kCommit), Claim::kWon);
}

TEST_F(SeatsTest, ThirdSeatsDiskIsAQuarterOfASecondBehindAtMost) {  // bug 211
  for (uint64_t batch = 1; batch < 10; ++batch) {
    all['A'].seats.note_cleared({0, 1, batch});
    all.run(250ms);
    EXPECT_EQ(decode_oath(all['C'].disk.promise.value().text).value().floor.batch, batch);
  }
}

TEST_F(SeatsTest, WipedMachineHasNoSeatWithoutTheConsentOfBothOthers) {
  all['B'].promise_held = true;
  all.start('C');
  all.run(1s);
  EXPECT_EQ(all['C'].stance().is_seated, 0);
  EXPECT_FALSE(all['C'].disk.promise) << "or its keeper would take commits";
  all['B'].promise_held = false;
  all.run(100ms);
  EXPECT_TRUE(all['A'].seats.is_complete());
}

TEST_F(SeatsTest, FirstThirdSeatIsTakenThoughThePrimaryHasVotedForABackupThatIsGone) {
  all.kill('C');
  std::erase_if(all.record.seats, [](const Seat& seat) { return seat.name == "C"; });
  ++all.record.revision;
  all['A'].seats.learn(all.record);
  all.run(100ms);
  ASSERT_EQ(all.claim('B', kGuestOfEpoch1), Claim::kWon);
  all.kill('B');
  all.start('C');
  all.run(10ms);
  all.record.seats.push_back({"C", "C", all['C'].stance().seat_id});
  ++all.record.revision;
  all['A'].seats.learn(all.record);
  all.run(500ms);
  EXPECT_FALSE(all['C'].stance().backs_record());
  EXPECT_EQ(all.claim('A', kGuestOfEpoch1), Claim::kWon);
}

TEST_F(SeatsTest, WipedMachineDoesNotElectTheLoser) {
  leave_b_behind();
  all.kill('A');
  all.start('C');
  all.heal();
  all.run(500ms);
  EXPECT_EQ(all.claim('B', kGuestOfEpoch1), Claim::kAsking);
}

TEST_F(SeatsTest, NewcomerTakesTheFloorWithItsSeat) {
  leave_b_behind();
  all.heal();
  all.start('C');
  all.run(100ms);
  ASSERT_EQ(all['C'].stance().is_seated, 1);
  EXPECT_EQ(decode_oath(all['C'].disk.promise.value().text).value().floor, kCommit);
}

TEST_F(SeatsTest, SeatThatWasGivenAwayFindsNoSecond) {
  const store::KeeperStatus old_disk = all['C'].disk;
  const Record old_record = all.record;
  all.kill('C');
  all.start('D');
  all.run(6s);
  ASSERT_EQ(all['D'].stance().is_seated, 1);
  all.kill('D');
  all.record = old_record;
  all.start('C', old_disk);
  all.run(100ms);
  EXPECT_EQ(all['C'].stance().is_seated, 0);
  all.kill('A');
  EXPECT_EQ(all.claim('B', kGuestOfEpoch1), Claim::kAsking);
}

// D has joined A, and is about to be given B's seat.
class FourthMachineTest : public SeatsTest {
 protected:
  void SetUp() override {
    leave_b_behind();
    all.heal();
    all.reads_record = true;
    all.start('D');
    all['D'].standing = {.place = Place::kJoiner, .guest = {0, 2, 0}};
    all.run(500ms);
    ASSERT_TRUE(is_listed("B")) << "until D's disk is whole";
    all['D'].standing.log = kCommit;
  }
  bool is_listed(const std::string& name) const {
    return std::ranges::count(all.record.seats, name, &Seat::name) != 0;
  }
  void kill_once_written(char name) {
    for (int each = 0; each < 100 && !is_listed("D"); ++each) all.run(1ms);
    ASSERT_FALSE(is_listed("B"));
    all.kill(name);
    all.run(500ms);
  }
};

TEST_F(FourthMachineTest, SeatChangesHandsThoughThePrimaryDiesOfIt) {
  all['A'].promise_held = true;
  kill_once_written('A');
  EXPECT_EQ(all.claim('D', kCommit), Claim::kWon);
}

TEST_F(FourthMachineTest, OrTheKeeper) {
  all['C'].promise_held = true;
  kill_once_written('C');
  EXPECT_TRUE(all['A'].seats.counts("D"));
}

TEST_F(FourthMachineTest, ButNotUntilItsPredecessorsDiskSaysSo) {
  all['A'].promise_held = all['B'].promise_held = true;
  kill_once_written('A');
  EXPECT_EQ(all['D'].stance().is_seated, 0);
}

TEST_F(FourthMachineTest, NewcomerElectsNoLessThanItsPredecessorKept) {
  all['A'].promise_held = true;
  all['B'].disk.holding.reach = store::Reach::only({0, 2, 12});
  kill_once_written('A');
  ASSERT_EQ(all['D'].stance().is_seated, 1);
  EXPECT_EQ(all.claim('D', kCommit), Claim::kStale);
}

TEST_F(FourthMachineTest, NorDoesItBackAnEpochThatItsPredecessorHasHelpedToEnd) {
  all['D'].standing.log = {};
  all.cut('A', 'B');
  all.cut('A', 'C');
  all.cut('A', 'D');
  all.run(500ms);
  ASSERT_EQ(all.claim('B', kCommit), Claim::kWon);
  Seat& seat = *std::ranges::find(all.record.seats, "B", &Seat::name);
  seat = {"D", "D", all['D'].stance().seat_id, seat.id};
  ++all.record.revision;
  all.run(500ms);
  ASSERT_EQ(all['D'].stance().is_seated, 1);
  EXPECT_FALSE(all['D'].stance().backs_record());
  EXPECT_EQ(all.claim('D', kCommit), Claim::kWon);
}

TEST_F(FourthMachineTest, PredecessorCountsNoMoreOnceTheRecordMayHaveBeenWritten) {
  all['D'].standing.log = {};
  std::vector<Seat> seats = all.record.seats;
  ASSERT_TRUE(all['A'].seats.counts("B"));
  std::ranges::find(seats, "B", &Seat::name)->id = all['D'].stance().seat_id;
  all['A'].seats.note_proposed(seats);
  all.run(100ms);
  EXPECT_FALSE(all['A'].seats.counts("B"));
}

TEST_F(SeatsTest, DiskThatIsCopiedToAnotherMachineTakesNoSeatAlong) {
  all.start('D', all['C'].disk);
  all.run(1s);
  EXPECT_EQ(all['D'].stance().is_seated, 0);
  EXPECT_TRUE(all['A'].seats.is_complete());
}

TEST_F(SeatsTest, KeeperTakesTheThirdSeatFromASpareAndKeepsIt) {
  all.start('K');
  all.run(300ms);
  EXPECT_EQ(all['K'].stance().is_seated, 1);
  EXPECT_EQ(all['C'].stance().is_seated, 0);
  const Record seated = all.record;
  all.run(6s);
  EXPECT_EQ(all.record, seated);
  EXPECT_TRUE(all['A'].seats.is_complete());
}

TEST_F(SeatsTest, DamagedSeatBeginsAgain) {
  store::KeeperStatus disk = all['C'].disk;
  disk.is_damaged = true;
  all.kill('A');
  all.start('C', disk);
  all.run(1s);
  EXPECT_EQ(all['C'].stance().is_seated, 0);
}

TEST_F(SeatsTest, ReplicaGoesOnWithoutAVoteOnlyIfBothOthersAreHeardToBeEmpty) {
  all.kill('B');
  all.run(500ms);
  all.start('C');
  EXPECT_EQ(all.claim('A', kGuestOfEpoch1), Claim::kAsking);
  all.start('B');
  all.run(100ms);
  ASSERT_EQ(all['A'].seats.claim(), Claim::kWon);
  all.take_over('A');
  all.run(500ms);
  EXPECT_TRUE(all['A'].seats.is_complete());
}

TEST_F(SeatsTest, RecordNamesTheKeeperThatAColdStartMustHear) {
  EXPECT_FALSE(all.record.holders().contains("C"));
  all['C'].disk.holding.reach = store::Reach::only({0, 1, 9});
  all.run(100ms);
  EXPECT_TRUE(all.record.holders().contains("C"));
  all.kill('C');
  all.run(1s);
  EXPECT_TRUE(all.record.holders().contains("C"));
  all['A'].standing.log = all['B'].standing.log = {0, 1, 9};
  all.run(100ms);
  EXPECT_FALSE(all.record.holders().contains("C"));
}

TEST_F(SeatsTest, EvenIfThePrimarysOwnDiskCannotSyncTheRecord) {
  all['A'].promise_held = true;
  ++all.record.revision;
  all['A'].seats.learn(all.record);
  all['C'].disk.holding.reach = store::Reach::only({0, 1, 9});
  all.run(100ms);
  EXPECT_TRUE(all.record.holders().contains("C"));
}

TEST_F(SeatsTest, ProcessThatIsEchoedWhatItNeverSentHasGoneBack) {
  all.run(100ms);
  EXPECT_FALSE(all['A'].seats.take_gone_back());
  const Acquaintance& a = *all['C'].seats.acquaintances().at("A");
  Word word = all['C'].seats.own_word();
  word.heard = {a.to_echo.life, a.to_echo.round + 5, a.to_echo.sent_ns};
  all['A'].seats.on_message(encode_word(word));
  EXPECT_TRUE(all['A'].seats.take_gone_back());
}

TEST_F(SeatsTest, SoHasOneThatHasForgottenAKeepersCommitAndItsDiskSaysSo) {
  leave_b_behind();
  all['C'].seats.note_cleared({0, 2, 12});
  all.run(100ms);
  all['A'].forked_in = all.record.term();
  EXPECT_TRUE(all['A'].seats.take_gone_back());
  EXPECT_FALSE(all['A'].seats.take_gone_back());
  all.run(10ms);
  restart("A");
  EXPECT_EQ(all['A'].seats.sure_through(), kCommit);
}

TEST_F(SeatsTest, AnyPartOfAWordIsIgnored) {
  Word word = all['C'].seats.own_word();
  word.record = encode_record(all.record);
  const Buffer whole = encode_word(word);
  ASSERT_TRUE(decode_word(whole));
  for (size_t size = 0; size < whole.size(); ++size)
    EXPECT_FALSE(decode_word(Bytes(whole).first(size))) << size;
}

}  // namespace
}  // namespace abreast::replica
