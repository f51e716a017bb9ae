// The calls that change a file's mode, owner and times. Those of the machine's files can't be
// changed, and the calls have no effect on a log or a device.
#pragma once

#include <sys/types.h>

#include <ctime>

namespace abreast::guest {

long sys_fchmodat(int folder_fd, const char* path, mode_t mode);
long sys_fchmod(int fd, mode_t mode);
long sys_fchownat(int folder_fd, const char* path, uid_t user, gid_t group, int flags);
long sys_fchown(int fd, uid_t user, gid_t group);
long sys_utimensat(int folder_fd, const char* path, const timespec* times, int flags);

}  // namespace abreast::guest
