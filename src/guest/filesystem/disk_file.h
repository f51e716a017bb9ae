// Open files on this machine's disk: those that are only read, and logs. The image holds their
// paths and positions, and each machine opens its own copy when it needs to.
#pragma once

#include "guest/filesystem/place.h"

namespace abreast::guest {

// These give a descriptor.

// The image also holds the file's signature. A machine whose copy has another one reads nothing
// from it, and tells its host that it can't be the twin.
long open_disk_file(const Place& place, int flags);
long open_log(const Place& place, int flags, mode_t mode);

// Call after a park. The first time, checks every open file, so that a machine that joins is found
// out at once. It opens later ones for itself.
void check_open_files();

}  // namespace abreast::guest
