#include "guest/tcp/socket.h"

#include <netinet/in.h>

#include "guest/core/kernel.h"
#include "guest/core/machine.h"
#include "guest/core/refusals.h"
#include "guest/files/descriptors.h"
#include "guest/files/transfer.h"
#include "guest/tcp/listener.h"

namespace abreast::guest::tcp {
namespace {

constexpr uint32_t kLoopbackNetwork = 127;

template <typename Address>
void copy_address(const Address& address, sockaddr* destination, socklen_t* length) {
  std::memcpy(destination, &address, std::min<size_t>(*length, sizeof address));
  *length = sizeof address;
}

long bind_ipv4(Listener& listener, wire::Ipv4Address address, uint16_t port) {
  if (address.value == INADDR_ANY || address.value == control().service_address) {
    return listener.bind(address, port, true);
  }
  if (address.value >> 24 != kLoopbackNetwork) {
    return refuse("bind", "a guest has only the service's address", EADDRNOTAVAIL);
  }
  remark_at_start("The server listens on a loopback address, where no client can reach it.");
  return listener.bind(address, port, false);
}

long bind_ipv6(Listener& listener, const sockaddr_in6& address) {
  uint16_t port = ntohs(address.sin6_port);
  if (IN6_IS_ADDR_V4MAPPED(&address.sin6_addr)) {
    return bind_ipv4(listener, {ntohl(address.sin6_addr.s6_addr32[3])}, port);
  }
  // Clients come only by IPv4.
  bool reachable = IN6_IS_ADDR_UNSPECIFIED(&address.sin6_addr) && !listener.options.ipv6_only;
  return listener.bind({}, port, reachable);
}

long not_a_listener(int fd) {
  return find_socket(fd) != nullptr ? -EINVAL : wrong_file(fd, ENOTSOCK);
}

long not_a_connection(int fd) {
  return find_socket(fd) != nullptr ? -ENOTCONN : wrong_file(fd, ENOTSOCK);
}

}  // namespace

void Socket::report_address(wire::Ipv4Address address, uint16_t port, sockaddr* destination,
                            socklen_t* length) const {
  if (destination == nullptr || length == nullptr) return;
  if (options.family == AF_INET) {
    sockaddr_in plain{
        .sin_family = AF_INET, .sin_port = htons(port), .sin_addr = {htonl(address.value)}};
    return copy_address(plain, destination, length);
  }
  sockaddr_in6 mapped{.sin6_family = AF_INET6, .sin6_port = htons(port)};
  if (address.value != INADDR_ANY) mapped.sin6_addr.s6_addr16[5] = 0xffff;
  mapped.sin6_addr.s6_addr32[3] = htonl(address.value);
  copy_address(mapped, destination, length);
}

Socket* find_socket(int fd) {
  if (Socket* connection = find_file_of<Connection>(fd)) return connection;
  return find_file_of<Listener>(fd);
}

long sys_socket(int family, int type, int protocol) {
  bool internet = family == AF_INET || family == AF_INET6;
  if (!internet || (type & ~(SOCK_NONBLOCK | SOCK_CLOEXEC)) != SOCK_STREAM ||
      (protocol != 0 && protocol != IPPROTO_TCP)) {
    return refuse("socket", "a guest has only TCP, since a kernel socket escapes the checkpoint",
                  internet ? EPROTONOSUPPORT : EAFNOSUPPORT);
  }
  return install(new Listener(family), type);
}

long sys_bind(int fd, const sockaddr* address, socklen_t length) {
  auto* listener = find_file_of<Listener>(fd);
  if (listener == nullptr) return not_a_listener(fd);
  if (listener->options.family == AF_INET6) {
    if (length < sizeof(sockaddr_in6)) return -EINVAL;
    return bind_ipv6(*listener, *reinterpret_cast<const sockaddr_in6*>(address));
  }
  if (length < sizeof(sockaddr_in)) return -EINVAL;
  const auto* plain = reinterpret_cast<const sockaddr_in*>(address);
  return bind_ipv4(*listener, {ntohl(plain->sin_addr.s_addr)}, ntohs(plain->sin_port));
}

long sys_listen(int fd) {
  auto* listener = find_file_of<Listener>(fd);
  if (listener == nullptr) return not_a_listener(fd);
  listener->listen();
  if (Listener::find(listener->port()) == listener) control().listening_port = listener->port();
  return 0;
}

long sys_accept(int fd, sockaddr* address, socklen_t* length) {
  return sys_accept4(fd, address, length, 0);
}

long sys_accept4(int fd, sockaddr* address, socklen_t* length, int flags) {
  auto* listener = find_file_of<Listener>(fd);
  if (listener == nullptr || !listener->listening()) return not_a_listener(fd);
  return retry_while_blocked(*listener, false, 0, [&]() -> long {
    Connection* connection = listener->dequeue();
    if (connection == nullptr) return -EAGAIN;
    begin_serving();
    connection->report_address(connection->tuple.client, connection->tuple.client_port, address,
                               length);
    return install(connection, flags);
  });
}

long sys_shutdown(int fd, int how) {
  auto* connection = find_file_of<Connection>(fd);
  return connection == nullptr ? not_a_connection(fd) : connection->shutdown(how);
}

long sys_getsockname(int fd, sockaddr* address, socklen_t* length) {
  if (auto* listener = find_file_of<Listener>(fd)) {
    listener->report_address(listener->address(), listener->port(), address, length);
    return 0;
  }
  auto* connection = find_file_of<Connection>(fd);
  if (connection == nullptr) return not_a_connection(fd);
  connection->report_address({control().service_address}, connection->tuple.service_port, address,
                             length);
  return 0;
}

long sys_getpeername(int fd, sockaddr* address, socklen_t* length) {
  auto* connection = find_file_of<Connection>(fd);
  if (connection == nullptr || !connection->has_pcb || connection->dialling()) {
    return not_a_connection(fd);
  }
  connection->report_address(connection->tuple.client, connection->tuple.client_port, address,
                             length);
  return 0;
}

}  // namespace abreast::guest::tcp
