// The clients' network: one switch, a witness that answers ARP, and an attacker who can't listen.
#pragma once

#include "sim/world.h"
#include "wire/ethernet.h"
#include "wire/tcp.h"

namespace abreast::sim {

class Network {
 public:
  explicit Network(World& world) : world_(world) {}

  void from_host(const Host& host, const Buffer& frame);
  void from_client(const Buffer& frame);
  // Sends something that nobody asked for at this connection, or beside it.
  void attack(const wire::Frame& addresses, wire::Segment genuine);

 private:
  void carry(const Buffer& frame, size_t way, const std::function<void(Buffer)>& deliver);
  void answer_probe(Host& host, const wire::Arp& probe);

  World& world_;
  std::array<Time, 2> last_arrivals_{};
};

Buffer make_frame(const wire::MacAddress& to, const wire::MacAddress& from, const wire::Arp& arp);
Buffer make_frame(const wire::MacAddress& to, const wire::MacAddress& from,
                  const wire::Segment& segment);

// Lies just below 2^32 in `wrap_percent` of draws.
wire::Sequence initial_sequence(Random& random, uint32_t wrap_percent);

// For the trace, with numbers counted from the two initial ones.
std::string describe(const wire::Segment& segment, wire::Sequence initial,
                     wire::Sequence peer_initial);

}  // namespace abreast::sim
