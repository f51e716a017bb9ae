// A command locks what it is writing, so that others can clear up after one that was killed.
#pragma once

#include <fcntl.h>
#include <sys/file.h>

#include <filesystem>

#include "base/descriptor.h"

namespace abreast::disk {

// Where `abreast restore` and `rewind` write, within a store's folder.
inline constexpr const char* kStagingFolder = "restoring";

// Of a file or a folder. A failure costs only room, and so is ignored.
inline void remove_if_abandoned(const std::filesystem::path& path) {
  const Descriptor file(open(path.c_str(), O_RDONLY | O_NOFOLLOW | O_NONBLOCK | O_CLOEXEC));
  std::error_code ignored;
  if (flock(file.get(), LOCK_EX | LOCK_NB) == 0) std::filesystem::remove_all(path, ignored);
}

// For a process that runs meanwhile. A command has locked the folder soon after it has made it.
inline void clear_up_staging(const std::filesystem::path& store) {
  constexpr std::chrono::seconds kLockedWithin{10};
  std::error_code missing;
  const auto changed_at = last_write_time(store / kStagingFolder, missing);
  if (!missing && std::chrono::file_clock::now() > changed_at + kLockedWithin)
    remove_if_abandoned(store / kStagingFolder);
}

}  // namespace abreast::disk
