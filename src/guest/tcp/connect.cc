// connect(), as Linux has it.
#include <utility>

#include "guest/files/descriptors.h"
#include "guest/files/waiting.h"
#include "guest/tcp/stack.h"

namespace abreast::guest::tcp {
namespace {

long read_peer(const SocketOptions& options, const SocketAddress& peer, wire::Tuple& tuple) {
  if (peer.family() != options.family) return -EAFNOSUPPORT;
  const std::optional<Endpoint> named = Endpoint::from_peer(peer);
  if (!named) return -EINVAL;
  tuple = {options.ipv6_only && !is_ipv6(named->address) ? kOtherIpv6 : named->address,
           named->port};
  return 0;
}

long await_answer(Connection& connection, int unfinished) {
  long result = retry_while_blocked(connection, true, 0, [&]() -> long {
    if (connection.dialling()) return -EAGAIN;
    noted(connection).owes_success = false;
    return connection.has_pcb ? 0 : -std::exchange(connection.error, 0);
  });
  return result == -EAGAIN ? -unfinished : result;
}

// Unless dialling fails at once, `socket` may be gone afterwards.
long dial_in_place_of(const TcpSocket& socket, int fd, const wire::Tuple& tuple,
                      bool port_was_named) {
  Connection* connection = nullptr;
  if (long failure = socket.stack().dialler.dial(socket.stack(), tuple, connection)) return failure;
  connection->inherit_options(socket);
  connection->owes_success = true;
  connection->port_was_named = port_was_named;
  replace_file(fd, *connection);
  return await_answer(*connection, EINPROGRESS);
}

}  // namespace

long Listener::connect(int fd, const SocketAddress& peer) {
  if (peer.family() == AF_UNSPEC) return 0;
  if (listening_) return -EISCONN;
  wire::Tuple tuple;
  if (long failure = read_peer(options, peer, tuple)) return failure;
  if (is_own(tuple.client))
    return LoopbackPort::dial(*this, fd, {address_, port_}, {tuple.client, tuple.client_port});
  // A port that bind() chose is kept if it can be, but bind() didn't know the destination.
  tuple.service_port = port_;
  if (chose_port_ && stack().table.find(tuple) != nullptr) tuple.service_port = 0;
  return dial_in_place_of(*this, fd, tuple, port_ != 0 && !chose_port_);
}

long Connection::connect(int fd, const SocketAddress& peer) {
  if (peer.family() == AF_UNSPEC) {
    if (!has_pcb) return 0;
    Focus focus(*this);
    abort(ECONNRESET, !dialling() && !block.in_time_wait());
    return 0;
  }
  if (has_pcb && owes_success) return await_answer(*this, EALREADY);
  if (error != 0) return -std::exchange(error, 0);
  if (answered) return -EISCONN;  // only one that was never answered may try again
  wire::Tuple again;
  if (long failure = read_peer(options, peer, again)) return failure;
  if (is_own(again.client))
    return LoopbackPort::dial(*this, fd, {}, {again.client, again.client_port});
  if (port_was_named) again.service_port = tuple.service_port;
  return dial_in_place_of(*this, fd, again, port_was_named);
}

}  // namespace abreast::guest::tcp
