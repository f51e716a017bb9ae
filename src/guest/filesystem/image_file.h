// Open files that the image holds, and how a file comes to be there.
#pragma once

#include "guest/filesystem/place.h"
#include "guest/filesystem/stored_file.h"

namespace abreast::guest {

// Gives a descriptor.
long open_image_file(Node& node, int flags);
// The same for a copy, made now, of one of the kernel's reports under /proc or /sys.
long open_report(const Place& place, int flags);

// Makes something new at `place`, in the place of whatever is there.
long create_node(Place& place, mode_t mode);
// Copies the disk's file or link into the image, so that it can be changed. It may be there
// already.
long copy_into_image(Place& place);

// MAP_SHARED. A file can have one such mapping at a time, which must be unmapped whole.
long share_file(Node& node, MutableBytes mapping, size_t offset);
// Call before any memory is unmapped, moved or replaced. Fails if that would split such a mapping.
long unshare_files(uintptr_t address, size_t bytes);
bool holds_shared_file(uintptr_t address, size_t bytes);

}  // namespace abreast::guest
