#pragma once

#include <fcntl.h>

#include <filesystem>

#include "base/descriptor.h"

namespace abreast {

// Waits until a file's bytes, or a folder's names, would outlast a power cut. False if they may
// not.
inline bool sync_to_disk(const std::filesystem::path& path) {
  const Descriptor file(open(path.c_str(), O_RDONLY | O_CLOEXEC));
  return file && fsync(file.get()) == 0;
}

}  // namespace abreast
