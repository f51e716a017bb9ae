// Calls that name a path or work on a file on disk. A guest may read files and append to logs.
#pragma once

#include <sys/stat.h>

#include <cstddef>
#include <cstdint>

namespace abreast::guest {

// Descriptor 0 is empty; 1 and 2 go to the host's log.
void open_standard_streams();

long sys_open(const char* path, int flags, mode_t mode);
long sys_creat(const char* path, mode_t mode);
long sys_openat(int folder_fd, const char* path, int flags, mode_t mode);
long sys_newfstatat(int folder_fd, const char* path, struct stat* status, int flags);
// For the *at calls that only look: passes `number` to the kernel with the path resolved.
long look_at_path(long number, const long* arguments);

long sys_lseek(int fd, int64_t offset, int whence);
long sys_pread64(int fd, uint8_t* buffer, size_t count, int64_t offset);
long sys_getdents64(int fd, void* entries, size_t bytes);
// Also for fsync and fadvise, which change nothing that the server can see.
long succeed_if_open(int fd);

}  // namespace abreast::guest
