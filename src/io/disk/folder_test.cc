#include "io/disk/folder.h"

#include <gmock/gmock.h>
#include <poll.h>
#include <sys/inotify.h>
#include <sys/stat.h>
#include <sys/syscall.h>

#include <fstream>

#include "base/error.h"
#include "base/sync.h"
#include "base/time.h"
#include "io/disk/open_files.h"
#include "io/disk/ring_thread.h"
#include "protocol/store/segment.h"

// Tells of a file's end, when the file system is free to discard its blocks.
static std::atomic<int> end_of_file = -1;
static std::atomic<int> folder_syncs_before_end = 0;

static bool file_has_ended() {
  pollfd watch{end_of_file, POLLIN, 0};
  return poll(&watch, 1, 0) == 1;
}

// In place of the C library's.
extern "C" int fsync(int fd) {
  const int result = static_cast<int>(syscall(SYS_fsync, fd));
  struct stat facts {};
  if (fstat(fd, &facts) == 0 && S_ISDIR(facts.st_mode) && !file_has_ended())
    ++folder_syncs_before_end;
  return result;
}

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
  // If `change` frees that file before the folder's sync, a power cut may bring it back as zeros.
  void expect_sync_before_end(const std::string& name, const std::function<void()>& change) const {
    const Descriptor watch(inotify_init1(IN_CLOEXEC));
    ASSERT_GE(inotify_add_watch(watch.get(), (path_ / name).c_str(), IN_DELETE_SELF), 0);
    end_of_file = watch.get();
    folder_syncs_before_end = 0;
    change();
    EXPECT_TRUE(comes_true(file_has_ended));
    EXPECT_GT(folder_syncs_before_end, 0);
    end_of_file = -1;
  }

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

TEST_F(FolderTest, ASyncWritesAllThatWasAppendedOverWhatAReaderHasCached) {
  Folder folder(path_);
  folder.create("old", Buffer(kFileBytes, 7));
  folder.remove("old");
  ASSERT_TRUE(comes_true([&] { return folder.blank_bytes() == kFileBytes; }));
  Buffer expected(store::kBlockBytes, 1);
  folder.create("log", expected);
  Buffer bytes(kFileBytes);
  ASSERT_TRUE(folder.read("log", 0, bytes));
  for (const size_t blocks : {1, 7, 248, 600, 3}) {
    const Buffer more(blocks * store::kBlockBytes, static_cast<uint8_t>(blocks));
    folder.append("log", more);
    append(expected, more);
    if (blocks != 7 && blocks != 3) continue;
    folder.sync("log");
    bytes.resize(expected.size());
    ASSERT_TRUE(folder.read("log", 0, bytes));
    EXPECT_TRUE(bytes == expected);
  }
}

TEST_F(FolderTest, AReplacedFileKeepsItsBlocksUntilNoPowerCutCanBringItBack) {
  Folder folder(path_);
  folder.create("promise", Buffer{1});
  expect_sync_before_end("promise", [&] { folder.create("promise", Buffer{2}); });
  folder.create("next", Buffer{3});
  expect_sync_before_end("promise",
                         [&] { EXPECT_TRUE(replace_on_disk(path_ / "next", path_ / "promise")); });
}

TEST_F(FolderTest, SoDoesARemovedOneThatIsTooSmallForABlank) {
  Folder folder(path_);
  folder.create("small", Buffer{1});
  expect_sync_before_end("small", [&] { folder.remove("small"); });
}

TEST_F(FolderTest, ARemovedFileLosesItsHeaderAndIsOverwrittenByTheNext) {
  Folder folder(path_);
  folder.create("old", Buffer(kFileBytes, 7));
  folder.remove("old");
  ASSERT_TRUE(comes_true([&] { return folder.blank_bytes() == kFileBytes; }));
  folder.create("new", Buffer{1});
  folder.append("new", Buffer{2});
  folder.drop_cache("new");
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
