// Finds, on the primary, a client that this machine can reach and the backup can't, as when one
// member of a bond has failed. DeliveryProbe can't: any other client acquits the backup there.
//
// When something has had to be sent again to a client, both machines ping it. It is the backup's
// path that is broken only if the client answers many of the primary's pings and none of the
// backup's. Loss, and a client that has gone, hit both alike. So that no client beyond a router can
// fake it, their tokens, order and times are drawn at random.
#pragma once

#include <deque>
#include <functional>

#include "protocol/environment/environment.h"
#include "protocol/wire/ping.h"
#include "protocol/wire/tcp.h"

namespace abreast::replica {

// One for a machine to send. The answer comes to the primary, which has the service's address.
struct Ping {
  wire::MacAddress next_hop{};  // a hint: see NextHops
  uint8_t by_backup = 0;
  uint8_t unused = 0;
  wire::Ipv4Address target;
  uint32_t token = 0;
};

class PathProbe {
 public:
  struct Situation {
    Time now{};                  // by the awake clock
    bool both_may_send = false;  // and their network isn't full
    bool others_hear = false;    // the backup's own frames
    Duration transit{};          // see DeliveryProbe
    uint32_t backups_pings = 0;  // that it says it has sent, so far
  };

  // The backup has been given that to send again.
  void on_repeat(const wire::MacAddress& next_hop, const wire::Segment& segment);
  // Gives a ping if one is due.
  std::optional<Ping> advance(const Situation& situation, Platform& platform);
  // For how long nothing is due.
  Duration idle_for(Time now) const;
  // True if it answered one of those.
  bool on_echo(const wire::Echo& echo, Time now);
  void on_backup_gone() { *this = {}; }

  // Call it after advance(). It now and then asks whether the client of a break has a connection.
  void forget_unless(const std::function<bool(wire::Ipv4Address)>& is_connected, Time now);

  // Then the backup's frames must take the detour. It lasts until the client answers the backup, no
  // longer answers the primary, or has no connection left.
  bool has_found_a_break() const { return trial_ && trial_->is_broken; }

 private:
  struct Client {
    wire::MacAddress next_hop{};
    wire::Ipv4Address address;
  };
  struct Trial {
    Client client;
    Time began_at{};
    Time answered_at{};  // the primary, as are the answers counted next
    uint32_t backups_pings_before = 0;
    Duration round_trip{};  // to the first answer
    Time backup_has_tried_at = Time::max();
    int answers = 0;
    int pings = 0;
    bool is_broken = false;
    Time next_look_at{};  // for its connections
    bool had_none = false;
    std::deque<Ping> unanswered;  // the latest
    bool backup_goes_next = false;
  };

  bool is_fruitless(const Situation& situation) const;
  bool has_more_pings() const;
  Ping next_ping(Time now, uint64_t random);

  std::deque<Client> suspects_;  // in the order of their trials
  std::optional<Trial> trial_;
  std::deque<std::pair<wire::Ipv4Address, Time>> silent_;  // when each answered no ping, lately
  Time next_ping_at_{};
};

}  // namespace abreast::replica
