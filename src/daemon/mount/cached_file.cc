#include "daemon/mount/cached_file.h"

#include <fcntl.h>
#include <sys/stat.h>

namespace abreast::daemon {
namespace {

// How Linux names an inode of FUSE's to open_by_handle_at().
struct InodeHandle {
  uint32_t bytes = 3 * sizeof(uint32_t);
  int type = 0x81;  // FILEID_INO64_GEN
  uint32_t high = 0;
  uint32_t low = 0;
  uint32_t generation = 0;
};

std::optional<int64_t> size_of(const Descriptor& file, int flags) {
  struct statx status {};
  if (statx(file.get(), "", AT_EMPTY_PATH | flags, STATX_SIZE, &status) != 0) return std::nullopt;
  return status.stx_size;
}

}  // namespace

Descriptor open_root(const std::filesystem::path& volume, io::MountId mount, int flags) {
  Descriptor root(open(volume.c_str(), flags | O_DIRECTORY | O_CLOEXEC));
  struct statx status {};
  statx(root.get(), "", AT_EMPTY_PATH | AT_STATX_DONT_SYNC, STATX_MNT_ID, &status);
  return status.stx_mnt_id == mount ? std::move(root) : Descriptor();
}

Descriptor find_inode(const Descriptor& root, uint64_t inode) {
  InodeHandle handle{.high = static_cast<uint32_t>(inode >> 32),
                     .low = static_cast<uint32_t>(inode)};
  return Descriptor(
      open_by_handle_at(root.get(), reinterpret_cast<file_handle*>(&handle), O_PATH | O_CLOEXEC));
}

std::optional<int64_t> last_known_size(const Descriptor& file) {
  return size_of(file, AT_STATX_DONT_SYNC);
}

std::optional<int64_t> ask_for_size(const Descriptor& file) { return size_of(file, 0); }

}  // namespace abreast::daemon
