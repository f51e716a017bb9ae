#include "guest/calls/sockets.h"

#include "guest/files/descriptors.h"
#include "guest/filesystem/unix_sockets.h"
#include "guest/network/interfaces.h"
#include "guest/network/netlink.h"
#include "guest/network/udp.h"
#include "guest/succession/notify_socket.h"
#include "guest/tcp/socket.h"

namespace abreast::guest {

long sys_socket(int family, int type, int protocol) {
  const bool has_datagrams = (type & ~(SOCK_NONBLOCK | SOCK_CLOEXEC)) == SOCK_DGRAM;
  if (family == AF_UNIX) return has_datagrams ? open_notify_socket(type) : open_unix_socket(type);
  if (family == AF_NETLINK) return open_netlink_socket(type, protocol);
  if ((family == AF_INET || family == AF_INET6) && has_datagrams &&
      (protocol == 0 || protocol == IPPROTO_UDP)) {
    return udp::open_socket(family, type);
  }
  return tcp::open_socket(family, type, protocol);
}

long serve_ioctl(int fd, unsigned request, int* argument) {
  const auto answer =
      find_file_of<Socket>(fd) != nullptr ? describe_interfaces(request, argument) : std::nullopt;
  return answer ? *answer : sys_ioctl(fd, request, argument);
}

}  // namespace abreast::guest
