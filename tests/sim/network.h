// The clients' network: one switch, a gateway that answers ARP, and an attacker who can't listen.
#pragma once

#include "protocol/wire/ethernet.h"
#include "protocol/wire/tcp.h"
#include "sim/world.h"

namespace abreast::sim {

class Network {
 public:
  explicit Network(World& world) : world_(world) {}

  void from_host(const Host& host, const Buffer& frame);
  const wire::MacAddress& announced_mac() const { return announced_mac_; }
  void from_client(const Buffer& frame);
  // Sends something that nobody asked for at this connection, or beside it.
  void attack(const wire::Frame& addresses, wire::Segment genuine);
  // The last time that a frame for the clients may have been lost or overtaken on the way.
  Time failed_at() const;

 private:
  // Does `then` once the frame has been through that machine's queue, if it ever is.
  void queue(const Host& host, const Buffer& frame, const Scheduler::Action& then);
  void switch_frame(const Buffer& frame);
  void carry(const Buffer& frame, size_t way, const std::function<void(Buffer)>& deliver);
  bool strains_card(const Host& host, const Buffer& probe);
  bool port_loses(const Host& host, Bytes frame, int filters);
  bool gateway_may_echo();
  void pass_ping(const Buffer& frame);
  void pass_probe(const Buffer& frame, const wire::Arp& probe);
  void to_hosts_soon(const Buffer& frame);
  void to_hosts(const Buffer& bytes);
  void flood_to(Host& host, const Buffer& bytes);

  World& world_;
  std::array<Time, kMaxMachines> card_free_at_{};
  wire::MacAddress announced_mac_{};     // as the gateway has it
  std::optional<size_t> ack_mac_is_at_;  // the machine that an overlay's router last heard it from
  Time cut_at_{};
  Time echoes_earned_at_{};  // all that the gateway has given
  std::array<Time, 2> last_arrivals_{};
};

Buffer make_frame(const wire::MacAddress& to, const wire::MacAddress& from, const Buffer& packet);
Buffer make_frame(const wire::MacAddress& to, const wire::MacAddress& from, const wire::Arp& arp);
Buffer make_frame(const wire::MacAddress& to, const wire::MacAddress& from,
                  const wire::Segment& segment);

// Lies just below 2^32 in `wrap_percent` of draws.
wire::Sequence initial_sequence(Random& random, uint32_t wrap_percent);

// For the trace, with numbers counted from the two initial ones.
std::string describe(const wire::Segment& segment, wire::Sequence initial,
                     wire::Sequence peer_initial);

// A replica's probe by ICMP.
bool is_ping(Bytes frame);
// One of those that a primary makes as it takes the address. Replicas' ports drop the later ones.
bool is_eager_announcement(Bytes frame);

}  // namespace abreast::sim
