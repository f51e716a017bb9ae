// What a router makes of a packet that is too big for its next hop.
#pragma once

#include "protocol/wire/big_endian.h"
#include "protocol/wire/ipv4.h"

namespace abreast::support {

// Holds the packet's payload from `start` to `end`.
inline Buffer fragment_of(Bytes packet, size_t start, size_t end) {
  wire::IpHeader header = wire::parse_ip_header(packet).value_or(wire::IpHeader{});
  Buffer fragment(wire::kIpHeaderBytes + end - start);
  copy_bytes(packet.subspan(header.header_bytes + start, end - start),
             fragment.data() + wire::kIpHeaderBytes);
  header.more_fragments = header.header_bytes + end < header.total_bytes;
  header.fragment_offset = start;
  header.total_bytes = fragment.size();
  wire::store_ip_header(fragment.data(), header, true);
  return fragment;
}

// For the sender of `packet`, with the shortest quotation that RFC 792 allows.
inline Buffer icmp_about(Bytes packet, uint16_t type_and_code, uint16_t mtu = 0) {
  constexpr size_t kIcmpAt = wire::kIpHeaderBytes;
  const Bytes quotation = packet.first(std::min(packet.size(), wire::kIpHeaderBytes + 8));
  Buffer message(kIcmpAt + 8 + quotation.size());
  copy_bytes(quotation, message.data() + kIcmpAt + 8);
  wire::store16(&message[kIcmpAt], type_and_code);
  wire::store16(&message[kIcmpAt + 6], mtu);
  wire::store16(&message[kIcmpAt + 2], wire::checksum(Bytes(message).subspan(kIcmpAt)));
  wire::store_ip_header(message.data(),
                        {.source = {0xc61200fc},
                         .destination = {wire::load32(&packet[12])},
                         .protocol = wire::kProtocolIcmp,
                         .total_bytes = message.size()},
                        true);
  return message;
}

// ICMP's "fragmentation needed".
inline Buffer too_big(Bytes packet, uint16_t mtu) { return icmp_about(packet, 0x0304, mtu); }

}  // namespace abreast::support
