// Real senders, receivers, journals and loaders, on disks that lose all that real ones may.
#include "protocol/store/store.h"

#include <gmock/gmock.h>

#include <filesystem>
#include <fstream>
#include <random>

#include "protocol/checkpoint/no_link.h"
#include "protocol/checkpoint/test_pair.h"
#include "protocol/store/loader.h"
#include "protocol/store/memory_disk.h"
#include "support/known_bug.h"

namespace abreast::store {
namespace {

using checkpoint::ImageEvent;
using checkpoint::ImageSender;
using checkpoint::kPageBytes;
using checkpoint::WorkerPool;

constexpr size_t kPages = 24;
constexpr size_t kImageBytes = kPages * kPageBytes;
constexpr uint64_t kLineage = 0xabc;
constexpr Key kKey{1, 2, 3};
constexpr Tuning kSmall{.segment_bytes = 64 << 10,
                        .frame_bytes = 8 << 10,
                        .max_queued_bytes = 32 << 10,
                        .max_queued_jobs = 16,
                        .max_queued_rows = 50,
                        .max_unsynced_bytes = 32 << 10,
                        .slack_bytes = 32 << 10,
                        .base_bytes_per_second = 4 << 20,
                        .retry_after = 1ms};

struct State {
  Buffer image;
  Table table;

  bool operator==(const State&) const = default;
};

// One life of a machine's process.
struct Machine {
  explicit Machine(MemoryDisk& disk, const Key& key = kKey, uint64_t lineage = kLineage)
      : store(disk, key, kSmall) {
    store.open(lineage);
    store.insist(true);
    drain();
  }

  Found found() const { return store.status().found.value_or(Found{}); }
  void drain() {
    while (store.step(now) <= now) store.pin_cleared(store.status().saved);
  }
  // Does one thing.
  void step() {
    now += 100us;
    if (sender) sender->step(now);
    store.step(now);
    store.pin_cleared(cleared.value_or(store.status().saved));
  }
  void serve_alone() { serve(no_link); }
  void serve(checkpoint::ImageLink& link) {
    if (sender) sender->hand_over();
    sender.emplace(ImageSender::Setup{guest, link, WorkerPool::alone(), 1},
                   checkpoint::PageHashKey{1}, 7, false);
  }
  void write(std::mt19937_64& random) {
    const size_t at = random() % kImageBytes;
    Buffer bytes(std::min<size_t>(random() % 8 == 0 ? 9000 : 40, kImageBytes - at));
    if (random() % 4 != 0) std::ranges::generate(bytes, [&] { return random(); });
    guest.write(at, bytes);
    rows.push_back({random() % 20, random() % 3, random()});
    apply_row(rows.back(), table);
  }
  Manifest manifest(uint64_t batch) {
    return {.ticket = batch,
            .mark = {{0, 1, batch}, static_cast<int64_t>(batch * 10), 5},
            .description = "as of " + std::to_string(batch),
            .rows = std::exchange(rows, {})};
  }
  // Returns once the guest may run again.
  State capture(uint64_t batch) {
    store.describe(manifest(batch));
    sender.value().save();
    for (;;) {
      step();
      const auto news = sender.value().take_news();
      if (news && news->event == ImageEvent::kCaptured) return {guest.live, table};
    }
  }
  State save(uint64_t batch) {
    State state = capture(batch);
    while (store.status().saved_ticket != batch) step();
    store.step(now);  // it hears that the checkpoint has been cleared
    return state;
  }
  std::optional<State> load() {
    guest.write(5000, Buffer(9000, 0xee));  // a new guest has pages of its own
    Loader loader({guest, no_link, WorkerPool::alone(), 1}, journals, std::nullopt);
    while (loader.step(now).until <= now) {
    }
    loader.hand_over();
    if (loader.take_news().value().failure) return std::nullopt;
    table = keeping.take_loaded_connections().table;
    return State{guest.live, table};
  }

  Store store;
  checkpoint::TestImage guest{kPages};
  MemoryDisk unused;
  Keeping keeping{{.promise_disk = unused, .log_disk = unused, .store = &store}};
  Journals journals{keeping, guest};
  Journal& journal = *journals.own();
  checkpoint::NoLink no_link;
  std::optional<ImageSender> sender;
  Table table;
  std::vector<Row> rows;
  std::optional<Position> cleared;  // by default, all that has been saved
  Time now{1h};
};

class StoreTest : public testing::Test {
 protected:
  // Leaves checkpoint `last` on the disk.
  State fill(uint64_t last, uint64_t lineage = kLineage) {
    Machine machine(disk_, kKey, lineage);
    machine.serve_alone();
    State state;
    for (uint64_t batch = 1; batch <= last; ++batch) {
      for (int count = 0; count < 6; ++count) machine.write(random_);
      state = machine.save(batch);
    }
    return state;
  }
  void lose_power() {
    disk_.lose_power([&](uint64_t bound) { return random_() % bound; });
  }
  // What a restart would serve, with its batch.
  std::optional<std::pair<uint64_t, State>> recover(MemoryDisk disk) {
    Machine machine(disk);
    const Found found = machine.found();
    const auto state = found.condition == Condition::kWhole ? machine.load() : std::nullopt;
    if (!state) return std::nullopt;
    return std::pair(found.mark.position.batch, *state);
  }

  MemoryDisk disk_;
  std::mt19937_64 random_{1};
};

TEST_F(StoreTest, ACommitOfALaterEpochGivesUpNoWayBackFromThisOne) {
  Machine machine(disk_);
  machine.store.keep_way_back();
  machine.store.open(kLineage);
  machine.drain();
  machine.serve_alone();
  machine.cleared = {0, 1, 1};
  for (uint64_t batch = 1; batch <= 100; ++batch) {
    for (int count = 0; count < 20; ++count) machine.write(random_);
    machine.save(batch);
  }
  auto first_file_once_cleared = [&](Position commit) {
    machine.cleared = commit;
    for (int count = 0; count < 10; ++count) machine.step();
    return std::ranges::min(disk_.list());
  };
  const std::string first = std::ranges::min(disk_.list());
  EXPECT_EQ(first_file_once_cleared({0, 2, 200}), first);
  EXPECT_NE(first_file_once_cleared({0, 1, 100}), first);
}

TEST_F(StoreTest, TakesMoreRowsThanAFrameHolds) {
  Machine machine(disk_);
  machine.serve_alone();
  machine.rows.assign(kMaxFrameBodyBytes / sizeof(Row) + 1, {99, 1, 1});
  apply_row(machine.rows.back(), machine.table);
  machine.write(random_);
  const State state = machine.save(1);
  machine.rows.assign(kMaxFrameBodyBytes / sizeof(Row) + 1, {99, 1, 1});
  machine.save(2);
  EXPECT_TRUE(recover(disk_) == std::pair(uint64_t{2}, state));
}

TEST_F(StoreTest, NoSyncedCheckpointIsLostOrTornWheneverThePowerFails) {
  std::map<uint64_t, State> states;
  uint64_t batch = 0;
  uint64_t saved = 0;
  uint64_t bases = 0;
  for (int life = 0; life < 600; ++life) {
    Machine machine(disk_);
    const Found found = machine.found();
    if (saved > 0 || found.condition != Condition::kEmpty) {
      ASSERT_EQ(found.condition, Condition::kWhole) << found.detail;
      ASSERT_GE(found.mark.position.batch, saved);
      ASSERT_EQ(found.description, "as of " + std::to_string(found.mark.position.batch));
      // A machine that joins its service again leaves its own checkpoint unread.
      if (life % 4 != 0) {
        ASSERT_TRUE(machine.load() == states.at(found.mark.position.batch));
      }
    }
    machine.serve_alone();
    for (uint64_t turns = random_() % 400; turns > 0; --turns) {
      const uint64_t choice = random_() % 100;
      if (choice < 30) {
        machine.write(random_);
      } else if (choice < 38) {
        ++batch;
        states[batch] = machine.capture(batch);
      } else if (choice == 38) {
        disk_.fails = random_() % 4 == 0;
      } else {
        machine.step();
      }
    }
    saved = std::max(saved, machine.store.status().saved_ticket);
    bases += machine.store.status().bases;
    std::erase_if(states, [&](const auto& each) { return each.first < saved; });
    disk_.fails = false;
    if (life % 5 != 0) lose_power();  // or else only the process has ended
  }
  EXPECT_GT(saved, 5000);
  EXPECT_GT(bases, 300);
}

TEST_F(StoreTest, StaysWithinThreeImagesAndItsSlack) {
  Machine machine(disk_);
  machine.serve_alone();
  machine.guest.write(0, Buffer(kImageBytes, 1));
  uint64_t most = 0;
  for (uint64_t batch = 1; batch < 2000; ++batch) {
    machine.guest.write(random_() % kImageBytes, Buffer{static_cast<uint8_t>(batch | 1)});
    machine.save(batch);
    most = std::max(most, disk_.used_bytes());
  }
  EXPECT_GT(machine.store.status().bases, 50);
  // Padding adds half to a base in frames this small, and a sixtieth to one in real frames.
  EXPECT_LT(most, 3 * kImageBytes + kImageBytes / 2 + 3 * kSmall.slack_bytes);
}

TEST_F(StoreTest, PagesThatAreFreedPutNoCompactionOff) {
  constexpr checkpoint::PageNumber kManyPages = 1000;
  Machine machine(disk_);
  Buffer shadow(kManyPages * kPageBytes);
  Journal journal(machine.store, shadow);
  journal.keep_only({});
  for (checkpoint::PageNumber page = 1; page < kManyPages; ++page) {
    std::fill_n(&shadow[(page - 1) * kPageBytes], kPageBytes, 0);
    std::fill_n(&shadow[page * kPageBytes], kPageBytes, 1);
    for (auto each : {page - 1, page}) journal.note(each, checkpoint::kAllLines, {});
    machine.store.describe(machine.manifest(page));
    journal.commit();
    do {
      machine.step();
      journal.step(machine.now);
    } while (machine.store.status().saved_ticket != page);
  }
  EXPECT_LT(disk_.used_bytes(), 4 * kSmall.slack_bytes);
}

TEST_F(StoreTest, LittleQueuesBehindADiskThatHangsAndNothingIsLostOnceItWakes) {
  Machine machine(disk_);
  machine.serve_alone();
  machine.save(1);
  machine.store.insist(false);
  constexpr uint64_t kLast = 5000;
  for (uint64_t batch = 2; batch < kLast; ++batch) {
    machine.rows = {{batch, 1, batch}, {batch - 2, batch % 500 == 0 ? 1U : 0U, 7}};
    for (const Row& row : machine.rows) apply_row(row, machine.table);
    machine.store.describe(machine.manifest(batch));
    machine.journal.commit();
  }
  size_t steps = 0;
  while (machine.store.step(machine.now) <= machine.now) ++steps;
  EXPECT_LT(steps, 2 * kSmall.max_queued_jobs);
  const uint64_t written_bytes = machine.store.status().written_bytes;
  const State state = machine.save(kLast);
  EXPECT_LT(machine.store.status().written_bytes - written_bytes, kLast * sizeof(Row) / 4);
  EXPECT_TRUE(recover(disk_) == std::pair(kLast, state));
}

TEST_F(StoreTest, ABackupSavesWhatItInstallsAndItsPrimarySavesThroughTheResync) {
  MemoryDisk backups_disk;
  Machine primary(disk_);
  Machine backup(backups_disk);
  primary.serve_alone();
  primary.guest.write(0, Buffer(kImageBytes, 1));
  primary.save(1);

  checkpoint::TestLink near(1ms);
  checkpoint::TestLink far(1ms);
  near.peer = &far;
  far.peer = &near;
  primary.serve(near);
  checkpoint::ImageReceiver receiver({backup.guest, far, WorkerPool::alone(), 1}, true, nullptr);
  auto step = [&] {
    primary.step();
    backup.step();
    receiver.step(backup.now);
  };
  uint64_t batch = 1;
  while (batch < 20) {
    step();
    primary.write(random_);
    const State state = primary.save(++batch);
    ASSERT_TRUE(recover(disk_) == std::pair(batch, state));
  }
  for (uint64_t checkpoint = 1; checkpoint < 20; ++checkpoint) {
    primary.write(random_);
    ImageSender& sender = primary.sender.value();
    sender.prepare_cut();
    while (sender.state() != ImageSender::State::kReady) step();
    Manifest manifest = primary.manifest(++batch);
    primary.store.describe(manifest);
    sender.capture(checkpoint);
    while (receiver.state() != checkpoint::ImageReceiver::State::kArrived) step();
    manifest.rows.clear();
    for (const auto& [tuple, row] : primary.table) manifest.rows.push_back(row);
    manifest.replaces_table = true;
    backup.store.describe(manifest);
    receiver.install();
    while (backup.store.status().saved_ticket != batch ||
           primary.store.status().saved_ticket != batch) {
      step();
    }
    const std::pair expected(batch, State{primary.guest.live, primary.table});
    ASSERT_TRUE(recover(disk_) == expected);
    ASSERT_TRUE(recover(backups_disk) == expected);
  }
}

TEST_F(StoreTest, AChangedByteIsFoundOrElseLiesInTheLastCheckpointOrInNone) {
  const State last = fill(12);
  int refused = 0;
  for (const auto& [name, file] : disk_.files) {
    for (size_t at = 0; at < file.bytes.size(); at += at % kBlockBytes < 256 ? 32 : 1280) {
      MemoryDisk damaged = disk_;
      damaged.files[name].bytes[at] ^= 1;
      const auto found = recover(damaged);
      refused += found ? 0 : 1;
      ASSERT_TRUE(!found || found->first == 11 || *found == std::pair(uint64_t{12}, last))
          << name << " at " << at;
    }
  }
  EXPECT_GT(refused, 100);
}

TEST_F(StoreTest, TellsEmptyForeignAndDamagedDisksApart) {
  EXPECT_EQ(Machine(disk_).found().condition, Condition::kEmpty);
  fill(3);
  EXPECT_EQ(Machine(disk_, kKey, kLineage + 1).found().condition, Condition::kForeign);
  disk_.files.begin()->second.bytes[100] ^= 1;
  EXPECT_EQ(Machine(disk_).found().condition, Condition::kDamaged);
}

TEST_F(StoreTest, AMissingSegmentIsDamage) {
  fill(40);
  ASSERT_GT(disk_.files.size(), 1);
  disk_.files.erase(disk_.files.begin());
  EXPECT_EQ(Machine(disk_).found().condition, Condition::kDamaged);
}

TEST_F(StoreTest, AWrongKeyHarmsNothing) {
  const State state = fill(3);
  const uint64_t used = disk_.used_bytes();
  Machine machine(disk_, Key{9});
  EXPECT_EQ(machine.found().condition, Condition::kWrongKey);
  machine.serve_alone();
  machine.write(random_);
  machine.capture(4);
  for (int count = 0; count < 100; ++count) machine.step();
  EXPECT_EQ(disk_.used_bytes(), used);
  EXPECT_TRUE(recover(disk_) == std::pair(uint64_t{3}, state));
}

TEST_F(StoreTest, AnotherLineageStaysUntilAnOperatorHasEndedIt) {
  const State state = fill(3);
  fill(30, kLineage + 1);
  EXPECT_TRUE(recover(disk_) == std::pair(uint64_t{3}, state));
  Machine machine(disk_);
  machine.store.open(kLineage + 1, {kLineage});
  machine.drain();
  EXPECT_EQ(machine.found().condition, Condition::kWhole);
  EXPECT_EQ(Machine(disk_).found().condition, Condition::kForeign);
}

TEST_F(StoreTest, AnEndedLineageStaysUntilTheDiskHasACheckpointOfTheNext) {
  const State state = fill(3);
  Machine machine(disk_, kKey, kLineage + 1);
  machine.store.open(kLineage + 1, {kLineage});
  machine.drain();
  EXPECT_EQ(machine.found().condition, Condition::kEmpty);
  machine.serve_alone();
  for (int count = 0; count < 1000; ++count) machine.step();
  machine.store.note_paired(kLineage + 1);  // but this disk is about to have it too
  for (int count = 0; count < 1000; ++count) machine.step();
  EXPECT_TRUE(recover(disk_) == std::pair(uint64_t{3}, state));
  machine.save(1);
  machine.drain();
  EXPECT_FALSE(recover(disk_));
}

TEST_F(StoreTest, AnEndedLineageMakesRoomOnlyOnceTwoReplicasHoldTheNext) {
  const State state = fill(30);
  disk_.capacity_bytes = disk_.used_bytes();
  Machine machine(disk_, kKey, kLineage + 1);
  machine.store.open(kLineage + 1, {kLineage});
  machine.drain();
  machine.serve_alone();
  machine.store.note_paired(kLineage);
  uint64_t batch = 0;
  const auto serve = [&] {
    machine.write(random_);
    machine.capture(++batch);
    for (int count = 0; count < 200; ++count) machine.step();
  };
  while (batch < 20) serve();
  EXPECT_NE(machine.store.status().trouble, "");
  EXPECT_TRUE(recover(disk_) == std::pair(uint64_t{30}, state));
  machine.store.note_paired(kLineage + 1);
  while (machine.store.status().saved_ticket == 0 && batch < 100) serve();
  EXPECT_NE(machine.store.status().saved_ticket, 0);
  EXPECT_FALSE(recover(disk_));
}

TEST_F(StoreTest, ACopyThatNoCheckpointCompletesNeverReplacesTheLast) {
  const State state = fill(3);
  Machine spare(disk_);
  spare.serve_alone();
  for (int count = 0; count < 3000; ++count) {
    spare.write(random_);
    for (int steps = 0; steps < 10; ++steps) spare.step();
  }
  EXPECT_GT(spare.store.status().bases, 5);
  EXPECT_LT(disk_.used_bytes(), 6 * (kImageBytes + kSmall.slack_bytes));
  lose_power();
  EXPECT_TRUE(recover(disk_) == std::pair(uint64_t{3}, state));
}

TEST_F(StoreTest, AFullDiskSaysSoKeepsItsCheckpointAndRecoversWithRoom) {
  Machine machine(disk_);
  machine.serve_alone();
  machine.write(random_);
  const State first = machine.save(1);
  disk_.capacity_bytes = disk_.used_bytes();
  machine.write(random_);
  machine.capture(2);
  for (int count = 0; count < 100; ++count) machine.step();
  EXPECT_THAT(machine.store.status().trouble, testing::HasSubstr("No space"));
  EXPECT_EQ(machine.store.status().saved_ticket, 1);
  EXPECT_TRUE(recover(disk_) == std::pair(uint64_t{1}, first));

  disk_.capacity_bytes = UINT64_MAX;
  for (int count = 0; count < 1000; ++count) machine.step();
  const State third = machine.save(3);
  EXPECT_EQ(machine.store.status().trouble, "");
  EXPECT_TRUE(recover(disk_) == std::pair(uint64_t{3}, third));
}

TEST_F(StoreTest, ADiskThatFailedAsItWasOpenedLaterGetsTheWholeTable) {
  fill(1);
  disk_.fails = true;
  Machine machine(disk_);
  machine.serve_alone();
  for (int count = 0; count < 10; ++count) machine.write(random_);
  machine.capture(2);
  for (int count = 0; count < 100; ++count) machine.step();
  disk_.fails = false;
  for (int count = 0; count < 1000; ++count) machine.step();
  const State state = machine.save(3);
  EXPECT_TRUE(recover(disk_) == std::pair(uint64_t{3}, state));
}

TEST_F(StoreTest, AStoreThatLosesAnOlderSegmentIsWrittenAnew) {
  fill(1);
  const std::string oldest = disk_.list().front();
  Machine machine(disk_);
  machine.load();
  machine.serve_alone();
  machine.save(2);
  disk_.remove(oldest);
  machine.now += 1s;
  machine.capture(3);
  for (int count = 0; count < 1000; ++count) machine.step();
  const State state = machine.save(4);
  EXPECT_TRUE(recover(disk_) == std::pair(uint64_t{4}, state));
}

TEST_F(StoreTest, ADiskThatIsNotAwaitedCatchesUpThoughEachStepChangesMoreThanAFrame) {
  Machine machine(disk_);
  machine.serve_alone();
  machine.save(1);
  machine.store.insist(false);
  std::ranges::fill(machine.guest.image().shadow, 1);
  checkpoint::PageNumber page = 0;
  for (uint64_t batch = 2; batch < 30; ++batch) {
    for (size_t left = batch == 2 ? kPages : 3; left > 0; --left)
      machine.journal.note(page++ % kPages, checkpoint::kAllLines, {});
    machine.store.describe(machine.manifest(batch));
    machine.journal.commit();
    machine.journal.step(machine.now);
    machine.drain();
  }
  EXPECT_GT(machine.store.status().saved_ticket, 1);
}

TEST_F(StoreTest, ACheckpointThatBeginsALogIsCommittedWithoutAnotherChange) {
  Machine machine(disk_);
  machine.journal.keep_only({{0, kPages}});
  machine.store.describe(machine.manifest(1));
  machine.journal.commit();
  ASSERT_TRUE(machine.journal.holds_shadow());
  for (Time next = machine.now; machine.journal.holds_shadow(); machine.drain()) {
    ASSERT_NE(next, Time::max());
    next = machine.journal.step(next);
  }
  EXPECT_EQ(machine.store.status().saved.batch, 1);
}

TEST_F(StoreTest, ABusyStoreRestsBetweenCompactions) {
  constexpr uint64_t kBatches = 250;
  Machine machine(disk_);
  machine.serve_alone();
  uint64_t while_compacting = 0;
  for (uint64_t batch = 1; batch <= kBatches; ++batch) {
    machine.guest.write(batch % kPages * kPageBytes, Buffer(kPageBytes, batch));
    machine.save(batch);
    while_compacting += machine.store.status().writes_base ? 1 : 0;
  }
  support::known_bug(319, [&] { EXPECT_LT(while_compacting, kBatches / 2); });
}

TEST_F(StoreTest, WritesAFirstImageOnce) {
  Machine machine(disk_);
  machine.guest.write(0, Buffer(kImageBytes, 1));
  machine.serve_alone();
  machine.save(1);
  EXPECT_LT(machine.store.status().written_bytes, 2 * kImageBytes);  // with its padding
}

TEST_F(StoreTest, AWordThatChangesTakesFarLessThanItsLine) {
  constexpr size_t kLines = 256;
  Machine machine(disk_);
  machine.serve_alone();
  machine.save(1);
  const uint64_t before_bytes = machine.store.status().written_bytes;
  for (size_t line = 0; line < kLines; ++line)
    machine.guest.write(2 * line * kLineBytes + line % kLineBytes, Buffer{1});
  const State state = machine.save(2);
  EXPECT_EQ(machine.store.status().written_bytes - before_bytes, kBlockBytes);
  EXPECT_TRUE(recover(disk_) == std::pair(uint64_t{2}, state));
}

TEST_F(StoreTest, NothingThatItWasGivenCanBeReadFromTheDisk) {
  const std::string card = "4000000000000010";
  Machine machine(disk_);
  machine.serve_alone();
  machine.guest.write(640, Buffer(card.begin(), card.end()));
  machine.save(1);
  ASSERT_FALSE(disk_.files.empty());
  for (const auto& [name, file] : disk_.files) {
    const std::string text(file.bytes.begin(), file.bytes.end());
    EXPECT_EQ(text.find(card), std::string::npos);
    EXPECT_EQ(text.find("as of"), std::string::npos);
  }
}

std::filesystem::path sample_of(uint32_t version) {
  return std::filesystem::path(SAMPLES) / std::to_string(version);
}

// The files in samples/ were written by the release that brought in their version, and never
// change.
TEST_F(StoreTest, OpensASampleOfEachVersion) {
  State expected{Buffer(kImageBytes), {{5, {5, 6, 7}}}};
  std::fill_n(&expected.image[kPageBytes], 100, 1);
  expected.image[3 * kPageBytes + 70] = 2;
  for (uint32_t version = 1; version <= kFormatVersion; ++version) {
    SCOPED_TRACE("Version " + std::to_string(version) + ": see docs/internals/compatibility.md.");
    MemoryDisk disk;
    for (const auto& path : std::filesystem::directory_iterator(sample_of(version))) {
      std::ifstream file(path.path(), std::ios::binary);
      disk.create(path.path().filename(), Buffer(std::istreambuf_iterator<char>(file), {}));
    }
    Machine machine(disk);
    ASSERT_EQ(machine.found().mark, (Mark{{0, 1, 2}, 20, 5}));
    EXPECT_EQ(machine.found().description, "as of 2");
    EXPECT_TRUE(machine.load() == expected);
  }
}

// Run by hand, and only for a version that has not been released.
TEST_F(StoreTest, DISABLED_WritesTheSampleOfThisVersion) {
  Machine machine(disk_);
  machine.serve_alone();
  machine.guest.write(kPageBytes, Buffer(100, 1));
  machine.rows.push_back({5, 6, 7});
  machine.save(1);
  machine.guest.write(3 * kPageBytes + 70, Buffer{2});
  machine.save(2);
  const std::filesystem::path folder = sample_of(kFormatVersion);
  remove_all(folder);
  create_directory(folder);
  for (const auto& [name, file] : disk_.files) {
    EXPECT_TRUE(std::ofstream(folder / name, std::ios::binary)
                << std::string(file.bytes.begin(), file.bytes.end()));
  }
}

}  // namespace
}  // namespace abreast::store
