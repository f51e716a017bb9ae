// The server's table of descriptors, and the calls that work on any of them.
#pragma once

#include "guest/core/process.h"
#include "guest/files/file.h"
#include "guest/limits.h"

namespace abreast::guest {

inline constexpr int kMaxDescriptors = row_of(Limit::kDescriptors).most;

void start_descriptors();
// For a fork: gives a process that has none the descriptors of this one.
void copy_descriptors_to(Process& child);

// Null if `fd` is not open.
File* find_file(int fd);
// See leases::start().
Leasable* find_leasable(int fd);
void prefetch_file(int fd);
// Null unless `fd` is open and a T.
template <typename T>
T* find_file_of(int fd) {
  File* file = find_file(fd);
  return file != nullptr && file->kind == T::kKind ? static_cast<T*>(file) : nullptr;
}
// The error for a descriptor that is not of the kind wanted.
[[nodiscard]] inline long wrong_file(int fd, int error) {
  return find_file(fd) == nullptr ? -EBADF : -error;
}
// No descriptor from this one up was ever open.
int descriptor_ceiling();

// For the calls that make a descriptor.
inline bool has_only_descriptor_flags(int flags) {
  return (flags & ~(O_NONBLOCK | O_CLOEXEC)) == 0;
}

// Gives `file` the lowest free descriptor from `lowest` up, applying O_NONBLOCK and O_CLOEXEC from
// `flags`. If there is none, a file that has no other descriptor is released.
[[nodiscard]] long install(File* file, int flags, int lowest = 0);
// Gives -EMFILE if that would fail. For a call that must then have no other effect.
[[nodiscard]] long check_free_descriptor();
// The same as install() for both, or for neither.
[[nodiscard]] long install_pair(File* first, File* second, int flags, int* fds);

// Puts a new file in the place of that of `fd`, under all its descriptors and in all its epolls,
// and lets go of the old one.
void replace_file(int fd, File& successor);

// Frees an open descriptor without telling its file. The caller must let go of that.
File& take_out(int fd);
// Undoes one descriptor's count. Returns false if that was the last, and the file is released.
bool let_go_of(File& file);

long sys_close(int fd);
long sys_close_range(unsigned first, unsigned last, unsigned flags);
long sys_dup(int fd);
long sys_dup2(int fd, int new_fd);
long sys_dup3(int fd, int new_fd, int flags);
long sys_fcntl(int fd, int command, long argument);
long sys_flock(int fd, int operation);
long sys_ioctl(int fd, unsigned request, int* argument);
long sys_fstat(int fd, struct stat* status);

}  // namespace abreast::guest
