#include "guest/file_server/open_files.h"

#include <fcntl.h>

#include "guest/filesystem/inotify.h"

namespace abreast::guest::file_server {
namespace {

RangeLocks::Range range_of(const void* owner, const wire::FileLock& lock) {
  return {.owner = owner,
          .first = lock.first,
          .last = lock.last,
          .type = static_cast<short>(lock.type)};
}

}  // namespace

uint64_t OpenFiles::open(Node& node, uint32_t flags) {
  Handle& handle = handles_[++last_handle_];
  handle.node.reset(&node.hold());
  handle.may_write = (flags & O_ACCMODE) != O_RDONLY;
  inotify::tell(node, IN_OPEN);
  return last_handle_;
}

Node* OpenFiles::find(uint64_t handle) {
  const auto found = handles_.find(handle);
  return found == handles_.end() ? nullptr : found->second.node.get();
}

void OpenFiles::close(uint64_t handle, uint64_t owner) {
  Node& node = *find(handle);
  const auto found = owners_.find(OwnerKey{node.number(), owner});
  if (found == owners_.end()) return;
  node.record_locks.unlock_all(&found->second);
  owners_.erase(found);
}

void OpenFiles::release(uint64_t handle) {
  Node& node = *find(handle);
  auto owner = owners_.lower_bound(OwnerKey{node.number(), 0});
  while (owner != owners_.end() && owner->first.first == node.number()) {
    const bool goes = owner->second.handle == handle;
    if (goes) node.record_locks.unlock_all(&owner->second);
    owner = goes ? owners_.erase(owner) : std::next(owner);
  }
  (void)lock_whole(handle, {.last = INT64_MAX, .type = F_UNLCK});  // nothing conflicts with that
  inotify::tell(node, handle_of(handle).may_write ? IN_CLOSE_WRITE : IN_CLOSE_NOWRITE);
  handles_.erase(handle);
}

wire::FileLock OpenFiles::test_lock(uint64_t handle, uint64_t owner, const wire::FileLock& lock) {
  Node& node = *find(handle);
  const auto found = owners_.find(OwnerKey{node.number(), owner});
  const void* asker = found == owners_.end() ? static_cast<void*>(this) : &found->second;
  const auto held = node.record_locks.find_conflict(range_of(asker, lock));
  if (!held) return {.type = F_UNLCK};
  return {.first = held->first, .last = held->last, .type = held->type};
}

long OpenFiles::lock_records(uint64_t handle, uint64_t owner, const wire::FileLock& lock) {
  if (test_lock(handle, owner, lock).type != F_UNLCK) return -EAGAIN;
  Node& node = *find(handle);
  const OwnerKey key{node.number(), owner};
  if (!owners_.contains(key)) {
    if (lock.type == F_UNLCK) return 0;
    if (owners_.size() == kMaxOwners) return -ENOLCK;
  }
  // Even an unlocking may cut a lock in two.
  const bool frees_all = lock.type == F_UNLCK && lock.first == 0 && lock.last == INT64_MAX;
  if (frees_all) return close(handle, owner), 0;
  if (node.record_locks.size() >= kMaxLocksOfFile) return -ENOLCK;
  Owner& holder = owners_[key];
  holder.handle = handle;
  return node.record_locks.set(range_of(&holder, lock), false);
}

long OpenFiles::lock_whole(uint64_t handle, const wire::FileLock& lock) {
  Handle& holder = handle_of(handle);
  RangeLocks& locks = holder.node->whole_locks;
  RangeLocks::Range wanted{.owner = &holder, .type = static_cast<short>(lock.type)};
  // As on Linux, a conversion that can't be made at once gives up the old lock.
  const bool conflicts = locks.find_conflict(wanted).has_value();
  if (conflicts) wanted.type = F_UNLCK;
  if (holder.has_whole_lock || wanted.type != F_UNLCK) locks.grant(wanted);
  whole_lock_count_ -= std::exchange(holder.has_whole_lock, wanted.type != F_UNLCK);
  whole_lock_count_ += holder.has_whole_lock;
  return conflicts ? -EAGAIN : 0;
}

void OpenFiles::revoke() {
  while (!handles_.empty()) release(handles_.begin()->first);
}

}  // namespace abreast::guest::file_server
