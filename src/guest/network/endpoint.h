// The addresses of Internet sockets. A guest has the service's address and the loopback's.
#pragma once

#include "guest/files/socket.h"
#include "protocol/wire/address.h"

namespace abreast::guest {

inline constexpr wire::Ipv4Address kAnyAddress{INADDR_ANY};  // of either family
inline constexpr wire::Ipv4Address kLoopback{INADDR_LOOPBACK};
// No packet has these two, so they can stand for ::1 and for any other address of IPv6's.
inline constexpr wire::Ipv4Address kIpv6Loopback{1};
inline constexpr wire::Ipv4Address kOtherIpv6{2};

// The ports that a socket gets if the server names none.
inline constexpr uint16_t kFirstChosenPort = 32768;
inline constexpr uint32_t kChosenPorts = 32768;

inline bool is_ipv6(wire::Ipv4Address address) {
  return address == kIpv6Loopback || address == kOtherIpv6;
}
inline bool is_loopback(wire::Ipv4Address address) {
  return address.value >> IN_CLASSA_NSHIFT == IN_LOOPBACKNET || address == kIpv6Loopback;
}
bool is_own(wire::Ipv4Address address);

struct Endpoint {
  // Nothing if it is too short, or of neither family.
  static std::optional<Endpoint> from(const SocketAddress& address);
  // The same for a destination. As on Linux, "any address" then means the loopback.
  static std::optional<Endpoint> from_peer(const SocketAddress& address);
  SocketAddress in_family(int family) const;
  bool operator==(const Endpoint&) const = default;

  wire::Ipv4Address address;
  uint16_t port = 0;
};

// The addresses for which a socket is bound.
struct Binding {
  bool covers(wire::Ipv4Address destination) const;
  bool overlaps(const Binding& other) const;
  wire::Ipv4Address source_towards(wire::Ipv4Address destination) const;

  wire::Ipv4Address address;
  int family = AF_INET;
  bool ipv6_only = false;
};

// Names the mistake of a server that looks for another program at one of its own addresses. Returns
// -ECONNREFUSED.
long refuse_own_port(const char* call, uint16_t port);
// Gives 0 if the operator lets the server send there, and else names the refusal.
[[nodiscard]] long check_destination(const char* call, const Endpoint& destination);

}  // namespace abreast::guest
