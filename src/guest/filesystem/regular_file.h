// Opening regular files.
#pragma once

#include "guest/filesystem/place.h"

namespace abreast::guest {

// These give a descriptor. The first needs the node to be in the image if `flags` allow writing.
[[nodiscard]] long open_regular_file(Node& node, int flags);
// For a copy, made now, of one of the kernel's reports under /proc or /sys.
[[nodiscard]] long open_report(const Place& place, int flags);

// Appends what this machine has at that path now.
[[nodiscard]] long read_whole(const char* name, Node& copy);

}  // namespace abreast::guest
