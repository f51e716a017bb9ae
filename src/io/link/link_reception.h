// The listener's half of making links. Until TLS is up, a caller may be anyone.
//
// Strangers can push out only one another. A connection first waits in a lobby, where it costs a
// descriptor and no more. Its first bytes then show a pass, or don't. Those without one have places
// of their own, and a small ration of handshakes, so that a peer whose pass is unknown here still
// gets in, or learns what is wrong, when there is no flood. Those handshakes get only the time that
// is left once the kernel's queue is empty, since a peer can't get into that when it is full.
#pragma once

#include <poll.h>

#include <deque>
#include <list>
#include <vector>

#include "io/link/link_greeting.h"
#include "io/link/link_passes.h"

namespace abreast::io {

class LinkReception {
 public:
  // Strangers, with those of the HTTP port, must leave most of the usual 1,024 descriptors free.
  static constexpr size_t kMaxInLobby = 256;
  static constexpr size_t kMaxStrangers = 64;
  static constexpr size_t kMaxCallers = 128;  // with a pass

  struct Lone {
    TlsStream stream;
    Greeting greeting;
  };

  // Both must outlive it.
  LinkReception(const TlsContext* context, const Descriptor* listener)
      : context_(context), listener_(listener), passes_(context) {}

  // Does a bounded amount of what can be done without waiting, and gives the links that are ready.
  std::vector<PeerLink> advance(Time now);
  // Gives a caller that advance() has found to have greeted as that `channel`, of no link.
  std::optional<Lone> take_lone(uint8_t channel);
  void add_waits(std::vector<pollfd>& waits) const;
  bool idle() const { return lobby_.empty() && callers_.empty() && can_accept_; }

 private:
  struct Silent {
    Descriptor socket;
    Time deadline;
  };
  struct Caller {
    TlsStream stream;
    bool has_pass;
    Time deadline;
    std::optional<Greeting> greeting;
  };
  using Position = std::list<Caller>::iterator;

  bool accept_callers(Time now);
  void look_in_lobby(Time now);
  bool sort(Silent& silent, Time now);
  bool take_ration(Time now);
  void make_room(bool has_pass);
  void hear_callers(Time now, bool has_time_to_spare);
  static bool hear(Caller& caller);
  std::optional<PeerLink> take_link();

  const TlsContext* context_;
  const Descriptor* listener_;
  PassChecker passes_;
  Time rationed_until_{};
  Time quiet_until_{};
  bool can_accept_ = true;     // false while the process is out of descriptors
  std::deque<Silent> lobby_;   // the oldest first
  std::list<Caller> callers_;  // likewise
};

}  // namespace abreast::io
