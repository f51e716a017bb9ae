#include "io/disk/stored_bytes.h"

#include <fcntl.h>
#include <linux/fiemap.h>
#include <linux/fs.h>
#include <sys/ioctl.h>

#include "io/disk/whole_transfers.h"
#include "protocol/store/segment.h"

namespace abreast::disk {

static bool has_no_place(int fd, uint64_t offset) {
  alignas(fiemap) std::array<std::byte, sizeof(fiemap) + sizeof(fiemap_extent)> room{};
  auto* map = reinterpret_cast<fiemap*>(room.data());
  map->fm_start = offset;
  map->fm_length = map->fm_extent_count = 1;
  return ioctl(fd, FS_IOC_FIEMAP, map) == 0 && map->fm_mapped_extents == 1 &&
         (map->fm_extents[0].fe_flags & FIEMAP_EXTENT_DELALLOC) != 0;
}

bool read_stored(int fd, uint64_t offset, MutableBytes bytes, const std::string& path) try {
  return read_all(fd, offset, bytes, path);
} catch (const Error&) {
  // Or a sound block fails with its neighbour.
  posix_fadvise(fd, 0, 0, POSIX_FADV_RANDOM);
  posix_fadvise(fd, 0, 0, POSIX_FADV_DONTNEED);
  while (!bytes.empty()) {
    const MutableBytes part =
        bytes.first(std::min(bytes.size(), store::kBlockBytes - offset % store::kBlockBytes));
    try {
      if (!read_all(fd, offset, part, path)) return false;
    } catch (const Error&) {
      if (!has_no_place(fd, offset)) throw;
      std::ranges::fill(part, 0);
    }
    offset += part.size();
    bytes = bytes.subspan(part.size());
  }
  return true;
}

}  // namespace abreast::disk
