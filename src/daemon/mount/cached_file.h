// Reaches a volume's files as Linux has them, for a thread that has called
// let_thread_use_volumes().
#pragma once

#include <filesystem>
#include <optional>

#include "base/descriptor.h"
#include "io/mount/mount_table.h"

namespace abreast::daemon {

// These give no descriptor on failure. The first also fails if another mount has hidden `mount`.
Descriptor open_root(const std::filesystem::path& volume, io::MountId mount, int flags);
// With O_PATH, which `root` must not have.
Descriptor find_inode(const Descriptor& root, uint64_t inode);

// What Linux goes by, and what the file server says when Linux asks it.
std::optional<int64_t> last_known_size(const Descriptor& file);
std::optional<int64_t> ask_for_size(const Descriptor& file);

}  // namespace abreast::daemon
