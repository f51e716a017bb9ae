// What a mount and the guest's file server say to each other, on one TCP connection. Each call gets
// one reply, and only a call that waits for a lock is overtaken. Numbers are little-endian.
//
// TCP delivers each byte once through any failover, so no call has to be recognised as a repeat.
#pragma once

#include <cstddef>
#include <cstdint>

namespace abreast::wire {

inline constexpr uint32_t kFileCallsVersion = 1;
// Of one read or write. The kernel cuts longer ones into calls of this size.
inline constexpr size_t kMaxFileDataBytes = 256 << 10;
inline constexpr size_t kMaxMountedVolumes = 64;
// A call's `node` is a FileStatus::node, or this for the root of its `volume`. FUSE has the same.
inline constexpr uint64_t kRootNode = 1;

struct FileCall {
  // Numbered for good. Each comment has the fields that are used, the payload in brackets, and the
  // reply's payload after a colon. A zero byte parts two texts.
  enum class Kind : uint16_t {
    // It comes first. `flags` is the version, and `user` and `group` are guest.user's on the
    // mount's machine. [the volumes' paths]
    kHello = 1,
    kPing = 2,
    kStatus = 3,         // node: FileStatus
    kLookUp = 4,         // node [name]: FileStatus
    kSetStatus = 5,      // node, flags, and perhaps handle [FileStatus]: FileStatus
    kReadLink = 6,       // node: the target
    kList = 7,           // node [the last name so far, or nothing]: FolderEntry, each with its name
    kMake = 8,           // node, mode, user, group [name, a link's target]: FileStatus
    kCreate = 9,         // node, mode, user, group, flags [name]: FileStatus, with a handle
    kLink = 10,          // node, other [name]: FileStatus of `other`
    kUnlink = 11,        // node [name]
    kRemoveFolder = 12,  // node [name]
    kRename = 13,        // node, other, flags [name, name]: FileStatus of what has moved
    kOpen = 14,          // node, flags: FileStatus, with a handle
    kRead = 15,          // handle, offset, length: the bytes
    kWrite = 16,         // handle, offset, flags [the bytes]
    kAllocate = 17,      // handle, offset, length
    kSync = 18,          // handle
    kClose = 19,         // handle, other: that owner has closed a descriptor of it
    kRelease = 20,       // handle: its last descriptor has gone
    kTestLock = 21,      // handle, other [FileLock]: FileLock
    kLock = 22,          // handle, other, flags [FileLock]
    kCancel = 23,        // `other` is the number of a kLock, which then gives EINTR if it waits
    kRoom = 24,          // : FileRoom
  };
  // The flags of kSetStatus.
  static constexpr uint32_t kSetsMode = 1, kSetsUser = 2, kSetsGroup = 4, kSetsSize = 8;
  static constexpr uint32_t kSetsAccessed = 16, kSetsModified = 32;
  // A kWrite with O_APPEND goes to the end. One with O_EXCL gives EAGAIN unless `offset` is the
  // end, unless the tunnel's FileServer says otherwise. The flags of kLock.
  static constexpr uint32_t kWaits = 1, kIsFlock = 2;

  uint32_t payload_bytes = 0;
  Kind kind{};
  uint16_t volume = 0;  // its place in kHello
  uint64_t number = 0;
  uint64_t node = 0;
  uint64_t handle = 0;  // of an open file, and valid only on this connection
  uint64_t other = 0;
  int64_t offset = 0;
  int64_t length = 0;
  uint32_t flags = 0;  // unless they are named above, those of open() or renameat2()
  uint32_t mode = 0;
  uint32_t user = 0;
  uint32_t group = 0;
};

struct FileReply {
  uint32_t payload_bytes = 0;
  int32_t result = 0;   // an errno, negated, or else 0, or the count of a kWrite
  uint64_t number = 0;  // the call's
};

struct FileTime {
  int64_t seconds = 0;
  int64_t nanoseconds = 0;  // in kSetStatus, UTIME_NOW stands for the service's time
};

struct FileStatus {
  // Never names another file, even after the service has started afresh. A call on one that is
  // gone gives ESTALE.
  uint64_t node = 0;
  uint64_t handle = 0;
  uint64_t inode = 0;  // as the server sees it
  int64_t size = 0;
  int64_t blocks = 0;
  FileTime accessed;
  FileTime modified;
  FileTime changed;
  uint32_t mode = 0;
  uint32_t links = 0;
  uint32_t user = 0;
  uint32_t group = 0;
};

struct FolderEntry {
  uint64_t inode = 0;
  uint32_t mode = 0;
  uint32_t name_bytes = 0;
};

struct FileLock {
  int64_t first = 0;
  int64_t last = 0;
  int64_t type = 0;  // F_RDLCK, F_WRLCK or F_UNLCK
};

struct FileRoom {
  uint64_t block_bytes = 0;
  uint64_t blocks = 0;
  uint64_t free_blocks = 0;
  uint64_t names = 0;
  uint64_t free_names = 0;
};

}  // namespace abreast::wire
