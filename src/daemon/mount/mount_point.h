// Puts a FUSE mount on a volume's path, and keeps the disk's folder within reach: see
// io/mount/mount_table.h.
//
// Nothing here ever uncovers that folder, whose files are stale. A mount whose process has ended
// stays, and gives ENOTCONN.
#pragma once

#include <filesystem>

#include "base/descriptor.h"
#include "io/launch/user.h"
#include "io/mount/mount_table.h"

namespace abreast::daemon {

struct Mount {
  Descriptor device;  // its /dev/fuse, which doesn't block
  io::MountId id;
  Descriptor mark;  // see io::mark_as_served()
};

// `volume` has no links or dots. If it is missing, it is made for `owner`. Throws Error.
Mount mount_volume(const std::filesystem::path& volume, launch::User owner);

// For a thread of the process that serves them. It and those that it starts are left only the
// standard descriptors and the log's.
void let_thread_use_volumes();

}  // namespace abreast::daemon
