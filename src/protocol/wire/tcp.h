// A TCP segment in an IPv4 packet.
#pragma once

#include <optional>

#include "base/bytes.h"
#include "protocol/wire/address.h"
#include "protocol/wire/mount_address.h"
#include "protocol/wire/sequence.h"
#include "protocol/wire/tcp_options.h"

namespace abreast::wire {

inline constexpr uint8_t kFin = 0x01;
inline constexpr uint8_t kSyn = 0x02;
inline constexpr uint8_t kRst = 0x04;
inline constexpr uint8_t kPush = 0x08;
inline constexpr uint8_t kAck = 0x10;
// A segment with just these flags (ECE and CWR) is never on a network. It stands for a UDP datagram
// between Ingress and Egress, and in that form is numbered, mirrored and gated like any other. One
// with a window stands for an ICMP error about a datagram, and the window is its errno.
inline constexpr uint8_t kDatagramFlags = 0xc0;
inline constexpr size_t kMaxDatagramBytes = 65495;  // what a segment has room for

struct Segment {
  Ipv4Address source;
  Ipv4Address destination;
  uint16_t source_port = 0;
  uint16_t destination_port = 0;
  uint16_t ip_id = 0;
  Sequence sequence;
  Sequence ack;
  uint8_t flags = 0;
  uint16_t window = 0;
  SynOptions options;  // only on a SYN
  std::optional<Timestamps> timestamps;
  Bytes payload;
  SackBlocks sack;            // a client's may have others, which only its packet holds
  bool may_fragment = false;  // only of one that is being sent

  bool has(uint8_t flag) const { return (flags & flag) != 0; }
  // A SYN that answers no other.
  bool dials() const { return (flags & (kSyn | kAck)) == kSyn; }
  bool is_datagram() const { return flags == kDatagramFlags; }
};

struct Packet {
  Segment segment;
  Bytes bytes;  // the whole packet, without any padding that followed it
  size_t tcp_offset = 0;
  uint32_t merged = 0;  // how many more segments have added their bytes to it, in a backlog

  Bytes headers() const { return bytes.first(bytes.size() - segment.payload.size()); }
};

// Parses the packet at the start of `bytes`. Gives nothing for anything but a whole, unfragmented
// TCP segment with sound lengths and a sensible set of flags. Checksums are not looked at.
std::optional<Packet> parse_packet(Bytes bytes);

bool ip_checksum_is_right(const Packet& packet);
bool tcp_checksum_is_right(const Packet& packet);

// Appends a whole packet, checksums included.
void append_packet(Buffer& out, const Segment& segment);

// Zeroes, in a copy of `packet`, the fields that mean nothing once it has been checked.
void clear_id_and_checksums(MutableBytes copy, const Packet& packet);

// Changes the ACK number in a copy of `packet`, and moves its SACK blocks by as much. Leaves its
// checksum wrong.
void overwrite_ack(MutableBytes copy, const Packet& packet, Sequence ack);

inline bool is_sign_of_life(const Segment& segment) {
  return is_mount(segment.source) && segment.destination_port == kSignOfLifePort;
}

}  // namespace abreast::wire
