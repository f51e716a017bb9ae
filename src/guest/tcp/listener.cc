#include "guest/tcp/listener.h"

#include "guest/core/immortal.h"
#include "guest/tcp/stack.h"

namespace abreast::guest::tcp {
namespace {

uint32_t ports_chosen = 0;
Immortal<List<Listener, &Listener::bound_link>> reachable_listeners;

Listener* bound_to(uint16_t port) {
  return reachable_listeners->find([&](const Listener& each) { return each.port() == port; });
}

}  // namespace

bool is_listening() {
  return reachable_listeners->find([](const Listener& each) { return each.listening(); }) !=
         nullptr;
}

Listener* Listener::find(uint16_t port) {
  Listener* listener = bound_to(port);
  return listener != nullptr && listener->listening_ ? listener : nullptr;
}

bool Listener::is_bound(uint16_t port) { return bound_to(port) != nullptr; }

Listener::Listener(int family) : Socket(kKind) { options.family = family; }

Listener::~Listener() {
  while (Connection* connection = dequeue()) {
    connection->options.reset_on_close = true;
    connection->release();
  }
}

long Listener::bind(wire::Ipv4Address address, uint16_t port, bool reachable) {
  if (port_ != 0) return -EINVAL;
  chose_port_ = port == 0;
  for (uint32_t tries = 0; chose_port_ && tries < kChosenPorts; ++tries) {
    port = kFirstChosenPort + ports_chosen++ % kChosenPorts;
    if (!is_bound(port)) break;
  }
  if (reachable && bound_to(port) != nullptr) return -EADDRINUSE;
  address_ = address;
  port_ = port;
  if (reachable) reachable_listeners->push_back(*this);
  return 0;
}

void Listener::listen() {
  if (port_ == 0) bind({}, 0, !options.ipv6_only);
  listening_ = true;
}

void Listener::enqueue(Connection& connection) {
  connection.held = true;
  connection.options = options;
  queue_.push_back(connection);
  ++queued_;
  notify(EPOLLIN);
}

Connection* Listener::dequeue() {
  if (queue_.empty()) return nullptr;
  Connection* connection = &queue_.front();
  queue_.pop_front();
  --queued_;
  return connection;
}

}  // namespace abreast::guest::tcp
