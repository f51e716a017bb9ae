#include "io/mount/mount_table.h"

#include <gtest/gtest.h>
#include <sched.h>
#include <sys/mount.h>

namespace abreast::io {
namespace {

TEST(MountTable, AMarkIsSeenFromAnotherNamespace) {  // bug 1208
  ASSERT_EQ(unshare(CLONE_NEWNS), 0);
  ASSERT_EQ(mount(nullptr, "/", nullptr, MS_REC | MS_PRIVATE, nullptr), 0);
  for (const char* place : {"/run", kCoveredFolders, "/run/served", "/run/ended"}) {
    std::filesystem::create_directory(place);
    ASSERT_EQ(mount("none", place, "tmpfs", 0, nullptr), 0);
  }
  const Descriptor mark = mark_as_served(mounts_at("/run/served").front());
  ASSERT_EQ(unshare(CLONE_NEWNS), 0);
  EXPECT_TRUE(is_served(mounts_at("/run/served").front()));
  EXPECT_FALSE(is_served(mounts_at("/run/ended").front()));
}

}  // namespace
}  // namespace abreast::io
