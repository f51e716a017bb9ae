// Sending and receiving several messages in one call.
#pragma once

#include <sys/socket.h>

#include <ctime>

namespace abreast::guest {

long sys_sendmmsg(int fd, mmsghdr* messages, unsigned count, int flags);
long sys_recvmmsg(int fd, mmsghdr* messages, unsigned count, int flags, timespec* timeout);

}  // namespace abreast::guest
