// The calls that lead to one kind of socket or another.
#pragma once

namespace abreast::guest {

long sys_socket(int family, int type, int protocol);
// As sys_ioctl(), but a socket also answers questions about interfaces.
[[nodiscard]] long serve_ioctl(int fd, unsigned request, int* argument);

}  // namespace abreast::guest
