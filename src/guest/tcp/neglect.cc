#include "guest/tcp/neglect.h"

#include "guest/core/machine.h"
#include "guest/tcp/listener.h"

namespace abreast::guest::tcp {
namespace {

// Looks are counted, and not seconds, since the clock jumps after an outage.
constexpr int kLooksBorne = 4;

int64_t next_look_ns = 0;
int looks_without_listener = 0;

}  // namespace

void look_for_neglect(Ports& ports) {
  if (now_ns() < next_look_ns) return;
  next_look_ns = after(kSecond);
  bool has_stuck_queue = false;
  ports.bound.visit_while([&](Listener& listener) {
    if (listener.has_clients() && listener.looks_since_accept < kLooksBorne)
      ++listener.looks_since_accept;
    has_stuck_queue |= listener.looks_since_accept == kLooksBorne;
    return true;
  });
  const bool is_deaf = ports.server_has_listened && !ports.has_listener();
  looks_without_listener = is_deaf ? std::min(looks_without_listener + 1, kLooksBorne) : 0;
  control().neglect = has_stuck_queue                         ? Neglect::kNotAccepting
                      : looks_without_listener == kLooksBorne ? Neglect::kNotListening
                                                              : Neglect::kNone;
}

}  // namespace abreast::guest::tcp
