// These throw Error, which names `path`.
#pragma once

#include <unistd.h>

#include <algorithm>

#include "base/bytes.h"
#include "base/error.h"

namespace abreast::disk {

inline void write_all(int fd, Bytes bytes, const std::string& path) {
  while (!bytes.empty()) {
    const ssize_t count = write(fd, bytes.data(), bytes.size());
    if (count < 0 && errno != EINTR) or_throw(count, "write " + path);
    bytes = bytes.subspan(std::max<ssize_t>(count, 0));
  }
}

// Says whether the file has that many bytes there.
inline bool read_all(int fd, uint64_t offset, MutableBytes bytes, const std::string& path) {
  while (!bytes.empty()) {
    const ssize_t count = pread(fd, bytes.data(), bytes.size(), offset);
    if (count == 0) return false;
    if (count < 0 && errno == EINTR) continue;
    if (count < 0) or_throw(count, "read " + path);
    bytes = bytes.subspan(count);
    offset += count;
  }
  return true;
}

}  // namespace abreast::disk
