#include "io/mount/cover_notes.h"

#include <fcntl.h>
#include <gtest/gtest.h>
#include <sys/mman.h>

#include <fstream>
#include <thread>

#include "base/descriptor.h"

namespace abreast::io {
namespace {

namespace fs = std::filesystem;
using Files = std::vector<fs::path>;

constexpr Duration kLongerThanATick = 20ms;

class CoverNotesTest : public testing::Test {
 protected:
  CoverNotesTest() { fs::create_directories(disk_ / "spool"); }
  ~CoverNotesTest() override { fs::remove_all(top_); }

  fs::path put(const char* name) {
    std::this_thread::sleep_for(kLongerThanATick);
    std::ofstream(disk_ / name, std::ios::app) << "job";
    std::this_thread::sleep_for(kLongerThanATick);
    return disk_ / name;
  }
  void fill(bool is_from_here, bool is_covered = false) {
    std::this_thread::sleep_for(kLongerThanATick);
    notes_.note_filling(disk_, is_from_here, is_covered);
  }
  Files mount(bool was_covered = false) { return notes_.left_out(disk_, disk_, was_covered).files; }
  // What this process is found to hold.
  Files held() {
    Files paths;
    for (const Holder& holder : notes_.left_out(disk_, disk_, true).holders) {
      EXPECT_EQ(holder.pid, getpid());
      paths.push_back(holder.path);
    }
    return paths;
  }
  void reboot() {
    for (const fs::path& file : fs::directory_iterator(top_ / "state-mount/cards")) {
      int64_t at = 0;
      std::ifstream(file) >> at;
      std::ofstream(file) << at << " an-earlier-boot";
    }
  }

  const fs::path top_ = fs::path(testing::TempDir()) / ("cover-" + std::to_string(getpid()));
  const fs::path disk_ = top_ / "disk";
  const CoverNotes notes_{top_ / "state", "cards"};
};

TEST_F(CoverNotesTest, WhatChangesAfterTheFillIsNamedUntilItHasGone) {
  put("rates");
  put("ledger");
  fill(true);
  const Files late{put("ledger"), put("spool/job")};
  EXPECT_EQ(mount(), late);
  EXPECT_EQ(mount(true), late);
  EXPECT_TRUE(notes_.awaits_look(disk_));
  for (const fs::path& file : late) fs::remove(file);
  EXPECT_EQ(mount(true), Files{});
  EXPECT_FALSE(notes_.awaits_look(disk_));
}

TEST_F(CoverNotesTest, SoIsAnOldFileThatIsMovedIn) {
  const fs::path old = put("../job");
  fill(true);
  fs::rename(old, disk_ / "job");
  EXPECT_EQ(mount(), Files{disk_ / "job"});
}

TEST_F(CoverNotesTest, OnlyAnotherFillFromThisDiskTakesItIn) {
  fill(false);
  const fs::path job = put("job");
  fill(false);
  EXPECT_EQ(mount(), Files{job});
  fill(true, true);
  EXPECT_EQ(mount(true), Files{});
}

TEST_F(CoverNotesTest, AMachineThatMissedTheFillGoesByItsLastMount) {
  put("rates");
  notes_.note_mounted();
  const fs::path job = put("job");
  EXPECT_EQ(mount(), Files{job});
}

TEST_F(CoverNotesTest, AFirstMountAndAnOperatorsOwnChangesPass) {
  put("rates");
  EXPECT_EQ(mount(), Files{});
  put("seed");
  EXPECT_EQ(mount(true), Files{});
  put("seed");
  EXPECT_EQ(mount(), Files{});
}

TEST_F(CoverNotesTest, WhatIsWrittenBetweenABootAndTheMountIsNamed) {
  put("rates");
  EXPECT_EQ(mount(), Files{});
  reboot();
  const fs::path job = put("job");
  EXPECT_EQ(mount(), Files{job});
}

TEST_F(CoverNotesTest, WhoeverCanStillWriteThereIsNamedByWhateverWayItCame) {
  const fs::path ledger = put("spool/ledger");
  fs::create_hard_link(ledger, top_ / "link");
  auto held_by_opening = [&](const fs::path& path, int flags) {
    const Descriptor file(open(path.c_str(), flags));
    return held();
  };
  EXPECT_EQ(held_by_opening(ledger, O_WRONLY), Files{ledger});
  EXPECT_EQ(held_by_opening(top_ / "link", O_RDWR), Files{ledger});
  EXPECT_EQ(held_by_opening(disk_ / "spool", O_RDONLY), Files{disk_ / "spool"});
  EXPECT_EQ(held_by_opening(ledger, O_RDONLY), Files{});
  EXPECT_EQ(held_by_opening(put("../other"), O_WRONLY), Files{});

  const fs::path before = fs::current_path();
  fs::current_path(disk_);
  EXPECT_EQ(held(), Files{disk_});
  fs::current_path(before);
  EXPECT_EQ(held(), Files{});
}

TEST_F(CoverNotesTest, SoIsOneThatHasOnlyAMappingLeft) {
  if (geteuid() != 0) GTEST_SKIP() << "Only root may follow a mapping to its file.";
  const fs::path ledger = put("ledger");
  void* mapping =
      mmap(nullptr, 1, PROT_WRITE, MAP_SHARED, Descriptor(open(ledger.c_str(), O_RDWR)).get(), 0);
  EXPECT_EQ(held(), Files{ledger});
  munmap(mapping, 1);
}

TEST_F(CoverNotesTest, WhatAHolderWritesIsNamedOnceItHasGoneUnlessAFillHasTakenItIn) {
  put("rates");
  std::ofstream ledger(put("ledger"), std::ios::app);
  EXPECT_EQ(held(), Files{disk_ / "ledger"});
  EXPECT_TRUE(notes_.awaits_look(disk_));
  put("early");
  EXPECT_EQ(mount(true), Files{disk_ / "early"});
  fill(true, true);
  ledger << "debit";
  ledger.close();
  EXPECT_EQ(mount(true), Files{disk_ / "ledger"});
}

}  // namespace
}  // namespace abreast::io
