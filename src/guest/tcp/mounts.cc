#include "guest/tcp/mounts.h"

namespace abreast::guest::tcp::mounts {
namespace {

Listener* listener = nullptr;
void (*tell_of_segment)(const wire::Tuple&) = nullptr;

}  // namespace

void listen(void (*on_segment)(const wire::Tuple&)) {
  listener = new Listener(AF_INET);
  tell_of_segment = on_segment;
}

Connection* accept() { return listener->dequeue(); }

Listener* listener_for(const wire::Tuple& tuple) {
  return tuple.service_port == wire::kFileServerPort ? listener : nullptr;
}

bool note_segment(const wire::Tuple& tuple) {
  tell_of_segment(tuple);
  return tuple.service_port != wire::kSignOfLifePort;
}

}  // namespace abreast::guest::tcp::mounts
