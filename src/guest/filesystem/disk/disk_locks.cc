#include "guest/filesystem/disk/disk_locks.h"

#include <sys/file.h>

#include "guest/core/immortal.h"
#include "guest/core/kernel.h"
#include "guest/core/machine.h"
#include "guest/core/refusals.h"

namespace abreast::guest::disk_locks {
namespace {

// Those on which the server has ever asked for a lock.
Immortal<List<DiskOrigin, &DiskOrigin::lock_link>> lockable;

std::span<LockedFile> all() { return {machine().locked_files.data(), machine().locked_file_count}; }

// After a checkpoint, another file's node may be at the same address.
LockedFile* find(Node& node) {
  const auto found = std::ranges::find_if(all(), [&](const LockedFile& file) {
    return file.node == &node && file.path == digest_of(node.origin().path().view());
  });
  return found == all().end() ? nullptr : &*found;
}

// Null if this machine lacks the file, or room.
LockedFile* find_or_add(Node& node) {
  if (LockedFile* found = find(node)) return found;
  if (all().size() == machine().locked_files.size()) return nullptr;
  const long fd = node.is_folder()
                      ? kernel(SYS_open, node.origin().path().for_kernel(), O_RDONLY | O_DIRECTORY)
                      : kernel(SYS_dup, node.origin().own_fd());
  if (fd < 0) return nullptr;
  ++machine().locked_file_count;
  all().back() = {&node, digest_of(node.origin().path().view()), static_cast<int>(fd)};
  return &all().back();
}

struct flock request_for(const RangeLocks::Range& range) {
  return {.l_type = range.type,
          .l_whence = SEEK_SET,
          .l_start = range.first,
          .l_len = range.last == INT64_MAX ? 0 : range.last - range.first + 1};
}

long set_records(const LockedFile& file, const RangeLocks::Range& range) {
  const struct flock request = request_for(range);
  return kernel(SYS_fcntl, file.fd, F_OFD_SETLK, &request);
}

void let_go(LockedFile& file) {
  set_records(file, {.type = F_UNLCK});
  kernel(SYS_flock, file.fd, LOCK_UN);
  kernel(SYS_close, file.fd);
  file = all().back();
  --machine().locked_file_count;
}

// The lowest lock of any owner's that reaches `at`, or lies beyond it.
std::optional<RangeLocks::Range> first_from(RangeLocks& locks, int64_t at) {
  return locks.find_conflict({.owner = &locks, .first = at, .type = F_WRLCK});
}

bool has_locks(Node& node) {
  return first_from(node.record_locks, 0) || first_from(node.whole_locks, 0);
}

// Says whether no program was in the way.
bool hold_all(Node& node, const LockedFile& file) {
  const int operation = first_from(node.whole_locks, 0) ? LOCK_SH | LOCK_NB : LOCK_UN;
  bool holds = kernel(SYS_flock, file.fd, operation) != -EAGAIN;
  int64_t at = 0;
  while (const std::optional<RangeLocks::Range> held = first_from(node.record_locks, at)) {
    if (held->first > at)
      set_records(file, {.first = at, .last = held->first - 1, .type = F_UNLCK});
    holds &= set_records(file, *held) != -EAGAIN;
    if (held->last == INT64_MAX) return holds;
    at = held->last + 1;
  }
  set_records(file, {.first = at, .type = F_UNLCK});
  return holds;
}

FileVersion version_of(const LockedFile& file) {
  struct stat status {};
  kernel(SYS_fstat, file.fd, &status);
  return version_in(status);
}

}  // namespace

long take(Node& node, const RangeLocks& locks, const RangeLocks::Range& range) {
  if (!node.origin().lock_link.is_linked()) lockable->push_back(node.origin());
  LockedFile* file = find_or_add(node);
  if (file == nullptr) {
    const bool lacks_room = all().size() == machine().locked_files.size();
    const bool is_here = node.is_folder() ? lacks_room : node.origin().own_fd() >= 0;
    if (!is_here) return 0;  // No program here can change what the server reads.
    return refuse("flock or fcntl", "too many of the machine's files are locked", ENOLCK);
  }
  file->is_held |= !has_locks(node);
  const long result = &locks == &node.whole_locks ? kernel(SYS_flock, file->fd, LOCK_SH | LOCK_NB)
                                                  : set_records(*file, range);
  if (result != 0) chance::note_unrepeatable();
  return result;
}

void follow(Node& node) {
  if (!has_locks(node)) {
    if (LockedFile* file = find(node)) let_go(*file);
    return;
  }
  LockedFile* file = find_or_add(node);
  if (file == nullptr) return;
  file->is_in_image = true;
  const bool was_held = std::exchange(file->is_held, hold_all(node, *file));
  if (file->is_held && !was_held) file->held_late_at = version_of(*file);
}

bool may_have_been_bypassed(Node& node) {
  const LockedFile* file = node.origin().lock_link.is_linked() ? find(node) : nullptr;
  if (file == nullptr) return false;
  return !file->is_held || (file->held_late_at && file->held_late_at == version_of(*file));
}

std::optional<struct flock> find_conflict(Node& node, const RangeLocks::Range& wanted) {
  const LockedFile* file = find(node);
  struct flock request = request_for(wanted);
  const int fd = file != nullptr ? file->fd : node.origin().own_fd();
  if (kernel(SYS_fcntl, fd, F_OFD_GETLK, &request) != 0 || request.l_type == F_UNLCK)
    return std::nullopt;
  chance::note_unrepeatable();
  request.l_pid = 0;  // as Linux gives a process that the caller can't see
  return request;
}

void follow_image() {
  for (LockedFile& file : all()) file.is_in_image = false;
  lockable->visit_while([](const DiskOrigin& origin) {
    if (has_locks(origin.node())) follow(origin.node());
    return true;
  });
  for (size_t index = all().size(); index-- > 0;) {
    if (!all()[index].is_in_image) let_go(all()[index]);
  }
}

}  // namespace abreast::guest::disk_locks
