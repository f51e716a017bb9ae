#include "guest/files/descriptors.h"

#include <linux/close_range.h>
#include <sys/ioctl.h>

#include <algorithm>
#include <array>
#include <bit>
#include <bitset>
#include <span>

#include "guest/core/refusals.h"
#include "guest/files/epoll.h"
#include "guest/files/pipe_end.h"

namespace abreast::guest {
namespace {

constexpr int kWordBits = 64;
constexpr int kChangeableFlags = O_NONBLOCK | O_APPEND;

std::array<File*, kMaxDescriptors> files;
std::array<uint64_t, kMaxDescriptors / kWordBits> open_bits;
std::bitset<kMaxDescriptors> close_on_exec;  // only remembered: there is no exec
int all_open_below = 0;
int ceiling = 0;

uint64_t bit_of(int fd) { return uint64_t{1} << (fd % kWordBits); }

int first_free(int fd) {
  while (fd < kMaxDescriptors) {
    int open_run = std::countr_one(open_bits[fd / kWordBits] >> (fd % kWordBits));
    if (open_run == 0) break;
    fd += open_run;
  }
  return fd;
}

long install_at(int fd, File* file, int flags) {
  ++file->descriptor_count;
  file->status_flags |= flags & O_NONBLOCK;
  File* replaced = find_file(fd);
  files[fd] = file;
  open_bits[fd / kWordBits] |= bit_of(fd);
  close_on_exec[fd] = (flags & O_CLOEXEC) != 0;
  ceiling = std::max(ceiling, fd + 1);
  // Last, since other threads may run while it lingers.
  if (replaced != nullptr) let_go_of(*replaced);
  return fd;
}

void set_status_flags(File& file, int mask, int flags) {
  file.status_flags = (file.status_flags & ~mask) | (flags & mask);
}

}  // namespace

File* find_file(int fd) {
  File* file = fd >= 0 && fd < ceiling ? files[fd] : nullptr;
  note(file, sizeof(File));  // a connection never straddles a page
  return file;
}

void prefetch_file(int fd) { __builtin_prefetch(&files[fd]); }

int descriptor_ceiling() { return ceiling; }

long install(File* file, int flags, int lowest) {
  all_open_below = first_free(all_open_below);
  int fd = first_free(std::max(lowest, all_open_below));
  if (fd < kMaxDescriptors) return install_at(fd, file, flags);
  if (file->descriptor_count == 0) file->release();
  return -EMFILE;
}

long install_pair(File* first, File* second, int flags, int* fds) {
  long first_fd = install(first, flags);
  long second_fd = install(second, flags);
  if (second_fd < 0) {
    sys_close(first_fd);
    return second_fd;
  }
  fds[0] = first_fd;
  fds[1] = second_fd;
  return 0;
}

void replace_file(int fd, File& successor) {
  File& old = *find_file(fd);
  successor.status_flags = old.status_flags;
  move_watches(old, successor);
  old.notify(EPOLLHUP);  // threads that poll it must look it up again
  // The count includes threads that wait in it, and they let go by themselves.
  bool shared = old.descriptor_count > 1;
  for (File*& entry : std::span(files).subspan(shared ? 0 : fd, shared ? ceiling : 1)) {
    if (entry != &old) continue;
    entry = &successor;
    ++successor.descriptor_count;
  }
  old.descriptor_count -= successor.descriptor_count - 1;
  let_go_of(old);
}

bool let_go_of(File& file) {
  if (--file.descriptor_count > 0) return true;
  remove_watches(file);
  file.release();
  return false;
}

long sys_close(int fd) {
  File* file = find_file(fd);
  if (file == nullptr) return -EBADF;
  files[fd] = nullptr;
  open_bits[fd / kWordBits] &= ~bit_of(fd);
  all_open_below = std::min(all_open_below, fd);
  let_go_of(*file);
  return 0;
}

long sys_close_range(unsigned first, unsigned last, unsigned flags) {
  if ((flags & CLOSE_RANGE_CLOEXEC) != 0) return 0;
  for (int64_t fd = first; fd <= last && fd < ceiling; ++fd) sys_close(fd);
  return 0;
}

long sys_dup(int fd) { return sys_fcntl(fd, F_DUPFD, 0); }

long sys_dup2(int fd, int new_fd) {
  if (fd == new_fd) return find_file(fd) == nullptr ? -EBADF : fd;
  return sys_dup3(fd, new_fd, 0);
}

long sys_dup3(int fd, int new_fd, int flags) {
  File* file = find_file(fd);
  if (file == nullptr || new_fd < 0 || new_fd >= kMaxDescriptors) return -EBADF;
  return fd == new_fd ? -EINVAL : install_at(new_fd, file, flags & O_CLOEXEC);
}

long sys_fcntl(int fd, int command, long argument) {
  File* file = find_file(fd);
  if (file == nullptr) return -EBADF;
  int value = static_cast<int>(argument);
  switch (command) {
    case F_DUPFD:
    case F_DUPFD_CLOEXEC:
      if (value < 0 || value >= kMaxDescriptors) return -EINVAL;
      return install(file, command == F_DUPFD ? 0 : O_CLOEXEC, value);
    case F_GETFD:
      return close_on_exec[fd] ? FD_CLOEXEC : 0;
    case F_SETFD:
      close_on_exec[fd] = (value & FD_CLOEXEC) != 0;
      return 0;
    case F_GETFL:
      return file->status_flags;
    case F_SETFL:
      set_status_flags(*file, kChangeableFlags, value);
      return 0;
    case F_GETPIPE_SZ:
    case F_SETPIPE_SZ:
      return file->kind == File::Kind::kPipe ? long{PipeEnd::kMaxUnreadBytes} : -EBADF;
    // There is no other process to lock out.
    case F_GETLK:
    case F_OFD_GETLK:
      reinterpret_cast<struct flock*>(argument)->l_type = F_UNLCK;
      return 0;
    case F_SETLK:
    case F_SETLKW:
    case F_OFD_SETLK:
    case F_OFD_SETLKW:
      return 0;
    default:
      return refuse("fcntl", "only duplicating, the flags and locks are supported", EINVAL);
  }
}

long sys_ioctl(int fd, unsigned request, int* argument) {
  File* file = find_file(fd);
  if (file == nullptr) return -EBADF;
  switch (request) {
    case FIONBIO:
      set_status_flags(*file, O_NONBLOCK, *argument != 0 ? O_NONBLOCK : 0);
      return 0;
    case FIONREAD:
      *argument = static_cast<int>(file->unread_bytes());
      return 0;
    case FIOCLEX:
    case FIONCLEX:
      return sys_fcntl(fd, F_SETFD, request == FIOCLEX ? FD_CLOEXEC : 0);
    case TCGETS:
    case TIOCGWINSZ:
      return -ENOTTY;
    default:
      return refuse("ioctl", "only FIONBIO, FIONREAD, FIOCLEX and FIONCLEX are supported", ENOTTY);
  }
}

long sys_fstat(int fd, struct stat* status) {
  File* file = find_file(fd);
  return file == nullptr ? -EBADF : file->describe(*status);
}

}  // namespace abreast::guest
