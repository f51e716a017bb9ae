// Lists folders: what the disk has in them, with the image's changes, in the order of the names.
#pragma once

#include "guest/filesystem/place.h"

namespace abreast::guest {

// Gives a descriptor. The list is made when its start is read, and kept in the image, since each
// machine's disk has its own order and its own way to mark a position.
long open_folder(const Place& place, int flags);
// 0 or -ENOTEMPTY, unless it can't be read.
long check_empty(const Place& folder);

}  // namespace abreast::guest
