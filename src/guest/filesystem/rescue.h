// Copies into the image the open files that another program has replaced or removed on the disk.
//
// On Linux the server reads on in the old file. This machine still has a descriptor for that, but
// no other could open it, so the image must not go on depending on the disk for it.
#pragma once

namespace abreast::guest::rescue {

// Call before each cut. What is too much to copy at once is copied between the next batches.
void before_cut();
// Call when the server has opened a file on the disk.
void watch();

}  // namespace abreast::guest::rescue
