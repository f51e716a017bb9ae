// How a guest that starts empty is given its volumes. Its real standard input is a socket. It sends
// one byte there, and the host answers with these records, each followed by its path and its bytes.
#pragma once

#include <sys/stat.h>

#include <cstdint>

namespace abreast::guest {

inline constexpr int kVolumesFd = 0;
inline constexpr size_t kMaxVolumes = 64;

struct VolumeRecord {
  static constexpr size_t kMaxBytes = 64 << 10;

  enum class Kind : uint32_t {
    kVolume,    // its root, before all that is in it
    kName,      // in a folder that has come. The bytes are a symbolic link's target
    kHardLink,  // the bytes are a path that has come
    kData,      // of the latest kName, at `offset`. It has no path, and holes are left out
    kFailure,   // the bytes say why the volumes can't be read
    kEnd,
  };

  Kind kind = Kind::kEnd;
  uint32_t path_bytes = 0;
  uint64_t bytes = 0;
  int64_t offset = 0;
  struct stat status {};  // on the disk, for kVolume and kName
};

}  // namespace abreast::guest
