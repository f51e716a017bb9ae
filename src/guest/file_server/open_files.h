// The files that one mount has open, and its programs' locks on them.
#pragma once

#include <map>

#include "guest/filesystem/node.h"
#include "protocol/wire/file_calls.h"

namespace abreast::guest::file_server {

class OpenFiles {
 public:
  static constexpr size_t kMaxHandles = 1 << 16;

  ~OpenFiles() { revoke(); }

  bool has_room() const { return handles_.size() < kMaxHandles; }
  // No handle is given twice.
  uint64_t open(Node& node, uint32_t flags);
  // Null if it has been released or revoked.
  Node* find(uint64_t handle);
  // The rest need a handle that find() knows. An `owner` is the mount's kernel's name for a process
  // or an open file description.
  void close(uint64_t handle, uint64_t owner);
  void release(uint64_t handle);

  // The lowest lock in the way, or one of the type F_UNLCK.
  wire::FileLock test_lock(uint64_t handle, uint64_t owner, const wire::FileLock& lock);
  // These two give -EAGAIN if another's lock is in the way.
  [[nodiscard]] long lock_records(uint64_t handle, uint64_t owner, const wire::FileLock& lock);
  [[nodiscard]] long lock_whole(uint64_t handle, const wire::FileLock& lock);

  // As far as it knows: an owner may have unlocked all that it had.
  bool may_have_locks() const { return !owners_.empty() || whole_lock_count_ > 0; }
  // Drops every lock and every handle.
  void revoke();

 private:
  static constexpr size_t kMaxOwners = 1 << 16;
  static constexpr size_t kMaxLocksOfFile = 10'000;

  template <typename Key, typename Value>
  using Map = std::map<Key, Value, std::less<>, heap::Allocator<std::pair<const Key, Value>>>;

  // The addresses of these two are the owners that RangeLocks knows.
  struct Handle {
    HeldNode node;
    bool may_write = false;
    bool has_whole_lock = false;
  };
  struct Owner {
    // By which it last locked. Linux tells FUSE nothing of an open file description's locks when
    // that ends, so they go with this handle. A process has closed a descriptor before then.
    uint64_t handle = 0;
  };
  using OwnerKey = std::pair<uint64_t, uint64_t>;  // an inode, and the mount's name for the owner

  Handle& handle_of(uint64_t handle) { return handles_.find(handle)->second; }

  Map<uint64_t, Handle> handles_;
  Map<OwnerKey, Owner> owners_;
  uint64_t last_handle_ = 0;
  size_t whole_lock_count_ = 0;
};

}  // namespace abreast::guest::file_server
