// Makes links between replicas on a thread of its own, so no handshake delays the main loop.
#pragma once

#include <atomic>
#include <thread>

#include "base/mailbox.h"
#include "net/peer_link.h"

namespace abreast::net {

class LinkBroker {
 public:
  using Event = LinkEvent;

  // Listens on `link.address`. Rings `doorbell`, which must outlive it, when there is an event.
  // Throws Error if the certificates or the address can't be used.
  LinkBroker(const config::Link& link, const Doorbell* doorbell);
  ~LinkBroker();

  // Leads to one Dialled or DialFailed: after 300 ms if TCP doesn't connect, and within 3 s.
  void dial(config::SocketAddress address, uint64_t attempt_id);

  // Costs one atomic load when there is nothing. Events are lost if kMaxEvents are left waiting.
  std::optional<Event> poll() { return events_.take(); }

  config::SocketAddress address() const;  // with the port that the kernel chose, if given 0

 private:
  static constexpr size_t kMaxEvents = 256;
  static constexpr size_t kMaxWaitingDials = 64;

  struct DialRequest {
    config::SocketAddress address;
    uint64_t attempt_id = 0;
  };

  void run();

  const TlsContext context_;
  const Duration dial_timeout_;
  const Descriptor listener_;
  const Doorbell wakeup_;
  Mailbox<DialRequest> requests_{kMaxWaitingDials, &wakeup_};
  Mailbox<Event> events_;
  std::atomic<bool> stopping_ = false;
  std::thread thread_;
};

}  // namespace abreast::net
