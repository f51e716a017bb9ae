// Open files that no second machine is known to have, and that `open` could not wait for: a server
// that has yet to get its first backup, or a new build in its trial, has nobody to ask.
//
// Each batch's report says whether there is one, and no commit counts meanwhile. A file stops being
// one when a backup has opened its own, when the image has a whole copy, or when it is closed.
#pragma once

#include "guest/filesystem/disk/disk_origin.h"

namespace abreast::guest::sole_files {

// For a file that is being opened.
void add(DiskOrigin& origin);
bool any();
// No backup has come for so long that a copy may take the memory that the server has left.
bool is_overdue(const DiskOrigin& origin);

}  // namespace abreast::guest::sole_files
