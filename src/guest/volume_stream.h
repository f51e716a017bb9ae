// How a guest that starts empty is given its files. Its real standard input is a socket. It sends
// one byte there, and is answered with these records, each followed by its path and its bytes. They
// come from the host, which reads the volumes from the disk, or else from the last guest.
#pragma once

#include <sys/stat.h>

#include <cstdint>

namespace abreast::guest {

inline constexpr int kVolumesFd = 0;
inline constexpr size_t kMaxVolumes = 64;

struct VolumeRecord {
  static constexpr size_t kMaxBytes = 64 << 10;

  static constexpr uint16_t kVersion = 1;

  // Their numbers are for good. A reader refuses a later version.
  enum class Kind : uint16_t {
    kVolume,    // its root, before all that is in it
    kName,      // in a folder that has come, or one of the machine's. Any bytes are its first
    kHardLink,  // the bytes are a path that has come
    kData,      // of the latest kName, at `offset`. It has no path, and holes are left out
    kFailure,   // the bytes say why the volumes can't be read
    kEnd,
    kClaim,  // of a path that has come, which has been the server's since `offset`: see claims.h
    kRoom,   // first of all. 64 bits each: the limits on bytes and names, and the last inode
    kState,  // before any file, or of the latest. The bytes are a block of state_records.h's
  };

  // A kName or kHardLink whose path would be too long has only its name, and its folder's inode
  // number as `offset`. A kHardLink with no bytes finds its file by the number in `status`.
  Kind kind = Kind::kEnd;
  uint16_t version = kVersion;
  uint32_t path_bytes = 0;
  uint64_t bytes = 0;
  int64_t offset = 0;
  struct stat status {};  // for kVolume and kName, with this machine's numbers for owners
};

}  // namespace abreast::guest
