#pragma once

#include <dirent.h>
#include <fcntl.h>

#include <array>

#include "guest/core/kernel.h"
#include "guest/filesystem/path.h"

namespace abreast::guest {

// Like list_disk(), from where `fd` stands. It leaves that open. `path` is room to work in.
template <typename Visit>
long list_open_folder(long fd, std::string_view folder, Path& path, Visit visit) {
  alignas(dirent64) std::array<uint8_t, 2048> block;  // `visit` may list another
  long count = 0;
  while ((count = kernel(SYS_getdents64, fd, block.data(), block.size())) > 0) {
    for (long at = 0; at < count;) {
      const auto& record = *reinterpret_cast<const dirent64*>(&block[at]);
      at += record.d_reclen;
      std::string_view name = record.d_name;
      if (name == "." || name == "..") continue;
      path.cut_to(0);
      if (!path.append(folder) || !path.append("/") || !path.append(name)) path.cut_to(0);
      if (!visit(path, record)) return 0;
    }
  }
  return count;
}

// Calls `visit(path, record)` for all that this machine's disk has in `folder`, but for the dots,
// until that returns false. The path is empty if it would be too long.
template <typename Visit>
long list_disk(std::string_view folder, Visit visit) {
  Path path;
  if (!path.append(folder)) return -ENAMETOOLONG;
  long fd = kernel(SYS_open, path.for_kernel(), O_RDONLY | O_DIRECTORY);
  if (fd < 0) return fd;
  const long result = list_open_folder(fd, folder, path, visit);
  kernel(SYS_close, fd);
  return result;
}

}  // namespace abreast::guest
