// Reading and writing any file, waiting where the server has asked to.
#pragma once

#include <sys/socket.h>

#include <cstddef>

#include "guest/files/file.h"

namespace abreast::guest {

// As write() does.
[[nodiscard]] long write_to(File& file, Bytes bytes);

long sys_read(int fd, void* buffer, size_t count);
long sys_readv(int fd, const iovec* vectors, int count);
long sys_recvfrom(int fd, void* buffer, size_t count, int flags, sockaddr* address,
                  socklen_t* address_length);
long sys_recvmsg(int fd, msghdr* message, int flags);

long sys_write(int fd, const void* buffer, size_t count);
long sys_writev(int fd, const iovec* vectors, int count);
long sys_sendto(int fd, const void* buffer, size_t count, int flags, const sockaddr* address,
                socklen_t address_length);
long sys_sendmsg(int fd, const msghdr* message, int flags);

}  // namespace abreast::guest
