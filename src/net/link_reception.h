// The listener's half of making links. Until TLS is up, a caller may be anyone.
#pragma once

#include <poll.h>

#include <list>
#include <vector>

#include "net/link_greeting.h"

namespace abreast::net {

class LinkReception {
 public:
  static constexpr size_t kMaxCallers = 128;

  // Both must outlive it.
  LinkReception(const TlsContext* context, const Descriptor* listener)
      : context_(context), listener_(listener) {}

  // Does a bounded amount of what can be done without waiting, and gives the links that are ready.
  std::vector<PeerLink> advance(Time now);
  void add_waits(std::vector<pollfd>& waits) const;
  bool idle() const { return callers_.empty() && can_accept_; }

 private:
  struct Caller {
    TlsStream stream;
    wire::Ipv4Address from;
    Time deadline;
    std::optional<Greeting> greeting;
  };
  using Position = std::list<Caller>::iterator;

  void accept_callers(Time now);
  void evict_one();
  static bool hear(Caller& caller);
  std::optional<PeerLink> take_link();

  const TlsContext* context_;
  const Descriptor* listener_;
  bool can_accept_ = true;     // false while the process is out of descriptors
  std::list<Caller> callers_;  // the oldest first
};

}  // namespace abreast::net
