// Ranges of addresses: where a guest may connect to, and by which router they are reached.
#pragma once

#include <algorithm>
#include <span>

#include "protocol/wire/address.h"

namespace abreast::wire {

struct Subnet {
  Ipv4Address first;
  uint32_t mask = UINT32_MAX;

  // "198.18.0.0/24", or a single address. Gives nothing if a bit is set beyond the prefix.
  static std::optional<Subnet> parse(const std::string& text);
  bool contains(Ipv4Address address) const { return (address.value & mask) == first.value; }
  // One of two addresses or fewer has none (RFC 3021).
  bool has_as_broadcast(Ipv4Address address) const {
    return ~mask > 1 && address.value == (first.value | ~mask);
  }
};

struct Route {
  Subnet subnet;
  std::optional<Ipv4Address> via;  // nothing if they are neighbours

  // A subnet, and perhaps " via 198.18.0.1".
  static std::optional<Route> parse(const std::string& text);
};

struct Destination {
  Subnet subnet;
  uint16_t port = 0;  // 0 for any

  // A subnet, and perhaps ":8583".
  static std::optional<Destination> parse(const std::string& text);
};

inline constexpr size_t kMaxDestinations = 256;
inline constexpr uint16_t kNameServerPort = 53;
inline constexpr size_t kMaxNameServers = 3;  // libc ignores any more

inline bool is_among(std::span<const Destination> destinations, Ipv4Address address,
                     uint16_t port) {
  return std::ranges::any_of(destinations, [&](const Destination& each) {
    return each.subnet.contains(address) && (each.port == 0 || each.port == port);
  });
}

}  // namespace abreast::wire
