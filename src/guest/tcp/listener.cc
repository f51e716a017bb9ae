#include "guest/tcp/listener.h"

#include "guest/core/gauges.h"
#include "guest/core/refusals.h"
#include "guest/files/descriptors.h"
#include "guest/tcp/mounts.h"
#include "guest/tcp/stack.h"
#include "guest/threads/phase.h"

namespace abreast::guest::tcp {

long open_socket(int family, int type, int protocol) {
  bool internet = family == AF_INET || family == AF_INET6;
  if (internet && protocol == IPPROTO_MPTCP) return -EPROTONOSUPPORT;  // Go then tries TCP
  if (!internet || (type & ~(SOCK_NONBLOCK | SOCK_CLOEXEC)) != SOCK_STREAM ||
      (protocol != 0 && protocol != IPPROTO_TCP)) {
    return refuse("socket",
                  "a guest has only TCP and UDP, since a kernel socket escapes the checkpoint",
                  internet ? EPROTONOSUPPORT : EAFNOSUPPORT);
  }
  return install(new Listener(family), type);
}

bool Ports::has_listener() {
  return !awaits_server &&
         bound.find([](const Listener& each) { return each.listening(); }) != nullptr;
}

void Ports::await_server() {
  drop_stand_ins();
  awaits_server = true;
}

void Ports::publish_one() {
  const Listener* one = bound.find([](const Listener& each) { return each.listening(); });
  if (one != nullptr) control().listening_port = one->port();
}

Listener* Ports::find(const wire::Tuple& tuple) {
  if (wire::is_mount(tuple.client)) return mounts::listener_for(*this, tuple);
  auto serves = [&](const Listener& each) {
    return each.port() == tuple.service_port && each.listening();
  };
  Listener* first = bound.find(serves);
  if (first == nullptr || !first->options.is_on(Switch::kReusePort)) return first;
  uint64_t count = 0;
  bound.visit_while([&](const Listener& each) {
    if (serves(each)) ++count;
    return true;
  });
  uint64_t chosen = keyed_hash(HashUse::kPorts, tuple.packed()) % count;
  return bound.find([&](const Listener& each) { return serves(each) && chosen-- == 0; });
}

void Listener::take_established(Connection& connection) {
  Listener* listener = connection.stack().ports.find(connection.tuple);
  if (listener == nullptr) return connection.abort(ECONNABORTED, true);
  connection.inherit_options(*listener);
  connection.deferred = listener->tuning().defer_accept_s > 0;
  if (!connection.deferred) listener->enqueue(connection);
}

void Listener::admit(Connection& connection) {
  Listener* listener = connection.stack().ports.find(connection.tuple);
  if (listener == nullptr) return connection.abort(ECONNABORTED, true);
  connection.deferred = false;
  listener->enqueue(connection);
}

bool Ports::is_bound(uint16_t port) {
  return bound.find([&](const Listener& each) { return each.port() == port; }) != nullptr;
}

Listener::Listener(int family) { options.family = family; }

Listener::~Listener() {
  stop_listening();
  forget_tuning();
}

void Ports::drop_stand_ins() {
  bound.visit_while([](Listener& each) {
    if (each.is_stand_in) delete &each;
    return true;
  });
}

void Listener::take_queue_of(Listener& other) {
  while (Connection* connection = other.dequeue()) {
    connection->inherit_options(*this);
    enqueue(*connection);
  }
}

void Listener::stop_listening() {
  if (std::exchange(listening_, false) && bound_link.is_linked() && !is_stand_in &&
      server_phase != wire::ServerPhase::kServing && !is_rehearsing) {
    auto* stand_in = new Listener(state::Listener{
        address_.value, port_, state::Listener::kListening | state::Listener::kReachable});
    stand_in->is_stand_in = true;
    stand_in->take_queue_of(*this);
  }
  loopback.reset_callers();
  while (Connection* connection = dequeue()) {
    connection->options.reset_on_close = true;
    connection->release();
  }
}

uint32_t Listener::readiness() {
  stack().ports.note_server();
  if (!listening_) return EPOLLOUT | EPOLLHUP;
  return queue_.empty() && !loopback.has_callers() ? 0 : uint32_t{EPOLLIN};
}

// Servers do this to wake a thread that waits in accept().
long Listener::shutdown(int how) {
  if (how != SHUT_RD && how != SHUT_WR && how != SHUT_RDWR) return -EINVAL;
  if (!listening_) return -ENOTCONN;
  if (how == SHUT_WR) return 0;
  stop_listening();
  notify(EPOLLHUP);
  return 0;
}

bool Listener::collides(wire::Ipv4Address address, uint16_t port) const {
  const Binding claim{address, options.family, options.ipv6_only};
  return LoopbackPort::find_listener([&](const Listener& other) {
           auto both = [&](Switch which) {
             return options.is_on(which) && other.options.is_on(which);
           };
           return &other != this && !other.is_stand_in && other.port_ == port &&
                  other.binding().overlaps(claim) && !both(Switch::kReusePort) &&
                  (other.listening_ || !both(Switch::kReuseAddress));
         }) != nullptr;
}

long Listener::bind(const SocketAddress& address) {
  if (options.family == AF_INET) {
    if (address.length < sizeof address.ipv4) return -EINVAL;
    return bind_ipv4({ntohl(address.ipv4.sin_addr.s_addr)}, ntohs(address.ipv4.sin_port));
  }
  const std::optional<Endpoint> wanted = Endpoint::from(address);
  if (!wanted || address.family() != AF_INET6) return -EINVAL;
  if (IN6_IS_ADDR_V4MAPPED(&address.ipv6.sin6_addr))
    return bind_ipv4(wanted->address, wanted->port);
  // Clients come only by IPv4.
  return take_port(wanted->address, wanted->port,
                   wanted->address == kAnyAddress && !options.ipv6_only);
}

long Listener::bind_ipv4(wire::Ipv4Address address, uint16_t port) {
  if (address.value == INADDR_ANY || address.value == control().service_address) {
    if (port != 0 || port_ != 0 || !options.is_on(Switch::kBindWithoutPort)) {
      return take_port(address, port, true);
    }
    address_ = address;
    return 0;
  }
  if (!is_loopback(address)) {
    return refuse("bind", "a guest has only the service's address", EADDRNOTAVAIL);
  }
  return take_port(address, port, false);
}

long Listener::take_port(wire::Ipv4Address address, uint16_t port, bool reachable) {
  if (port_ != 0) return -EINVAL;
  chose_port_ = port == 0;
  for (uint32_t tries = 0; chose_port_ && tries < kChosenPorts; ++tries) {
    port = kFirstChosenPort + stack().ports.chosen_count++ % kChosenPorts;
    if (!stack().ports.is_bound(port) && !collides(address, port)) break;
  }
  if (collides(address, port)) return -EADDRINUSE;
  address_ = address;
  port_ = port;
  if (reachable) stack().ports.bound.push_back(*this);
  return 0;
}

long Listener::listen() {
  if (long failure = port_ == 0 ? take_port(address_, 0, !options.ipv6_only) : 0) return failure;
  if (collides(address_, port_)) return -EADDRINUSE;
  listening_ = true;
  if (is_loopback(address_))
    remark_at_start("The server listens on a loopback address, where no client can reach it.");
  if (!bound_link.is_linked()) return 0;
  control().listening_port = port_;
  stack().ports.server_has_listened = true;
  stack().ports.note_server();
  stack().ports.bound.visit_while([&](Listener& other) {
    if (!other.is_stand_in || other.port_ != port_) return true;
    take_queue_of(other);
    delete &other;
    return true;
  });
  return 0;
}

Socket* Listener::accept() {
  stack().ports.note_server();
  if (loopback.has_callers()) return loopback.accept();
  if (!queue_.empty()) {
    begin_serving();
    control().has_accepted.store(1, std::memory_order_relaxed);
  }
  return dequeue();
}

bool Listener::turns_away() const {
  Gauge& queues = gauge(Limit::kAcceptQueue);
  if (queued_ < queues.limit) return false;
  ++queues.refusals;
  return true;
}

void Listener::enqueue(Connection& connection) {
  connection.held = true;
  queue_.push_back(connection);
  ++queued_;
  ++gauge(Limit::kAcceptQueue).used;
  notify(EPOLLIN);
}

Connection* Listener::dequeue() {
  if (queue_.empty()) return nullptr;
  Connection* connection = &queue_.front();
  queue_.pop_front();
  --queued_;
  looks_since_accept = 0;
  --gauge(Limit::kAcceptQueue).used;
  return connection;
}

}  // namespace abreast::guest::tcp
