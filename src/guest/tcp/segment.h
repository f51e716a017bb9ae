// A client's segment, as the host has handed it over.
#pragma once

#include <algorithm>
#include <cstring>

#include "guest/tcp/lwip.h"
#include "protocol/wire/guest_records.h"
#include "protocol/wire/tcp_options.h"

namespace abreast::guest::tcp {

struct Segment {
  wire::Tuple tuple;
  wire::MacAddress next_hop;
  tcp_hdr header;
  Bytes header_and_options;
  Bytes payload;
  uint32_t sequence;
  uint32_t acknowledgement;
  uint8_t flags;
  bool stale;  // see wire::InPacket

  bool has(uint8_t flag) const { return (flags & flag) != 0; }
  // See wire::kTooBigFlags, which lwIP's `flags` can't hold.
  bool is_icmp() const { return header_and_options[13] == wire::kTooBigFlags; }
  uint32_t end() const {
    return sequence + payload.size() + (has(TCP_SYN) ? 1 : 0) + (has(TCP_FIN) ? 1 : 0);
  }
  wire::Options options() const {
    return wire::parse_options(header_and_options.subspan(TCP_HLEN));
  }
  // As BSD and Linux have it, the pointer is to the byte after the urgent one.
  uint32_t urgent_sequence() const { return sequence + std::max<int>(ntohs(header.urgp), 1) - 1; }
  // Takes the first `bytes` of the payload away, as a segment of their own.
  Segment split_off(size_t bytes) {
    Segment first = *this;
    first.truncate(bytes);
    payload = payload.subspan(bytes);
    header.seqno = htonl(sequence += bytes);
    return first;
  }
  void truncate(size_t bytes) {
    if (bytes <= payload.size()) flags &= ~TCP_FIN;
    payload = payload.first(std::min(bytes, payload.size()));
  }
};

// The host has checked the packet, and lwIP is given the header again, so wire's parser won't do.
inline Segment parse(const wire::InPacket& record, Bytes packet) {
  ip_hdr ip{};
  std::memcpy(&ip, packet.data(), sizeof ip);
  Bytes bytes = packet.first(ntohs(IPH_LEN(&ip))).subspan(IPH_HL_BYTES(&ip));
  tcp_hdr header{};
  std::memcpy(&header, bytes.data(), sizeof header);
  return {.tuple = {{ntohl(ip.src.addr)}, ntohs(header.src), ntohs(header.dest)},
          .next_hop = record.next_hop,
          .header = header,
          .header_and_options = bytes.first(TCPH_HDRLEN_BYTES(&header)),
          .payload = bytes.subspan(TCPH_HDRLEN_BYTES(&header)),
          .sequence = ntohl(header.seqno),
          .acknowledgement = ntohl(header.ackno),
          .flags = TCPH_FLAGS(&header),
          .stale = record.stale != 0};
}

}  // namespace abreast::guest::tcp
