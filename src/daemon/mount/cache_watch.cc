#include "daemon/mount/cache_watch.h"

#include <fcntl.h>
#include <unistd.h>

#include "base/descriptor.h"
#include "base/time.h"
#include "daemon/mount/cached_file.h"
#include "daemon/mount/mount_point.h"

namespace abreast::daemon {
namespace {

constexpr Duration kCheckEvery = 50ms;

}  // namespace

void CacheWatch::note_cached(uint64_t inode) {
  const std::lock_guard lock(mutex_);
  cached_.insert(inode);
  changed_.notify_one();
}

// The next open drops the file's pages.
void CacheWatch::note_released(uint64_t inode) {
  if (--opens_[inode] > 0) return;
  opens_.erase(inode);
  const std::lock_guard lock(mutex_);
  cached_.erase(inode);
}

std::set<uint64_t> CacheWatch::await_inodes(const std::stop_token& stop) {
  std::set<uint64_t> inodes;
  std::unique_lock lock(mutex_);
  while (inodes.empty() && !stop.stop_requested()) {
    changed_.wait(lock, stop, [&] { return !cached_.empty(); });
    changed_.wait_for(lock, stop, kCheckEvery, [] { return false; });
    inodes = cached_;
  }
  return inodes;
}

void CacheWatch::run(const std::stop_token& stop) {
  thread_id_ = gettid();
  let_thread_use_volumes();
  for (std::set<uint64_t> inodes; !(inodes = await_inodes(stop)).empty();) {
    const Descriptor root(open(volume_.c_str(), O_RDONLY | O_DIRECTORY | O_CLOEXEC));
    if (!root) continue;  // The service is down.
    for (const uint64_t inode : inodes) ask_for_size(find_inode(root, inode));
  }
}

}  // namespace abreast::daemon
