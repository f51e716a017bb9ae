// Addresses, in the host's byte order.
#pragma once

#include <array>
#include <compare>
#include <cstdint>
#include <optional>
#include <string>

#include "protocol/wire/big_endian.h"

namespace abreast::wire {

using MacAddress = std::array<uint8_t, 6>;
inline constexpr MacAddress kBroadcastMac = {0xff, 0xff, 0xff, 0xff, 0xff, 0xff};

inline uint64_t packed(const MacAddress& mac) {
  return uint64_t{load16(mac.data())} << 32 | load32(&mac[2]);
}
inline bool is_unicast(const MacAddress& mac) { return (mac[0] & 1) == 0 && mac != MacAddress{}; }
// Of the ranges that VRRP, CARP, HSRP and GLBP give to a group of routers.
bool is_virtual_router(const MacAddress& mac);

// A locally administered one, made of the low 40 bits of `number`.
MacAddress local_mac(uint64_t number);

// A service's shared MAC address begins with the first of these, and is flooded. Its backup has no
// use for bare ACKs, so an overlay's router changes theirs to the second, which is the primary's.
inline constexpr uint8_t kSharedMacPrefix = 0x06;
inline constexpr uint8_t kAckMacPrefix = 0x0a;
inline MacAddress with_prefix(uint8_t prefix, MacAddress mac) {
  mac[0] = prefix;
  return mac;
}

struct Ipv4Address {
  uint32_t value = 0;

  static std::optional<Ipv4Address> parse(const std::string& dotted);
  std::string text() const;
  auto operator<=>(const Ipv4Address&) const = default;  // NOLINT(modernize-use-nullptr)
};

// Whether a packet that has crossed a network can truly be from there (RFC 1122, 3.2.1.3): it is
// not "this network", the loopback, a multicast or the broadcast.
inline bool is_remote_host(Ipv4Address address) {
  const uint32_t first = address.value >> 24;
  return first != 0 && first != 127 && first >> 4 != 0xe && address.value != UINT32_MAX;
}

// Takes `separator` and a number, such as a port or a prefix, off the end of `text`. Gives `absent`
// if there is no separator.
std::optional<uint32_t> take_number(std::string& text, char separator, uint32_t least,
                                    uint32_t most, std::optional<uint32_t> absent = {});

// Names a connection at one moment. The service's own address is the same for all, so is left out.
// The other end is called the client, even if it was the guest that dialled.
struct Tuple {
  Ipv4Address client;
  uint16_t client_port = 0;
  uint16_t service_port = 0;

  uint64_t packed() const {
    return uint64_t{client.value} << 32 | uint64_t{client_port} << 16 | service_port;
  }
  static Tuple unpack(uint64_t packed) {
    return {{static_cast<uint32_t>(packed >> 32)},
            static_cast<uint16_t>(packed >> 16),
            static_cast<uint16_t>(packed)};
  }
  auto operator<=>(const Tuple&) const = default;  // NOLINT(modernize-use-nullptr)
};

}  // namespace abreast::wire
