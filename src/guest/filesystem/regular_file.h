// Opening regular files, and how one comes to be in the image.
#pragma once

#include "guest/filesystem/place.h"

namespace abreast::guest {

// These give a descriptor. The first needs the node to be in the image if `flags` allow writing.
long open_regular_file(Node& node, int flags);
// For reading what the disk has at `place`.
long open_disk_file(const Place& place, int flags);
// For a copy, made now, of one of the kernel's reports under /proc or /sys.
long open_report(const Place& place, int flags);

// For a file on the disk, these do the long part of reading or of changing it, as a LongCall.
// Unless they give null, keep what they give, and find the place again: it may have changed.
// The first fails if the next machine could not read the file.
long read_ahead(const Place& place, HeldNode& prepared);
HeldNode copy_ahead(const Place& place);

// Makes something new at `place`, where there is nothing.
long create_node(Place& place, mode_t mode);
// Copies the disk's file or link into the image, so that it can be changed. It may be there
// already. Whatever has the file open or mapped follows it. With `emptied`, its bytes are dropped.
long copy_into_image(Place& place, bool emptied = false);

}  // namespace abreast::guest
