// A file that has been removed or moved takes writes and syncs as before, but no later process
// finds it.
#pragma once

#include <fcntl.h>
#include <sys/stat.h>

#include <string>
#include <tuple>

#include "base/descriptor.h"
#include "base/error.h"

namespace abreast::disk {

// Whether `path` still leads to that open file or folder. Throws Error if the disk can't tell.
inline bool is_still_named(const Descriptor& file, const std::string& path) {
  struct statx held {};
  struct statx named {};
  const int result = statx(AT_FDCWD, path.c_str(), AT_STATX_DONT_SYNC, STATX_INO, &named);
  if (result < 0 && errno == ENOENT) return false;
  if (result < 0 || statx(file.get(), "", AT_EMPTY_PATH | AT_STATX_DONT_SYNC, STATX_INO, &held) < 0)
    or_throw(-1, "find " + path);
  return std::tie(held.stx_dev_major, held.stx_dev_minor, held.stx_ino) ==
         std::tie(named.stx_dev_major, named.stx_dev_minor, named.stx_ino);
}

inline Error removed_while_in_use(const std::string& path) {
  return Error(path + " was removed or moved while it was in use, and must be written anew.");
}

}  // namespace abreast::disk
