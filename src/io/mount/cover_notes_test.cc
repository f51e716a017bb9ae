#include "io/mount/cover_notes.h"

#include <gtest/gtest.h>

#include <fstream>
#include <thread>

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
  Files mount(bool was_covered = false) { return notes_.files_left_out(disk_, disk_, was_covered); }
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

}  // namespace
}  // namespace abreast::io
