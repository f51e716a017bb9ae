#include "guest/filesystem/stored_file.h"

#include <sys/file.h>
#include <unistd.h>

#include "guest/core/process.h"
#include "guest/core/resource_limits.h"
#include "guest/core/syncs.h"
#include "guest/files/descriptors.h"
#include "guest/files/transfer.h"
#include "guest/files/waiting.h"
#include "guest/filesystem/disk/disk.h"
#include "guest/filesystem/disk/disk_locks.h"
#include "guest/filesystem/inotify.h"
#include "guest/signals/signals.h"
#include "guest/threads/bad_pointers.h"
#include "guest/threads/inner_waits.h"
#include "guest/threads/long_call.h"

namespace abreast::guest {
namespace {

constexpr int kLargeFile = 0100000;  // the kernel's O_LARGEFILE, which libc defines as 0
constexpr int kChangeableIdleFlags = O_DIRECT | O_NOATIME;
constexpr int kIdleFlags = kChangeableIdleFlags | O_SYNC | O_DIRECTORY | O_NOFOLLOW | O_PATH;

int64_t most_file_bytes() { return std::min<rlim_t>(soft_limit(RLIMIT_FSIZE), INT64_MAX); }

long file_too_big() {
  raise_signal(SIGXFSZ);
  return -EFBIG;
}

bool is_too_big(const StoredFile& file, int64_t bytes) {
  return bytes > file.size() && bytes > most_file_bytes();
}

// As on Linux, a write is not mixed with another, nor a use of a position with another. So whoever
// pauses in one of those has the file's turn until its call ends, and the others wait for that.
class Turn final : public KeptByCall, public heap::Allocated {
 public:
  static void await(StoredFile& file) {
    if (!file.node().is_anothers_turn()) return;
    keep_until_call_ends(file);
    while (file.node().is_anothers_turn()) wait_for_next_batch();
  }

  static void take(StoredFile& file) {
    await(file);
    if (std::exchange(file.node().turn, running_thread) != nullptr) return;
    keep_until_call_ends(file);
    auto* turn = new Turn(file.node());
    turn->next = std::exchange(running_thread->kept, turn);
  }

 private:
  explicit Turn(Node& node) : node_(node) {}

  void let_go() override {
    node_.turn = nullptr;
    delete this;
  }

  Node& node_;
};

// Goes on until a piece falls short. One that fails is left in `buffers`, so that a caller who
// tries again doesn't skip it.
long transfer_at(StoredFile& file, bool writing, Buffers& buffers, int64_t offset) {
  if (buffers.remaining() > static_cast<size_t>(INT64_MAX - offset)) return -EINVAL;
  if (!writing && file.node().is_folder()) return -EISDIR;
  int64_t room = writing ? most_file_bytes() - offset : INT64_MAX;
  if (room <= 0 && buffers.remaining() > 0) return file_too_big();
  long total = 0;
  const bool is_long = buffers.remaining() > LongCall::kBytesAtOnce;
  for (LongCall call; buffers.remaining() > 0;) {
    Buffers rest = buffers;
    MutableBytes piece = rest.take(std::min(room - total, is_long ? LongCall::kStepBytes : room));
    if (const int64_t compared = file.node().compare_more(offset + total, piece.size())) {
      Turn::take(file);
      call.count(compared);
      continue;
    }
    long count = 0;
    auto move = [&] {
      if (writing) touch_for_reading(piece);
      count = writing ? file.write_at(piece, offset + total) : file.read_at(piece, offset + total);
    };
    if (!is_long || total == 0) {
      move();
    } else if (!unless_it_faults(move)) {
      rest = Buffers(nullptr, 0);  // others may have seen the earlier steps, so those count
    }
    if (count < 0) return total > 0 ? total : count;
    if (writing && file.syncs_each_write()) syncs::note();
    buffers = rest;
    total += count;
    if (total == room) buffers = Buffers(nullptr, 0);  // a short write, which raises no signal
    if (static_cast<size_t>(count) < piece.size()) break;
    if (!is_long || buffers.remaining() == 0) continue;
    Turn::take(file);
    call.count_written(count);
  }
  if (!writing && total > 0) inotify::tell(file.node(), IN_ACCESS);
  return total;
}

long transfer_at(int fd, bool writing, const iovec* vectors, int count, int64_t offset) {
  auto* file = find_file_of<StoredFile>(fd);
  if (file == nullptr) return wrong_file(fd, ESPIPE);
  if (writing ? !file->may_write() : !file->may_read()) return -EBADF;
  if (offset < 0 || count < 0 || count > IOV_MAX) return -EINVAL;
  if (writing) Turn::await(*file);
  if (writing && (file->status_flags & O_APPEND) != 0) offset = file->size();  // as Linux does
  Buffers buffers(vectors, count);
  return transfer_at(*file, writing, buffers, offset);
}

}  // namespace

StoredFile::StoredFile(Node& node, int flags)
    : File(kKind, (flags & O_PATH) != 0 ? kNoAccess : flags & (O_ACCMODE | O_APPEND)),
      node_(node.hold()),
      idle_flags_((flags & kIdleFlags) | ((flags & O_PATH) != 0 ? 0 : kLargeFile)) {
  if (node_.is_on_disk()) node_.origin().count_open(1);
  if ((flags & O_PATH) == 0) inotify::tell(node_, IN_OPEN);
}

StoredFile::~StoredFile() {
  if ((idle_flags_ & O_PATH) == 0)
    inotify::tell(node_, may_write() ? IN_CLOSE_WRITE : IN_CLOSE_NOWRITE);
  node_.record_locks.unlock_all(this);
  node_.whole_locks.unlock_all(this);
  if (node_.is_on_disk()) {
    disk_locks::follow(node_);
    node_.origin().count_open(-1);
    if (!node_.origin().open_link.is_linked()) node_.drop_copy();
  }
  node_.release();
}

long StoredFile::describe(struct stat& status) {
  node_.look_at_disk();
  node_.describe(status);
  if (S_ISDIR(status.st_mode) && node_.is_on_disk())
    disk::take_later_time(node_.origin().path().for_kernel(), status);
  return 0;
}

long StoredFile::serve_fcntl(int command, long argument) {
  bool path_only = (idle_flags_ & O_PATH) != 0;
  if (command == F_GETFL) return (path_only ? 0 : status_flags) | idle_flags_;
  if (path_only) return -EBADF;
  if (is_lock_command(command)) {
    return lock_records(command, *reinterpret_cast<struct flock*>(argument));
  }
  if (command != F_SETFL) return File::serve_fcntl(command, argument);
  idle_flags_ = (idle_flags_ & ~kChangeableIdleFlags) | (argument & kChangeableIdleFlags);
  return File::serve_fcntl(command, argument & ~(kChangeableIdleFlags | O_ASYNC));
}

// A POSIX lock is the process's, and goes when any descriptor of its file is closed.
void StoredFile::on_close() {
  if ((idle_flags_ & O_PATH) != 0) return;
  node_.record_locks.unlock_all(running_process);
  if (node_.is_on_disk()) disk_locks::follow(node_);
}

long StoredFile::lock_whole(int operation) {
  if ((idle_flags_ & O_PATH) != 0) return -EBADF;
  int kind_of_lock = operation & ~LOCK_NB;
  RangeLocks::Range wanted{.owner = this, .type = F_UNLCK};
  if (kind_of_lock != LOCK_UN) wanted.type = kind_of_lock == LOCK_SH ? F_RDLCK : F_WRLCK;
  // As on Linux, a conversion that can't be made at once gives up the old lock.
  if (node_.whole_locks.find_conflict(wanted)) node_.whole_locks.unlock_all(this);
  return set_lock(node_.whole_locks, wanted, (operation & LOCK_NB) == 0);
}

long StoredFile::lock_records(int command, struct flock& request) {
  bool of_process = command == F_GETLK || command == F_SETLK || command == F_SETLKW;
  bool asking = command == F_GETLK || command == F_OFD_GETLK;
  bool locking = request.l_type == F_RDLCK || request.l_type == F_WRLCK;
  if (!locking && (asking || request.l_type != F_UNLCK)) return -EINVAL;
  if (!of_process && request.l_pid != 0) return -EINVAL;
  if (request.l_whence < SEEK_SET || request.l_whence > SEEK_END) return -EINVAL;

  RangeLocks::Range wanted{.owner = this, .type = request.l_type};
  if (of_process) wanted.owner = running_process;
  if (__builtin_add_overflow(start_of(request.l_whence), request.l_start, &wanted.first)) {
    return -EOVERFLOW;
  }
  if (wanted.first < 0 || (request.l_len < 0 && wanted.first + request.l_len < 0)) return -EINVAL;
  if (request.l_len < 0) {
    wanted.last = wanted.first - 1;
    wanted.first += request.l_len;
  } else if (request.l_len > 0 &&
             __builtin_add_overflow(wanted.first, request.l_len - 1, &wanted.last)) {
    return -EOVERFLOW;
  }

  if (!asking) {
    if (locking && !(request.l_type == F_RDLCK ? may_read() : may_write())) return -EBADF;
    return set_lock(node_.record_locks, wanted, command == F_SETLKW || command == F_OFD_SETLKW);
  }
  auto held = node_.record_locks.find_conflict(wanted);
  request.l_type = F_UNLCK;
  if (!held && node_.is_on_disk())
    request = disk_locks::find_conflict(node_, wanted).value_or(request);
  if (!held) return 0;
  const Process* holder =
      find_process_if([&](const Process& each) { return &each == held->owner; });
  request = {.l_type = held->type,
             .l_whence = SEEK_SET,
             .l_start = held->first,
             .l_len = held->last == INT64_MAX ? 0 : held->last - held->first + 1,
             .l_pid = holder != nullptr ? holder->id : -1};
  return 0;
}

// Nothing tells when another program lets go, so this looks again and again.
long StoredFile::set_lock_on_disk(RangeLocks& locks, const RangeLocks::Range& range, bool wait) {
  constexpr int64_t kLookEveryNs = 10 * kMillisecond;
  for (;;) {
    long result = locks.find_conflict(range) ? -EAGAIN : 0;
    if (result == 0 && range.type != F_UNLCK) result = disk_locks::take(node_, locks, range);
    if (result == 0) locks.grant(range);
    disk_locks::follow(node_);
    if (result != -EAGAIN) return result;
    if (!wait) return spend(Effort::kGlance), result;
    std::optional<inner_waits::PausedCall> paused;  // the twin's machine may have no such program
    if (!locks.find_conflict(range)) paused.emplace();
    if (suspend_until(after(kLookEveryNs)) == Woken::kBySignal) return -ERESTART;
  }
}

// Another thread may close the file while this one waits.
long StoredFile::set_lock(RangeLocks& locks, const RangeLocks::Range& range, bool wait) {
  ++descriptor_count;
  long result = node_.is_on_disk() ? set_lock_on_disk(locks, range, wait) : locks.set(range, wait);
  if (descriptor_count == 1 && range.owner == running_process) {
    on_close();
    result = -EBADF;
  }
  let_go_of(*this);
  return result;
}

int64_t StoredFile::start_of(int whence) const {
  return whence == SEEK_SET ? 0 : whence == SEEK_CUR ? position_ : size();
}

long StoredFile::read(Buffers& buffers, int) {
  Turn::await(*this);
  long count = transfer_at(*this, false, buffers, position_);
  position_ += std::max(count, 0L);
  return count;
}

long StoredFile::write(Buffers& buffers) {
  Turn::await(*this);
  if ((status_flags & O_APPEND) != 0 && buffers.remaining() > 0) position_ = size();
  long count = transfer_at(*this, true, buffers, position_);
  position_ += std::max(count, 0L);
  return count;
}

long StoredFile::seek(int64_t offset, int whence) {
  if (whence != SEEK_SET && whence != SEEK_CUR) node_.look_at_disk();
  if (whence == SEEK_DATA || whence == SEEK_HOLE) {
    if (offset < 0 || offset >= size()) return -ENXIO;
    return position_ = whence == SEEK_DATA ? offset : size();
  }
  if (whence != SEEK_SET && whence != SEEK_CUR && whence != SEEK_END) return -EINVAL;
  return __builtin_add_overflow(start_of(whence), offset, &offset) || offset < 0
             ? -EINVAL
             : position_ = offset;
}

long sys_lseek(int fd, int64_t offset, int whence) {
  if (auto* file = find_file_of<StoredFile>(fd)) {
    Turn::await(*file);
    return file->seek(offset, whence);
  }
  File* other = find_file(fd);
  return other != nullptr && other->ignores_seeks() ? 0 : wrong_file(fd, ESPIPE);
}

long sys_pread64(int fd, void* buffer, size_t count, int64_t offset) {
  iovec vector{buffer, count};
  return sys_preadv(fd, &vector, 1, offset);
}

long sys_preadv(int fd, const iovec* vectors, int count, int64_t offset) {
  return transfer_at(fd, false, vectors, count, offset);
}

long sys_pwrite64(int fd, void* buffer, size_t count, int64_t offset) {
  iovec vector{buffer, count};
  return sys_pwritev(fd, &vector, 1, offset);
}

long sys_pwritev(int fd, const iovec* vectors, int count, int64_t offset) {
  return transfer_at(fd, true, vectors, count, offset);
}

long sys_ftruncate(int fd, int64_t bytes) {
  auto* file = find_file_of<StoredFile>(fd);
  if (file == nullptr || !file->may_write() || bytes < 0) return wrong_file(fd, EINVAL);
  Turn::await(*file);
  return is_too_big(*file, bytes) ? file_too_big() : file->resize(bytes);
}

long sys_fallocate(int fd, int mode, int64_t offset, int64_t bytes) {
  auto* file = find_file_of<StoredFile>(fd);
  if (file == nullptr || !file->may_write()) return -EBADF;
  if (mode != 0)
    return refuse("fallocate", "it can neither punch holes nor keep a file's size", EOPNOTSUPP);
  int64_t end = 0;
  if (offset < 0 || bytes <= 0 || __builtin_add_overflow(offset, bytes, &end)) return -EINVAL;
  Turn::await(*file);
  const long result = is_too_big(*file, end) ? file_too_big() : file->allocate(offset, end);
  if (result != 0) return result;
  file->node().note_write();
  inotify::tell(file->node(), IN_MODIFY);
  return 0;
}

long sys_sendfile(int fd, int source_fd, int64_t* offset, size_t count) {
  auto* source = find_file_of<StoredFile>(source_fd);
  if (source == nullptr) return wrong_file(source_fd, EINVAL);
  File* destination = find_file(fd);
  if (!source->may_read() || destination == nullptr || !destination->may_write()) return -EBADF;
  if (offset != nullptr && *offset < 0) return -EINVAL;
  if (find_file_of<StoredFile>(fd) != nullptr && (destination->status_flags & O_APPEND) != 0)
    return -EINVAL;
  int64_t start = offset != nullptr ? *offset : source->seek(0, SEEK_CUR);
  keep_until_call_ends(*source);
  keep_until_call_ends(*destination);
  constexpr size_t kBlockBytes = 16 << 10;
  auto* block = static_cast<uint8_t*>(heap::allocate(kBlockBytes));
  size_t total = 0;
  long moved = 0;
  for (LongCall call; total < count;) {
    if (const int64_t compared = source->node().compare_more(start + total, kBlockBytes)) {
      call.count(compared);
      continue;
    }
    long got = source->read_at({block, std::min(kBlockBytes, count - total)}, start + total);
    moved = got <= 0 ? got : write_to(*destination, {block, static_cast<size_t>(got)});
    if (moved > 0) total += moved;
    if (moved <= 0 || moved < got) break;
    if (destination->kind == File::Kind::kStored) call.count_written(moved);
  }
  heap::release(block, kBlockBytes);
  if (offset != nullptr) {
    *offset = start + total;
  } else {
    source->seek(start + total, SEEK_SET);
  }
  return total > 0 ? static_cast<long>(total) : moved;
}

long sys_getdents64(int fd, uint8_t* entries, size_t bytes) {
  auto* file = find_file_of<StoredFile>(fd);
  return file == nullptr ? wrong_file(fd, ENOTDIR) : file->list({entries, bytes});
}

long sys_fsync(int fd) {
  syncs::note();
  return find_file_of<StoredFile>(fd) == nullptr ? wrong_file(fd, EINVAL) : 0;
}

long sys_fadvise64(int fd, int64_t, int64_t bytes, int advice) {
  File* file = find_file(fd);
  if (file == nullptr || file->kind == File::Kind::kPipe) return wrong_file(fd, ESPIPE);
  return bytes < 0 || advice < POSIX_FADV_NORMAL || advice > POSIX_FADV_NOREUSE ? -EINVAL : 0;
}

}  // namespace abreast::guest
