// Whether the server has asked for its files to be on the disk. With storage.mode = "fsync" only
// the answers after that wait for the disks.
#pragma once

#include <utility>

namespace abreast::guest::syncs {

inline bool is_unreported = false;

// Call it once the bytes are in the file, and before the call returns.
inline void note() { is_unreported = true; }
// The oldest open batch reports it. That is early enough, since no output leaves ahead of that one.
inline bool take() { return is_unreported && std::exchange(is_unreported, false); }

}  // namespace abreast::guest::syncs
