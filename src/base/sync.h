#pragma once

#include <fcntl.h>

#include <cstdio>
#include <filesystem>

#include "base/descriptor.h"

namespace abreast {

// Waits until a file's bytes, or a folder's names, would outlast a power cut. False if they may
// not.
inline bool sync_to_disk(const std::filesystem::path& path) {
  const Descriptor file(open(path.c_str(), O_RDONLY | O_CLOEXEC));
  return file && fsync(file.get()) == 0;
}

// Keeps a file's blocks its own, though it loses its name. ext4 with `data=writeback` would discard
// or reuse them at once, and a power cut before the folder's sync would bring the file back ruined.
// journal/a-replaced-file-lost-its-blocks.md
inline Descriptor hold_blocks(const std::filesystem::path& path) {
  return Descriptor(open(path.c_str(), O_PATH | O_NOFOLLOW | O_CLOEXEC));
}

// `file` has its old bytes or the draft's, whenever the power fails. False, with errno, unless it
// has the draft's for good.
inline bool replace_on_disk(const std::filesystem::path& draft, const std::filesystem::path& file) {
  const Descriptor old = hold_blocks(file);
  return sync_to_disk(draft) && std::rename(draft.c_str(), file.c_str()) == 0 &&
         sync_to_disk(file.has_parent_path() ? file.parent_path() : ".");
}

}  // namespace abreast
