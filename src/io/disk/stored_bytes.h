#pragma once

#include <string>

#include "base/bytes.h"

namespace abreast::disk {

// As read_all(), but a block that a failed write left without a place on the disk reads as zeros,
// as it would after a reboot. Until then ext4 may give an error for it. Any other error is thrown,
// since that block may have been synced.
bool read_stored(int fd, uint64_t offset, MutableBytes bytes, const std::string& path);

}  // namespace abreast::disk
