#include "guest/tcp/mounts.h"

#include "guest/tcp/stack.h"

namespace abreast::guest::tcp::mounts {

void listen(void (*on_segment)(const wire::Tuple&)) {
  Ports& ports = only_stack().ports;
  ports.mounts_listener = new Listener(AF_INET);
  ports.tell_of_mounts_segment = on_segment;
}

Connection* accept() { return only_stack().ports.mounts_listener->dequeue(); }

Listener* listener_for(const Ports& ports, const wire::Tuple& tuple) {
  return tuple.service_port == wire::kFileServerPort ? ports.mounts_listener : nullptr;
}

bool note_segment(const Ports& ports, const wire::Tuple& tuple) {
  ports.tell_of_mounts_segment(tuple);
  return tuple.service_port != wire::kSignOfLifePort;
}

}  // namespace abreast::guest::tcp::mounts
