// ICMP echoes that carry nothing but a token, in their identifier and sequence number.
#pragma once

#include <array>

#include "protocol/wire/big_endian.h"
#include "protocol/wire/ipv4.h"

namespace abreast::wire {

struct Echo {
  static constexpr size_t kBytes = 8;
  static constexpr uint8_t kReply = 0;
  static constexpr uint8_t kRequest = 8;

  Ipv4Address source;
  bool is_reply = false;
  uint32_t token = 0;
};

// A whole IPv4 packet.
inline std::array<uint8_t, kIpHeaderBytes + Echo::kBytes> make_ping(Ipv4Address source,
                                                                    Ipv4Address destination,
                                                                    uint32_t token) {
  std::array<uint8_t, kIpHeaderBytes + Echo::kBytes> packet{};
  store_ip_header(packet.data(),
                  {.source = source,
                   .destination = destination,
                   .protocol = kProtocolIcmp,
                   .total_bytes = packet.size()},
                  false);
  uint8_t* echo = &packet[kIpHeaderBytes];
  echo[0] = Echo::kRequest;
  store32(echo + 4, token);
  store16(echo + 2, checksum(Bytes(echo, Echo::kBytes)));
  return packet;
}

// Takes any IPv4 packet, and is quick to refuse one of TCP's.
inline std::optional<Echo> parse_echo(Bytes packet) {
  constexpr size_t kProtocolAt = 9;
  if (packet.size() <= kIpHeaderBytes || packet[kProtocolAt] != kProtocolIcmp) return std::nullopt;
  const auto header = parse_ip_header(packet);
  if (!header || packet.size() < header->header_bytes + Echo::kBytes) return std::nullopt;
  const uint8_t* echo = &packet[header->header_bytes];
  if (echo[0] != Echo::kReply && echo[0] != Echo::kRequest) return std::nullopt;
  return Echo{header->source, echo[0] == Echo::kReply, load32(echo + 4)};
}

}  // namespace abreast::wire
