// Ethernet frames, and ARP.
#pragma once

#include <optional>

#include "base/bytes.h"
#include "protocol/wire/address.h"

namespace abreast::wire {

inline constexpr size_t kEthernetHeaderBytes = 14;
inline constexpr uint16_t kEtherTypeIpv4 = 0x0800;
inline constexpr uint16_t kEtherTypeArp = 0x0806;
inline constexpr uint16_t kEtherTypeLocal = 0x88b5;  // IEEE 802 keeps it for experiments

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

// Follows a service's announcement once that is no longer news, where the frame has padding anyway.
// Other replicas' ports drop those unread, or each pair of a fleet would keep waking all the
// others.
inline constexpr std::array<uint8_t, 4> kRoutineAnnouncement = {'a', 'b', 'r', 't'};
inline constexpr size_t kArpBytes = 28;

std::optional<Arp> parse_arp(Bytes payload);
void append_arp(Buffer& out, const Arp& arp);

}  // namespace abreast::wire
