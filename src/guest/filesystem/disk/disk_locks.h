// Has each machine's kernel hold the server's locks on that machine's files, so that they and other
// programs' exclude each other.
//
// The locks themselves are in the image, and the kernel's are made to follow them. Those are all
// shared, since the server only reads such a file, and two builds of it may run on one machine.
#pragma once

#include <fcntl.h>

#include "guest/filesystem/node.h"

namespace abreast::guest::disk_locks {

// Each node must be on the disk. `locks` is one of its two sets.

// Just before `range` is set in `locks`. Gives -EAGAIN if another program is in the way, and
// -ENOLCK if the server has locks on too many such files.
[[nodiscard]] long take(Node& node, const RangeLocks& locks, const RangeLocks::Range& range);
// After any change to the node's locks.
void follow(Node& node);
// Whether the last change to this machine's copy, if there was one, may have been made while the
// server had a lock that this kernel didn't yet hold. It can have had that from another machine.
bool may_have_been_bypassed(Node& node);
// As F_GETLK, for other programs' locks.
std::optional<struct flock> find_conflict(Node& node, const RangeLocks::Range& wanted);

// Call after a park, or in one: it writes nothing to the image. A lock that another program has in
// the way is tried again the next time.
void follow_image();

}  // namespace abreast::guest::disk_locks
