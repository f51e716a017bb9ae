// Lists folders: what the disk and the image have in them, in the order of the names.
#pragma once

#include "guest/filesystem/node.h"

namespace abreast::guest {

// Gives a descriptor. The list is made when its start is read, and kept in the image, since each
// machine's disk has its own order and its own way to mark a position.
[[nodiscard]] long open_folder(Node& folder, int flags);

}  // namespace abreast::guest
