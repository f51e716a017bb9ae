#include "guest/files/descriptors.h"

#include <linux/close_range.h>
#include <sys/file.h>
#include <sys/ioctl.h>
#include <sys/socket.h>

#include <algorithm>
#include <array>
#include <bit>
#include <bitset>
#include <span>

#include "guest/core/gauges.h"
#include "guest/core/process.h"
#include "guest/core/refusals.h"
#include "guest/core/window.h"
#include "guest/files/epoll.h"
#include "guest/threads/bad_pointers.h"
#include "guest/threads/leases.h"

namespace abreast::guest {

constexpr int kWordBits = 64;

// Large enough for the highest limit, and touched only as far as it is used.
struct DescriptorTable {
  std::array<File*, kMaxDescriptors> files;
  std::array<uint64_t, kMaxDescriptors / kWordBits> open_bits;
  std::bitset<kMaxDescriptors> close_on_exec;
};

namespace {

Process::Descriptors& own() { return this_process().descriptors; }

uint64_t bit_of(int fd) { return uint64_t{1} << (fd % kWordBits); }

int first_free(int fd) {
  while (fd < kMaxDescriptors) {
    int open_run = std::countr_one(own().table->open_bits[fd / kWordBits] >> (fd % kWordBits));
    if (open_run == 0) break;
    fd += open_run;
  }
  return fd;
}

// From RLIMIT_NOFILE. It bounds the numbers of new descriptors, and not how many are open.
int descriptor_limit() { return gauge(Limit::kDescriptors).limit; }

void close_one_of(File& file) {
  file.on_close();
  let_go_of(file);
}

long install_at(int fd, File* file, int flags) {
  ++file->descriptor_count;
  file->status_flags |= flags & O_NONBLOCK;
  File* replaced = find_file(fd);
  if (replaced == nullptr) ++gauge(Limit::kDescriptors).used;
  own().table->files[fd] = file;
  own().table->open_bits[fd / kWordBits] |= bit_of(fd);
  own().table->close_on_exec[fd] = (flags & O_CLOEXEC) != 0;
  own().ceiling = std::max(own().ceiling, fd + 1);
  // Last, since other threads may run while it lingers.
  if (replaced != nullptr) close_one_of(*replaced);
  return fd;
}

void set_status_flags(File& file, int mask, int flags) {
  file.status_flags = (file.status_flags & ~mask) | (flags & mask);
}

}  // namespace

void start_descriptors() {
  own().table = static_cast<DescriptorTable*>(window::take_for_runtime(sizeof(DescriptorTable)));
}

void copy_descriptors_to(Process& child) {
  const Process::Descriptors& parents = own();
  const ActingAs copier(child);
  if (own().table == nullptr) start_descriptors();
  own().all_open_below = own().ceiling = 0;
  for (int fd = 0; fd < parents.ceiling; ++fd) {
    if (File* file = parents.table->files[fd]) {
      note(file, sizeof(File));
      install_at(fd, file, parents.table->close_on_exec[fd] ? O_CLOEXEC : 0);
    }
  }
}

File* find_file(int fd) {
  File* file = fd >= 0 && fd < own().ceiling ? own().table->files[fd] : nullptr;
  if (file != nullptr) leases::recall(fd);
  note(file, sizeof(File));  // which covers all of a connection's slot
  return file;
}

Leasable* find_leasable(int fd) {
  File* file = find_file(fd);
  if (file == nullptr || file->descriptor_count != 1 || file->is_stored) return nullptr;
  for (const Watch* watch = &file->watches; watch != nullptr; watch = watch->next) {
    if (watch->epoll != nullptr && watch->fd != fd) return nullptr;
  }
  return file;
}

void prefetch_file(int fd) { __builtin_prefetch(&own().table->files[fd]); }

int descriptor_ceiling() { return own().ceiling; }

long install(File* file, int flags, int lowest) {
  own().all_open_below = first_free(own().all_open_below);
  int fd = first_free(std::max(lowest, own().all_open_below));
  if (fd < descriptor_limit()) return install_at(fd, file, flags);
  if (file->descriptor_count == 0) file->release();
  return refuse_at(Limit::kDescriptors, "open", EMFILE);
}

long check_free_descriptor() {
  own().all_open_below = first_free(own().all_open_below);
  return own().all_open_below < descriptor_limit() ? 0
                                                   : refuse_at(Limit::kDescriptors, "open", EMFILE);
}

long install_pair(File* first, File* second, int flags, int* fds) {
  long first_fd = install(first, flags);
  long second_fd = install(second, flags);
  long failure = second_fd < 0 ? second_fd : with_efault([&] {
    fds[0] = first_fd;
    fds[1] = second_fd;
    return 0;
  });
  if (failure == 0) return 0;
  sys_close(first_fd);
  sys_close(second_fd);
  return failure;
}

void replace_file(int fd, File& successor) {
  File& old = *find_file(fd);
  successor.status_flags = old.status_flags;
  move_watches(old, successor);
  old.notify(EPOLLHUP);  // threads that poll it must look it up again
  // The count includes threads that wait in it, and they let go by themselves.
  auto replace_in = [&](std::span<File*> entries) {
    for (File*& entry : entries) {
      if (entry != &old) continue;
      entry = &successor;
      ++successor.descriptor_count;
    }
  };
  if (old.descriptor_count == 1) {
    replace_in({&own().table->files[fd], 1});
  } else {
    for_each_process([&](const Process& each) {
      replace_in(std::span(each.descriptors.table->files).first(each.descriptors.ceiling));
    });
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

File& take_out(int fd) {
  File& file = *find_file(fd);
  own().table->files[fd] = nullptr;
  --gauge(Limit::kDescriptors).used;
  own().table->open_bits[fd / kWordBits] &= ~bit_of(fd);
  own().all_open_below = std::min(own().all_open_below, fd);
  return file;
}

long sys_close(int fd) {
  if (find_file(fd) == nullptr) return -EBADF;
  close_one_of(take_out(fd));
  return 0;
}

long sys_close_range(unsigned first, unsigned last, unsigned flags) {
  if (first > last || (flags & ~(CLOSE_RANGE_CLOEXEC | CLOSE_RANGE_UNSHARE)) != 0) return -EINVAL;
  for (int64_t fd = first; fd <= last && fd < own().ceiling; ++fd) {
    (flags & CLOSE_RANGE_CLOEXEC) != 0 ? sys_fcntl(fd, F_SETFD, FD_CLOEXEC) : sys_close(fd);
  }
  return 0;
}

long sys_dup(int fd) {
  File* file = find_file(fd);
  return file == nullptr ? -EBADF : install(file, 0);
}

long sys_dup2(int fd, int new_fd) {
  if (fd == new_fd) return find_file(fd) == nullptr ? -EBADF : fd;
  return sys_dup3(fd, new_fd, 0);
}

long sys_dup3(int fd, int new_fd, int flags) {
  File* file = find_file(fd);
  if (file == nullptr || new_fd < 0 || new_fd >= descriptor_limit()) return -EBADF;
  return fd == new_fd || (flags & ~O_CLOEXEC) != 0 ? -EINVAL : install_at(new_fd, file, flags);
}

long sys_fcntl(int fd, int command, long argument) {
  File* file = find_file(fd);
  if (file == nullptr) return -EBADF;
  int value = static_cast<int>(argument);
  switch (command) {
    case F_DUPFD:
    case F_DUPFD_CLOEXEC:
      if (value < 0 || value >= descriptor_limit()) return -EINVAL;
      return install(file, command == F_DUPFD ? 0 : O_CLOEXEC, value);
    case F_GETFD:
      return own().table->close_on_exec[fd] ? FD_CLOEXEC : 0;
    case F_SETFD:
      own().table->close_on_exec[fd] = (value & FD_CLOEXEC) != 0;
      return 0;
    default:
      return file->serve_fcntl(command, argument);
  }
}

long sys_flock(int fd, int operation) {
  int kind = operation & ~LOCK_NB;
  if (kind != LOCK_SH && kind != LOCK_EX && kind != LOCK_UN) return -EINVAL;
  File* file = find_file(fd);
  return file == nullptr ? -EBADF : file->lock_whole(operation);
}

long sys_ioctl(int fd, unsigned request, int* argument) {
  File* file = find_file(fd);
  if (file == nullptr) return -EBADF;
  switch (request) {
    case FIONBIO:
      set_status_flags(*file, O_NONBLOCK, *argument != 0 ? O_NONBLOCK : 0);
      return 0;
    case FIONREAD:
      *argument = static_cast<int>(std::min<size_t>(file->unread_bytes(), INT32_MAX));
      return 0;
    case SIOCATMARK:
      if (file->kind != File::Kind::kSocket) return -ENOTTY;
      *argument = file->urgent_mark() == 0 ? 1 : 0;
      return 0;
    case FIOCLEX:
    case FIONCLEX:
      return sys_fcntl(fd, F_SETFD, request == FIOCLEX ? FD_CLOEXEC : 0);
    case FIOASYNC: {
      const int others = file->serve_fcntl(F_GETFL, 0) & ~O_ASYNC;
      return file->serve_fcntl(F_SETFL, others | (*argument != 0 ? O_ASYNC : 0));
    }
    case TCGETS:
    case TIOCGPGRP:
    case TIOCGWINSZ:
      return -ENOTTY;
    default:
      return refuse("ioctl",
                    "only FIONBIO, FIONREAD, FIOCLEX, FIONCLEX and SIOCATMARK are supported",
                    ENOTTY);
  }
}

long sys_fstat(int fd, struct stat* status) {
  File* file = find_file(fd);
  return file == nullptr ? -EBADF : file->describe(*status);
}

}  // namespace abreast::guest
