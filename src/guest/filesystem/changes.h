// The calls that change names. They change only the image: see access.h.
#pragma once

#include <sys/types.h>

#include <cstdint>

#include "guest/filesystem/place.h"

namespace abreast::guest {

// These make something at a path where there is nothing yet.
[[nodiscard]] long create(Place& place, mode_t mode);
[[nodiscard]] long create_at(int folder_fd, const char* path, mode_t mode, Place& place);

long sys_mkdirat(int folder_fd, const char* path, mode_t mode);
long sys_symlinkat(const char* target, int folder_fd, const char* path);
long sys_linkat(int from_fd, const char* from, int to_fd, const char* to, int flags);
long sys_unlinkat(int folder_fd, const char* path, int flags);
long sys_renameat2(int from_fd, const char* from, int to_fd, const char* to, unsigned flags);
long sys_truncate(const char* path, int64_t bytes);

}  // namespace abreast::guest
