#include "io/disk/folder.h"

#include <gmock/gmock.h>

#include <fstream>

#include "base/error.h"
#include "base/time.h"
#include "io/disk/open_files.h"
#include "io/disk/ring_thread.h"
#include "protocol/store/segment.h"

namespace abreast::disk {
namespace {

constexpr size_t kFileBytes = 2 << 20;

bool comes_true(const std::function<bool()>& condition) {
  for (const Time end = Clock::now() + 60s; !condition(); std::this_thread::sleep_for(1ms)) {
    if (Clock::now() > end) return false;
  }
  return true;
}

class FolderTest : public testing::Test {
 protected:
  ~FolderTest() override { std::filesystem::remove_all(root_); }
  bool has_no_files() const { return std::filesystem::is_empty(path_); }

  const std::filesystem::path root_ =
      std::filesystem::path(testing::TempDir()) / ("folder-test-" + std::to_string(getpid()));
  const std::filesystem::path path_ = root_ / "store";
};

TEST_F(FolderTest, KeepsWhatItWasGivenForTheNextProcess) {
  {
    Folder folder(path_);
    folder.create("two", Buffer{9});
    folder.create("one", Buffer{1, 2});
    folder.append("one", Buffer{3});
    folder.sync("one");
    folder.remove("two");
  }
  Folder folder(path_);
  EXPECT_THAT(folder.list(), testing::ElementsAre("one"));
  EXPECT_EQ(folder.size("one"), 3);
  Buffer bytes(2);
  EXPECT_TRUE(folder.read("one", 1, bytes));
  EXPECT_EQ(bytes, (Buffer{2, 3}));
  EXPECT_FALSE(folder.read("one", 2, bytes));
  EXPECT_THROW(folder.read("two", 0, bytes), Error);
}

TEST_F(FolderTest, ARemovedFileLosesItsHeaderAndIsOverwrittenByTheNext) {
  Folder folder(path_);
  folder.create("old", Buffer(kFileBytes, 7));
  folder.remove("old");
  ASSERT_TRUE(comes_true([&] { return folder.blank_bytes() == kFileBytes; }));
  folder.create("new", Buffer{1});
  folder.append("new", Buffer{2});
  EXPECT_EQ(folder.size("new"), kFileBytes);
  Buffer bytes(3);
  EXPECT_TRUE(folder.read("new", 0, bytes));
  EXPECT_EQ(bytes, (Buffer{1, 2, 0}));
}

TEST_F(FolderTest, BlanksAreMadeOnRequestOutlastTheProcessAndAreGivenBack) {
  {
    Folder folder(path_);
    folder.keep_blanks(kFileBytes, 2 * kFileBytes);
    ASSERT_TRUE(comes_true([&] { return folder.blank_bytes() == kFileBytes; }));
  }
  Folder folder(path_);
  ASSERT_TRUE(comes_true([&] { return folder.blank_bytes() == kFileBytes; }));
  folder.keep_blanks(0, 0);
  EXPECT_TRUE(comes_true([&] { return has_no_files(); }));
}

TEST_F(FolderTest, ASegmentThatIsBeingSavedIsNotReused) {
  const std::string name = store::SegmentName{1, 1}.text();
  const Buffer contents(kFileBytes, 7);
  Folder folder(path_);
  folder.create(name, contents);
  OpenFiles saved = OpenFiles::segments_in(path_);
  folder.remove(name);
  ASSERT_TRUE(comes_true([&] { return has_no_files(); }));
  Buffer bytes(kFileBytes);
  EXPECT_TRUE(saved.read(name, 0, bytes));
  EXPECT_TRUE(bytes == contents);
}

TEST_F(FolderTest, ServesOneReplicaAtATime) {
  const Folder first(path_);
  EXPECT_THROW(Folder{path_}, Error);
  EXPECT_THROW(Folder(path_, Folder::MayBeFailing{}), Error);
}

TEST_F(FolderTest, OneThatIsMovedAwayFailsOnceAndIsMadeAnew) {
  Folder folder(path_);
  folder.create("old", Buffer{1});
  std::filesystem::rename(path_, root_ / "away");
  EXPECT_THROW(folder.create("next", Buffer{1}), Error);
  folder.create("new", Buffer{1});
  folder.sync("new");
  EXPECT_TRUE(exists(path_ / "new"));
  EXPECT_THROW(Folder{path_}, Error) << "it is locked again";
}

TEST_F(FolderTest, NoFileThatWasRemovedIsSynced) {
  Folder folder(path_);
  folder.create("segment", Buffer{1});
  RingFile ring(path_);
  ring.open("ring", store::kBlockBytes);
  for (const char* name : {"segment", "ring"}) std::filesystem::remove(path_ / name);
  EXPECT_THROW(folder.sync("segment"), Error);
  EXPECT_THROW(ring.sync(), Error);
}

TEST_F(FolderTest, OneThatCannotBeMadeFailsUntilItCan) {
  std::ofstream(root_) << "in the way";
  Folder folder(path_, Folder::MayBeFailing{});
  EXPECT_THROW(folder.list(), Error);
  std::filesystem::remove(root_);
  EXPECT_THAT(folder.list(), testing::IsEmpty());
  folder.create("one", Buffer{1});
}

}  // namespace
}  // namespace abreast::disk
