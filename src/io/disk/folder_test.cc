#include "io/disk/folder.h"

#include <gmock/gmock.h>

#include "base/error.h"

namespace abreast::disk {
namespace {

class FolderTest : public testing::Test {
 protected:
  ~FolderTest() override { std::filesystem::remove_all(root_); }

  const std::filesystem::path root_ =
      std::filesystem::path(testing::TempDir()) / ("folder-test-" + std::to_string(getpid()));
  const std::filesystem::path path_ = root_ / "store";
};

TEST_F(FolderTest, KeepsWhatItWasGivenForTheNextProcess) {
  {
    Folder folder(path_);
    folder.create("one", Buffer{1, 2});
    folder.create("two", Buffer{9});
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

TEST_F(FolderTest, ServesOneReplicaAtATime) {
  const Folder first(path_);
  EXPECT_THROW(Folder{path_}, Error);
}

}  // namespace
}  // namespace abreast::disk
