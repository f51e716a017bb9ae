#pragma once

#include <dirent.h>
#include <fcntl.h>

#include "guest/core/kernel.h"
#include "guest/core/machine.h"
#include "guest/filesystem/path.h"

namespace abreast::guest {

// Calls `visit(path, record)` for all that this machine's disk has in `folder`, but for the dots.
// The path is empty if it would be too long. `visit` may not use the machine's read block.
template <typename Visit>
long list_disk(std::string_view folder, Visit visit) {
  Path path;
  if (!path.append(folder)) return -ENAMETOOLONG;
  long fd = kernel(SYS_open, path.for_kernel(), O_RDONLY | O_DIRECTORY);
  if (fd < 0) return fd;
  MutableBytes block = machine().read_block;
  long count = 0;
  while ((count = kernel(SYS_getdents64, fd, block.data(), block.size())) > 0) {
    for (long at = 0; at < count;) {
      const auto& record = *reinterpret_cast<const dirent64*>(&block[at]);
      at += record.d_reclen;
      std::string_view name = record.d_name;
      if (name == "." || name == "..") continue;
      path.cut_to(0);
      if (!path.append(folder) || !path.append("/") || !path.append(name)) path.cut_to(0);
      visit(path, record);
    }
  }
  kernel(SYS_close, fd);
  return count;
}

}  // namespace abreast::guest
