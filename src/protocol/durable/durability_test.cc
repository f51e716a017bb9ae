#include "protocol/durable/durability.h"

#include <gtest/gtest.h>

#include "protocol/roles/role.h"
#include "support/scripted_pair.h"

namespace abreast::replica {
namespace {

constexpr uint64_t kEpoch = 7;

store::Position commit(uint64_t batch, uint64_t epoch = kEpoch) { return {0, epoch, batch}; }

// The primary A, which has cut batch 100, with the loser B and the keeper K.
class DurabilityTest : public testing::Test {
 protected:
  explicit DurabilityTest(bool stores = true) : replica(machine, {.name = "A", .stores = stores}) {
    replica.clocks = {pair.now(), pair.now()};
    machine.kept.bytes_since_anchor = 0;
    machine.stored.saved_ticket = 1;
    record.standby = Member{"B"};
    record.seats = {{"A", "a", 1}, {"B", "b", 2, false, true}, {"K", "k", 3, false, true}};
  }

  // Gives the batch that is then safe.
  uint64_t run(Duration time = 2ms) {
    for (const Time end = replica.clocks.now + time; replica.clocks.now < end;) {
      replica.clocks.awake = replica.clocks.now += 1ms;
      replica.disk.advance();
      durability.lead({.record = record,
                       .seats = seats,
                       .makes_commits = true,
                       .is_paired = record.backup.has_value(),
                       .last_cut = 100,
                       .covered = 100});
    }
    return durability.safe_through();
  }
  void enrol() {
    durability.on_partner(false);
    durability.on_twin_has(100);
    record.backup = std::exchange(record.standby, std::nullopt);
  }

  struct Machine : support::ScriptedEnvironment {
    using ScriptedEnvironment::ScriptedEnvironment;
    const store::Status& store_status() override { return stored; }
    store::KeptStatus kept_status() override { return kept; }
    void start_keeping(const std::string& address, const store::Term& /*term*/) override {
      if (std::exchange(keeper_address, address) != address) kept.kept = {};
    }
    void grow_tail(bool is_wanted) override { grows = is_wanted; }
    void pin_anchor(const store::Position& at) override { anchor = at; }
    void pin_cleared(const store::Position& at) override { way_back = at; }

    store::Status stored;
    store::KeptStatus kept;
    store::Position anchor;
    store::Position way_back;
    bool grows = false;
  };
  support::ScriptedPair pair{Settings{}};
  Machine machine{{.name = "A"}, 3, pair.arbiter, pair.now()};
  Replica replica;
  InputLog log{machine, replica.disk, false};
  Durability durability{machine, replica.settings, replica.clocks, replica.disk, log};
  Record record{.epoch = kEpoch, .primary = {"A"}};
  std::vector<OtherSeat> seats{
      {.name = "B", .address = "b", .id = 2, .counts = true, .is_heard = true, .can_keep = true},
      {.name = "K", .address = "k", .id = 3, .counts = true, .is_heard = true, .can_keep = true}};
};

TEST_F(DurabilityTest, NoLengthOfWaitClearsWhatOnlyThePrimaryHolds) {
  machine.stored.saved = commit(90);
  EXPECT_EQ(run(60s), 0U);
}

TEST_F(DurabilityTest, ThePrimarysDiskAndAKeeperClearTheLesser) {
  run();
  EXPECT_EQ(machine.keeper_address, "k");
  machine.kept.kept = commit(80);
  EXPECT_EQ(run(), 0U);
  machine.stored.saved = commit(90);
  EXPECT_EQ(run(), 80U);
  EXPECT_EQ(machine.way_back, commit(80));
  EXPECT_EQ(machine.anchor, store::Position{});
}

TEST_F(DurabilityTest, ALargeImageStaysOutOfAShortTailWhileTheLoserLives) {
  seats[0].is_heard = false;
  seats[1].hears_standby = true;
  machine.stored.saved = machine.kept.kept = commit(100);
  machine.kept.image_bytes = 4ULL << 30;
  run(5s);
  EXPECT_FALSE(machine.grows);
  const auto grows_with = [&](auto& value, auto other) {
    const auto before = std::exchange(value, other);
    run();
    value = before;
    return machine.grows;
  };
  EXPECT_TRUE(grows_with(seats[1].hears_standby, false));
  EXPECT_TRUE(grows_with(machine.kept.image_bytes, 100ULL << 20));
  EXPECT_TRUE(grows_with(machine.kept.delivered_bytes, 1ULL << 30));
  EXPECT_TRUE(grows_with(seats[0].is_leaving, true));
}

TEST_F(DurabilityTest, ACommitOfAnEarlierEpochCountsForNothing) {
  run();
  machine.stored.saved = commit(90, kEpoch - 1);
  machine.kept.kept = commit(95);
  EXPECT_EQ(run(), 0U);
}

TEST_F(DurabilityTest, NorDoesAKeeperThatTheRecordHasYetToName) {
  record.seats[2].keeps = false;
  run();
  machine.stored.saved = machine.kept.kept = commit(90);
  EXPECT_EQ(run(), 0U);
  record.seats[2].keeps = true;
  EXPECT_EQ(run(), 90U);
}

TEST_F(DurabilityTest, NorWhatWentWithTheDiskOfASeatsLastHolder) {
  run();
  machine.kept.kept = commit(90);
  run();
  record.seats[2].id = seats[1].id = 4;
  machine.stored.saved = commit(90);
  EXPECT_EQ(run(), 0U);
}

TEST_F(DurabilityTest, TheLoserKeepsOnceTheThirdSeatHasStoodStill) {
  run(200ms);
  EXPECT_EQ(machine.keeper_address, "k");
  run(100ms);
  EXPECT_EQ(machine.keeper_address, "b");
}

TEST_F(DurabilityTest, ButNotSoonerThanItsNewTailCouldBeSent) {
  machine.kept.bytes_since_anchor = 1'000'000'000;
  run(9s);
  EXPECT_EQ(machine.keeper_address, "k");
}

TEST_F(DurabilityTest, WithNoAnchorAJoinerGoesFirstIfOneIsHeard) {
  machine.kept.bytes_since_anchor.reset();
  seats[0].runs_guest = true;
  run(500ms);
  EXPECT_EQ(machine.keeper_address, "");
  seats[0].is_heard = false;
  run();
  EXPECT_EQ(machine.keeper_address, "k");
}

TEST_F(DurabilityTest, UnlessTheKeeperHasTheImage) {
  machine.kept.bytes_since_anchor.reset();
  seats[0].runs_guest = seats[1].tail.is_whole = true;
  run();
  EXPECT_EQ(machine.keeper_address, "k");
}

TEST_F(DurabilityTest, APairWhoseDisksKeepUpHasNoKeeperAndMovesTheAnchor) {
  enrol();
  machine.stored.saved = commit(70);
  run();
  machine.stored.saved = commit(90);
  durability.on_partners({commit(70), DiskHealth::kPrompt});
  EXPECT_EQ(run(), 70U);
  EXPECT_EQ(machine.keeper_address, "");
  EXPECT_EQ(machine.anchor, commit(70));
}

TEST_F(DurabilityTest, TheAnchorIsNoCommitThatThePrimarysDiskHasLeftOut) {
  enrol();
  for (const uint64_t batch : {50, 60, 90}) {
    machine.stored.saved = commit(batch);
    run();
  }
  durability.on_partners({commit(70), DiskHealth::kPrompt});
  run();
  EXPECT_EQ(machine.anchor, commit(60));
  durability.on_partners({commit(95), DiskHealth::kPrompt});
  run();
  EXPECT_EQ(machine.anchor, commit(90));
}

TEST_F(DurabilityTest, APairWantsANewAnchorOnceATailWouldBeTooLong) {
  enrol();
  machine.kept.bytes_since_anchor = 8 << 20;
  run();
  EXPECT_FALSE(durability.anchor_is_old());
  machine.kept.bytes_since_anchor = (8 << 20) + 1;
  run();
  EXPECT_TRUE(durability.anchor_is_old());
}

TEST_F(DurabilityTest, AKeeperStandsInForTheBackupsLateDisk) {
  enrol();
  machine.stored.saved = commit(70);
  run();
  machine.stored.saved = commit(90);
  durability.on_partners({commit(70), DiskHealth::kLate});
  run();
  machine.kept.kept = commit(85);
  EXPECT_EQ(run(), 85U);
  EXPECT_EQ(machine.anchor, commit(70));
  EXPECT_EQ(durability.clearance().awaits_backups_disk, 0U);

  durability.on_partners({commit(75), DiskHealth::kPrompt});
  EXPECT_EQ(run(), 85U);
  EXPECT_EQ(machine.keeper_address, "");
  EXPECT_EQ(durability.clearance().through(75), 85U);
}

TEST_F(DurabilityTest, AndForThePrimarysFailingOne) {
  enrol();
  machine.stored = {.saved_ticket = 1, .saved = commit(60), .trouble = "It is full."};
  durability.on_partners({commit(90), DiskHealth::kPrompt});
  run();
  machine.kept.kept = commit(85);
  EXPECT_EQ(run(), 85U);
  EXPECT_EQ(machine.anchor, commit(60));
}

struct WithoutStorage : DurabilityTest {
  WithoutStorage() : DurabilityTest(/*stores=*/false) {}
};

TEST_F(WithoutStorage, AJoinerCountsOnlyOnceTheRecordNamesIt) {
  run();
  machine.kept.kept = commit(80);
  durability.on_partner(false);
  durability.on_twin_has(90);
  run();
  EXPECT_EQ(durability.clearance().through(UINT64_MAX), 80U);
  enrol();
  EXPECT_EQ(run(), UINT64_MAX);
  EXPECT_EQ(machine.keeper_address, "");
}

TEST_F(WithoutStorage, AndOnlyOnceItKnowsThat) {
  durability.on_clearance({.with_backup = UINT64_MAX, .without_backup = 80});
  durability.follow(record.term(), /*is_enrolled=*/false);
  EXPECT_EQ(durability.safe_through(), 80U);
  durability.follow(record.term(), /*is_enrolled=*/true);
  EXPECT_EQ(durability.safe_through(), UINT64_MAX);
}

// The service is stored, and the only machine with a disk is K.
struct OnlyAKeeperStores : WithoutStorage {
  OnlyAKeeperStores() {
    record.disks = {{"K", "k"}};
    seats[1].stores = true;
  }
};

TEST_F(OnlyAKeeperStores, AndTwoGuestsClearNothingWithoutIt) {
  seats[1].is_heard = false;
  enrol();
  EXPECT_EQ(run(60s), 0U);
  EXPECT_EQ(durability.clearance().through(UINT64_MAX), 0U);
  record.disks.clear();
  EXPECT_EQ(run(), UINT64_MAX);
}

TEST_F(OnlyAKeeperStores, NorDoesOneWithAKeepersMemory) {
  seats[1].is_heard = false;
  run(60s);
  machine.kept = {.kept = commit(80), .is_whole = true};
  EXPECT_EQ(run(), 0U);
}

TEST_F(OnlyAKeeperStores, AndItsCommitsCountOnceTheyAreWhole) {
  enrol();
  run();
  machine.kept.kept = commit(80);
  EXPECT_EQ(run(), 0U);
  machine.kept.is_whole = true;
  EXPECT_EQ(run(), 80U);
  EXPECT_EQ(durability.clearance().through(UINT64_MAX), 80U);
}

TEST_F(DurabilityTest, AKeepersMemoryDoesNotStandInForTheOnlyDisk) {
  record.disks = {{"A", "a"}};
  enrol();
  machine.stored = {.saved_ticket = 1, .saved = commit(60), .trouble = "It is full."};
  durability.on_partners({.state = DiskHealth::kNone});
  run();
  machine.kept = {.kept = commit(80), .is_whole = true};
  EXPECT_EQ(run(), 60U);
  EXPECT_EQ(durability.clearance().through(UINT64_MAX), 60U);
}

}  // namespace
}  // namespace abreast::replica
