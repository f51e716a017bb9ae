// The calls that open a path or look at it.
#pragma once

#include <sys/stat.h>
#include <sys/statfs.h>

#include <cstddef>
#include <cstdint>

namespace abreast::guest {

// Opens the standard streams.
void start_filesystem();
// For a guest that starts empty: enters the working folder, once the volumes are filled.
void found_filesystem();

long sys_openat(int folder_fd, const char* path, int flags, mode_t mode);
long sys_creat(const char* path, mode_t mode);
long sys_memfd_create(const char* name, unsigned flags);

long sys_newfstatat(int folder_fd, const char* path, struct stat* status, int flags);
long sys_faccessat(int folder_fd, const char* path, int mode);
long sys_faccessat2(int folder_fd, const char* path, int mode, int flags);
long sys_readlinkat(int folder_fd, const char* path, uint8_t* target, size_t bytes);
// Whatever the path, these describe the room for files in the image.
long sys_statfs(const char* path, struct statfs* status);
long sys_fstatfs(int fd, struct statfs* status);

long sys_getcwd(char* path, size_t bytes);
long sys_chdir(const char* path);
long sys_fchdir(int fd);

long sys_umask(mode_t mask);
// The permissions that something new gets, if it asks for `mode`.
mode_t masked(mode_t mode);

}  // namespace abreast::guest
