// Unix stream sockets, by which a server can reach only itself. Their names are in the image.
#pragma once

#include <sys/socket.h>

namespace abreast::guest::local {

bool is_socket(int fd);

long sys_socket(int family, int type);
long sys_socketpair(int family, int type, int protocol, int* fds);

// For these, is_socket(fd) must hold.
long sys_bind(int fd, const sockaddr* address, socklen_t length);
long sys_listen(int fd);
long sys_connect(int fd, const sockaddr* address, socklen_t length);
long sys_accept(int fd, sockaddr* address, socklen_t* length);
long sys_accept4(int fd, sockaddr* address, socklen_t* length, int flags);
long sys_shutdown(int fd, int how);
long sys_getsockname(int fd, sockaddr* address, socklen_t* length);
long sys_getpeername(int fd, sockaddr* address, socklen_t* length);
long sys_setsockopt(int fd, int level, int name, const void* value, socklen_t length);
long sys_getsockopt(int fd, int level, int name, void* value, socklen_t* length);

}  // namespace abreast::guest::local
