#include "cli/extraction.h"

#include <gmock/gmock.h>

#include "base/error.h"

namespace abreast::cli {
namespace {

namespace fs = std::filesystem;

struct stat own(mode_t mode) {
  struct stat status {};
  status.st_mode = mode | S_IRWXU;
  status.st_uid = getuid();
  status.st_gid = getgid();
  return status;
}

TEST(Extraction, MakesNothingOutsideItsFolder) {
  const fs::path root = fs::temp_directory_path() / ("abreast-extract-" + std::to_string(getpid()));
  fs::create_directories(root / "outside");
  Extraction extraction(root / "files");
  const std::string target = root / "outside";
  extraction.add("/link", own(S_IFLNK));
  extraction.write(0, Buffer(target.begin(), target.end()));
  for (const char* path : {"/link/file", "/link", "/../outside/file", "../outside/file", "/", ""}) {
    EXPECT_THROW(extraction.add(path, own(S_IFREG)), Error) << path;
    EXPECT_THROW(extraction.add_hard_link(path, "/link"), Error) << path;
  }
  EXPECT_EQ(fs::read_symlink(root / "files/link"), target);
  EXPECT_TRUE(fs::is_empty(root / "outside"));
  fs::remove_all(root);
}

}  // namespace
}  // namespace abreast::cli
