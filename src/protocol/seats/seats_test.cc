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

TEST_F(SeatsTest, TwoSeatsThatWereBothRestartedWaitForTheThird) {  // bugs 960 and 1170
  const store::KeeperStatus thirds = all['C'].disk;
  all.kill('C');
  for (char name : {'A', 'B'}) all.start(name, all[name].disk);
  all.run(500ms);
  EXPECT_EQ(all.claim('A', {0, 1, 9}), Claim::kAsking);
  all.start('C', thirds);
  all.run(500ms);
  EXPECT_EQ(all['A'].seats.claim(), Claim::kWon);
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

TEST_F(SeatsTest, ProcessThatIsEchoedWhatItNeverSentHasGoneBack) {
  all.run(100ms);
  EXPECT_FALSE(all['A'].seats.take_gone_back());
  const Acquaintance& a = *all['C'].seats.acquaintances().at("A");
  Word word = all['C'].seats.own_word();
  word.heard = {a.to_echo.life, a.to_echo.round + 5, a.to_echo.sent_ns};
  all['A'].seats.on_message(encode_word(word));
  EXPECT_TRUE(all['A'].seats.take_gone_back());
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
