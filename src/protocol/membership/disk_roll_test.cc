#include "protocol/membership/disk_roll.h"

#include <gtest/gtest.h>

namespace abreast::replica {
namespace {

using enum DiskHealth;

class DiskRollTest : public testing::Test {
 protected:
  void list(const std::string& machines) {
    record_.disks.clear();
    for (char machine : machines) record_.disks.push_back({std::string(1, machine)});
  }
  void pair() {
    update();
    roll_.on_partner({"b"}, now_);
    now_ += 1s;
  }
  void update(bool is_settled = true) { roll_.update(record_, is_settled, kLastCut, noted_); }
  void set(uint64_t own_batch, DiskHealth own, uint64_t partners_batch = 0,
           DiskHealth partners = kNone) {
    roll_.on_own({{0, 1, own_batch}, own});
    roll_.on_partners({{0, 1, partners_batch}, partners});
    update();
  }
  std::string wanted() const {
    std::string machines;
    for (const Disk& disk : roll_.wanted(record_, now_)) machines += disk.machine;
    return machines;
  }

  static constexpr uint64_t kLastCut = 100;
  uint64_t noted_ = kLastCut;
  Time now_{1h};
  Record record_;
  DiskRoll roll_{{"a"}, 5, now_};
};

TEST_F(DiskRollTest, WithoutStorageNothingIsHeld) {
  pair();
  update();
  EXPECT_FALSE(roll_.holds_output());
  EXPECT_EQ(wanted(), "");
}

TEST_F(DiskRollTest, NothingLeavesBeforeADiskIsListed) {
  set(10, kPrompt);
  EXPECT_EQ(roll_.cleared_batch(), 0);
  EXPECT_EQ(wanted(), "a");
  list("a");
  update();
  EXPECT_EQ(roll_.cleared_batch(), 10);
}

TEST_F(DiskRollTest, OutputWaitsForTheArbitersNoteOnlyWhileOneDiskCounts) {
  noted_ = 7;
  list("ab");
  pair();
  set(10, kSlow, 10, kSlow);
  EXPECT_EQ(roll_.cleared_batch(), 10);
  for (const char* sole : {"a", "b"}) {
    list(sole);
    update();
    EXPECT_EQ(roll_.cleared_batch(), 7);
  }
}

TEST_F(DiskRollTest, OutputWaitsForTheSlowerOfTwoUntilTheRecordHasStruckIt) {
  list("ab");
  pair();
  set(20, kPrompt, 10, kSlow);
  EXPECT_EQ(wanted(), "a");
  EXPECT_EQ(roll_.cleared_batch(), 10);
  list("a");
  update();
  EXPECT_EQ(roll_.cleared_batch(), 20);
}

TEST_F(DiskRollTest, TheDiskOfAMachineThatIsGoneHoldsEverythingUntilItIsStruck) {
  list("ab");
  set(20, kPrompt);
  EXPECT_EQ(roll_.cleared_batch(), 0);
  EXPECT_EQ(wanted(), "a");
}

TEST_F(DiskRollTest, ADiskEntersOnlyOnceItHasAllThatLeftWithoutIt) {
  list("a");
  pair();
  set(20, kPrompt, 0, kCatchingUp);
  set(30, kPrompt, 15, kPrompt);
  EXPECT_EQ(wanted(), "a");
  EXPECT_EQ(roll_.cleared_batch(), 15);
  set(30, kPrompt, 20, kPrompt);
  EXPECT_EQ(wanted(), "ab");
}

TEST_F(DiskRollTest, OneThatASwapMayHaveListedIsAwaitedWhateverBecomesOfIt) {
  list("a");
  pair();
  set(20, kPrompt, 20, kPrompt);
  roll_.on_own({{0, 1, 30}, kPrompt});
  roll_.on_partners({{0, 1, 20}, kFailing});
  update(false);
  EXPECT_EQ(roll_.cleared_batch(), 20);
}

TEST_F(DiskRollTest, TheLastDiskIsNeverStruckNorOneOfTwoThatAreSlow) {
  list("ab");
  pair();
  set(20, kSlow, 20, kSlow);
  EXPECT_EQ(wanted(), "ab");
  set(20, kFailing, 20, kFailing);
  EXPECT_EQ(wanted(), "ab");
  set(20, kFailing, 20, kSlow);
  EXPECT_EQ(wanted(), "b");
}

TEST_F(DiskRollTest, APrimaryWithoutStorageReliesOnItsBackupsDiskAndWaitsIfThatIsLost) {
  list("b");
  pair();
  set(0, kNone, 20, kPrompt);
  EXPECT_EQ(roll_.cleared_batch(), 20);
  roll_.on_partner_gone();
  update();
  EXPECT_EQ(roll_.cleared_batch(), 0);
  EXPECT_EQ(wanted(), "b");
}

TEST_F(DiskRollTest, TheLastDiskGoesOnceAnOperatorTakesItsMachineOut) {
  list("b");
  pair();
  set(0, kNone, 20, kPrompt);
  EXPECT_TRUE(roll_.lacks_storage());
  roll_.on_partner_leaving();
  EXPECT_EQ(wanted(), "b");
  roll_.on_partner_gone();
  update();
  EXPECT_EQ(wanted(), "");
}

TEST_F(DiskRollTest, OrOnceNeitherReplicaHasStorage) {
  list("b");
  pair();
  set(0, kNone, 0, kNone);
  EXPECT_EQ(wanted(), "");
}

TEST_F(DiskRollTest, ButNotWhenASpareWithoutStorageReplacesTheMachineThatHadIt) {
  list("c");
  pair();
  set(0, kNone, 0, kNone);
  EXPECT_EQ(wanted(), "c");
  EXPECT_EQ(roll_.cleared_batch(), 0);
  EXPECT_TRUE(roll_.needs_another_machine(record_));
}

TEST_F(DiskRollTest, UnlessAnOperatorHadTakenThatMachineOut) {
  list("c");
  roll_.on_partner({"c"}, now_);
  set(0, kNone, 20, kPrompt);
  roll_.on_partner_leaving();
  roll_.on_partner_gone();
  pair();
  set(0, kNone, 0, kNone);
  EXPECT_EQ(wanted(), "");
}

}  // namespace
}  // namespace abreast::replica
