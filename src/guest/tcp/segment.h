// A client's segment, as the host has handed it over.
#pragma once

#include <algorithm>

#include "protocol/wire/big_endian.h"
#include "protocol/wire/guest_records.h"
#include "protocol/wire/tcp.h"

namespace abreast::guest::tcp {

inline constexpr size_t kTcpHeaderBytes = 20;  // without options
inline constexpr uint8_t kUrgent = 0x20;

struct Segment {
  wire::Tuple tuple;
  wire::MacAddress next_hop;
  Bytes header_and_options;  // as it came
  Bytes payload;
  uint32_t sequence;
  uint32_t acknowledgement;
  uint8_t flags;  // without those of ECN
  bool stale;     // see wire::InPacket

  bool has(uint8_t flag) const { return (flags & flag) != 0; }
  bool is_icmp() const { return header_and_options[13] == wire::kTooBigFlags; }
  bool is_datagram() const { return header_and_options[13] == wire::kDatagramFlags; }
  uint16_t window() const { return wire::load16(&header_and_options[14]); }
  uint32_t end() const {
    return sequence + payload.size() + (has(wire::kSyn) ? 1 : 0) + (has(wire::kFin) ? 1 : 0);
  }
  wire::Options options() const {
    return wire::parse_options(header_and_options.subspan(kTcpHeaderBytes));
  }
  // The client's clock.
  std::optional<uint32_t> timestamp() const {
    constexpr uint32_t kUsualStart = 0x0101'080a;  // RFC 7323, appendix A
    const Bytes bytes = header_and_options.subspan(kTcpHeaderBytes);
    if (bytes.empty()) return std::nullopt;
    if (bytes.size() == wire::Timestamps::kPaddedBytes && wire::load32(bytes.data()) == kUsualStart)
      return wire::load32(&bytes[4]);
    const auto timestamps = options().timestamps;
    return timestamps ? std::optional(timestamps->value) : std::nullopt;
  }
  // As BSD and Linux have it, the pointer is to the byte after the urgent one.
  uint32_t urgent_sequence() const {
    return sequence + std::max<int>(wire::load16(&header_and_options[18]), 1) - 1;
  }
  // Takes the first `bytes` of the payload away, as a segment of their own.
  Segment split_off(size_t bytes) {
    Segment first = *this;
    first.truncate(bytes);
    payload = payload.subspan(bytes);
    sequence += bytes;
    return first;
  }
  void truncate(size_t bytes) {
    if (bytes <= payload.size()) flags &= ~wire::kFin;
    payload = payload.first(std::min(bytes, payload.size()));
  }
};

inline size_t header_bytes_of(Bytes segment) { return static_cast<size_t>(segment[12] >> 4) * 4; }

// The host has checked the packet, so this is quicker than wire's parser.
inline Segment parse(const wire::InPacket& record, Bytes packet) {
  constexpr uint8_t kPlainFlags = 0x3f;
  Bytes bytes = packet.first(wire::load16(&packet[2])).subspan(size_t{packet[0] & 0x0fU} * 4);
  return {
      .tuple = {{wire::load32(&packet[12])}, wire::load16(bytes.data()), wire::load16(&bytes[2])},
      .next_hop = record.next_hop,
      .header_and_options = bytes.first(header_bytes_of(bytes)),
      .payload = bytes.subspan(header_bytes_of(bytes)),
      .sequence = wire::load32(&bytes[4]),
      .acknowledgement = wire::load32(&bytes[8]),
      .flags = static_cast<uint8_t>(bytes[13] & kPlainFlags),
      .stale = record.stale != 0};
}

}  // namespace abreast::guest::tcp
