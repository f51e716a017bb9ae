#pragma once

#include <dirent.h>
#include <fcntl.h>

#include <array>

#include "guest/core/kernel.h"
#include "guest/filesystem/path.h"

namespace abreast::guest::disk {

// Calls `visit(path, record)` for all that `folder` has from where its `fd` stands, but for the
// dots, until that returns false. The path is empty if it would be too long.
template <typename Visit>
[[nodiscard]] long list(long fd, std::string_view folder, Visit visit) {
  Path path;
  alignas(dirent64) std::array<uint8_t, 2048> block;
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

}  // namespace abreast::guest::disk
