// connect(), as Linux has it.
#include <netinet/in.h>

#include <utility>

#include "guest/core/kernel.h"
#include "guest/files/descriptors.h"
#include "guest/files/transfer.h"
#include "guest/tcp/dial.h"
#include "guest/tcp/listener.h"
#include "guest/tcp/table.h"

namespace abreast::guest::tcp {
namespace {

long read_peer(const Socket& socket, const sockaddr* address, socklen_t length,
               wire::Tuple& tuple) {
  if (address->sa_family != socket.options.family) return -EAFNOSUPPORT;
  if (address->sa_family == AF_INET) {
    if (length < sizeof(sockaddr_in)) return -EINVAL;
    const auto* plain = reinterpret_cast<const sockaddr_in*>(address);
    tuple = {{ntohl(plain->sin_addr.s_addr)}, ntohs(plain->sin_port)};
    return 0;
  }
  if (length < sizeof(sockaddr_in6)) return -EINVAL;
  const auto* mapped = reinterpret_cast<const sockaddr_in6*>(address);
  if (!IN6_IS_ADDR_V4MAPPED(&mapped->sin6_addr) || socket.options.ipv6_only) {
    return refuse("connect", "a guest has only IPv4", ENETUNREACH);
  }
  tuple = {{ntohl(mapped->sin6_addr.s6_addr32[3])}, ntohs(mapped->sin6_port)};
  return 0;
}

// A port that bind() chose is kept if it can be, but bind() didn't know the destination.
void use_bound_port(const Listener& bound, wire::Tuple& tuple) {
  tuple.service_port = bound.port();
  if (bound.chose_port() && table::find(tuple) != nullptr) tuple.service_port = 0;
}

long await_answer(Connection& connection, int unfinished) {
  long result = retry_while_blocked(connection, true, 0, [&]() -> long {
    if (connection.dialling()) return -EAGAIN;
    return connection.has_pcb ? 0 : -std::exchange(noted(connection).error, 0);
  });
  return result == -EAGAIN ? -unfinished : result;
}

long disconnect(Connection* connection) {
  if (connection == nullptr || !connection->has_pcb) return 0;
  Focus focus(*connection);
  connection->abort(ECONNRESET, !connection->dialling() && connection->pcb.state != TIME_WAIT);
  return 0;
}

}  // namespace

long sys_connect(int fd, const sockaddr* address, socklen_t length) {
  Socket* socket = find_socket(fd);
  if (socket == nullptr) return wrong_file(fd, ENOTSOCK);
  if (length < sizeof address->sa_family) return -EINVAL;
  auto* listener = find_file_of<Listener>(fd);
  auto* earlier = find_file_of<Connection>(fd);
  if (address->sa_family == AF_UNSPEC) return disconnect(earlier);
  if (earlier != nullptr) {
    if (earlier->dialling()) return await_answer(*earlier, EALREADY);
    if (earlier->error != 0) return -std::exchange(earlier->error, 0);
    // Only one that was never answered may try again.
    if (earlier->has_pcb || earlier->answered) return -EISCONN;
  } else if (listener->listening()) {
    return -EISCONN;
  }

  wire::Tuple tuple;
  if (long error = read_peer(*socket, address, length, tuple)) return error;
  if (listener != nullptr) use_bound_port(*listener, tuple);
  Connection* connection = nullptr;
  if (long error = dial(tuple, connection)) return error;
  connection->options = socket->options;
  replace_file(fd, *connection);
  return await_answer(*connection, EINPROGRESS);
}

}  // namespace abreast::guest::tcp
