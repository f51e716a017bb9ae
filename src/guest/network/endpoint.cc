#include "guest/network/endpoint.h"

#include "guest/core/machine.h"
#include "guest/core/refusals.h"
#include "guest/core/surroundings.h"

namespace abreast::guest {

bool is_own(wire::Ipv4Address address) {
  return is_loopback(address) || address.value == control().service_address;
}

std::optional<Endpoint> Endpoint::from(const SocketAddress& address) {
  if (address.family() == AF_INET && address.length >= sizeof address.ipv4)
    return Endpoint{{ntohl(address.ipv4.sin_addr.s_addr)}, ntohs(address.ipv4.sin_port)};
  if (address.family() != AF_INET6 || address.length < offsetof(sockaddr_in6, sin6_scope_id))
    return std::nullopt;
  const in6_addr& host = address.ipv6.sin6_addr;
  return Endpoint{IN6_IS_ADDR_V4MAPPED(&host)      ? wire::Ipv4Address{ntohl(host.s6_addr32[3])}
                  : IN6_IS_ADDR_UNSPECIFIED(&host) ? kAnyAddress
                  : IN6_IS_ADDR_LOOPBACK(&host)    ? kIpv6Loopback
                                                   : kOtherIpv6,
                  ntohs(address.ipv6.sin6_port)};
}

std::optional<Endpoint> Endpoint::from_peer(const SocketAddress& address) {
  std::optional<Endpoint> peer = from(address);
  if (peer && peer->address == kAnyAddress) {
    const bool is_ipv4 =
        address.family() == AF_INET || IN6_IS_ADDR_V4MAPPED(&address.ipv6.sin6_addr);
    peer->address = is_ipv4 ? kLoopback : kIpv6Loopback;
  }
  return peer;
}

SocketAddress Endpoint::in_family(int family) const {
  SocketAddress made;
  if (family == AF_INET) {
    made.ipv4 = {
        .sin_family = AF_INET, .sin_port = htons(port), .sin_addr = {htonl(address.value)}};
    made.length = sizeof made.ipv4;
    return made;
  }
  made.ipv6 = {.sin6_family = AF_INET6, .sin6_port = htons(port)};
  made.length = sizeof made.ipv6;
  if (address != kAnyAddress && !is_ipv6(address)) made.ipv6.sin6_addr.s6_addr16[5] = 0xffff;
  if (address != kOtherIpv6) made.ipv6.sin6_addr.s6_addr32[3] = htonl(address.value);
  return made;
}

bool Binding::covers(wire::Ipv4Address destination) const {
  if (address != kAnyAddress) return address == destination;
  return is_ipv6(destination) ? family == AF_INET6 : !ipv6_only;
}

bool Binding::overlaps(const Binding& other) const {
  if (other.address != kAnyAddress) return covers(other.address);
  if (address != kAnyAddress) return other.covers(address);
  return family == other.family || !(ipv6_only || other.ipv6_only);
}

wire::Ipv4Address Binding::source_towards(wire::Ipv4Address destination) const {
  if (address != kAnyAddress) return address;
  if (!is_loopback(destination)) return {control().service_address};
  return is_ipv6(destination) ? kIpv6Loopback : kLoopback;
}

long refuse_own_port(const char* call, uint16_t port) {
  return refuse(
      call,
      port == wire::kNameServerPort
          ? "a name server on the loopback can't be reached. Set outbound.name_servers"
          : "the server's own addresses lead to no other program. Give that an address on "
            "another host, and add it to outbound.allow",
      ECONNREFUSED);
}

long check_destination(const char* call, const Endpoint& destination) {
  if (is_ipv6(destination.address)) return refuse(call, "a guest has only IPv4", ENETUNREACH);
  if (!wire::is_among(surroundings().allowed(), destination.address, destination.port)) {
    const uint64_t packed = wire::Tuple{destination.address, destination.port}.packed();
    auto& slots = control().refused_destinations;
    auto* slot =
        std::ranges::find_if(slots, [&](uint64_t each) { return each == 0 || each == packed; });
    if (slot != slots.end()) *slot = packed;
    return refuse(
        call,
        destination.port == wire::kNameServerPort
            ? "the name server is not in outbound.allow. Add it, or set outbound.name_servers"
            : "the destination is not in outbound.allow",
        ENETUNREACH);
  }
  if (!wire::is_remote_host(destination.address))
    return refuse(call, "a guest has no multicast or broadcast", ENETUNREACH);
  return 0;
}

}  // namespace abreast::guest
