// Ethernet frames, and ARP.
#pragma once

#include <optional>

#include "base/bytes.h"
#include "wire/address.h"

namespace abreast::wire {

inline constexpr size_t kEthernetHeaderBytes = 14;
inline constexpr uint16_t kEtherTypeIpv4 = 0x0800;
inline constexpr uint16_t kEtherTypeArp = 0x0806;

struct Frame {
  MacAddress destination{};
  MacAddress source{};
  uint16_t type = 0;
  Bytes payload;  // may end in padding
};

std::optional<Frame> parse_frame(Bytes bytes);

// Appends the header, and the payload if there is one.
void append_frame(Buffer& out, const Frame& frame);

struct Arp {
  bool is_reply = false;
  MacAddress sender_mac{};
  Ipv4Address sender;
  MacAddress target_mac{};
  Ipv4Address target;
};

std::optional<Arp> parse_arp(Bytes payload);
void append_arp(Buffer& out, const Arp& arp);

}  // namespace abreast::wire
