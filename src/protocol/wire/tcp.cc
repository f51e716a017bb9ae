#include "protocol/wire/tcp.h"

#include <arpa/inet.h>

#include <algorithm>

#include "protocol/wire/big_endian.h"
#include "protocol/wire/ipv4.h"

namespace abreast::wire {
namespace {

constexpr size_t kTcpHeaderBytes = 20;
constexpr size_t kMostOptionBytes = 40;
constexpr uint16_t kFragmentBits = kMoreFragments | kFragmentOffsetBits;
constexpr uint32_t kTimestampsLead = uint32_t{kOptionNothing} << 24 | kOptionNothing << 16 |
                                     kOptionTimestamps << 8 | Timestamps::kOptionBytes;

uint16_t tcp_checksum(Bytes packet, size_t tcp_offset) {
  Bytes tcp = packet.subspan(tcp_offset);
  uint64_t pseudo_header = uint64_t{htons(kProtocolTcp)} + htons(static_cast<uint16_t>(tcp.size()));
  return checksum(tcp, sum_words(packet.subspan(12, 8), pseudo_header));
}

// Writes the options at `at`, and returns their length.
size_t store_options(uint8_t* at, SynOptions options) {
  size_t length = 0;
  if (options.mss != 0) {
    store32(at, uint32_t{kOptionMss} << 24 | 4 << 16 | options.mss);
    length += 4;
  }
  if (options.window_shift != SynOptions::kNoScaling) {
    store32(at + length, uint32_t{kOptionNothing} << 24 | kOptionWindowShift << 16 | 3 << 8 |
                             options.window_shift);
    length += 4;
  }
  if (options.permits_sack != 0) {
    store32(at + length,
            uint32_t{kOptionNothing} << 24 | kOptionNothing << 16 | kOptionSackPermitted << 8 | 2);
    length += 4;
  }
  return length;
}

// The highest block goes first, since RFC 2018 asks for the newest there, and it mostly is.
size_t store_sack(uint8_t* at, const SackBlocks& sack, Sequence ack) {
  size_t length = 4;
  for (size_t index = SackBlocks::kMost; index-- > 0;) {
    const auto [start, end] = sack.blocks[index];
    if (end == 0) continue;
    store32(at + length, (ack + start).value);
    store32(at + length + 4, (ack + end).value);
    length += 8;
  }
  store32(at,
          uint32_t{kOptionNothing} << 24 | kOptionNothing << 16 | kOptionSack << 8 | (length - 2));
  return length;
}

void store_timestamps(uint8_t* at, Timestamps timestamps) {
  store32(at, kTimestampsLead);
  store32(at + 4, timestamps.value);
  store32(at + 8, timestamps.echo);
}

bool flags_make_sense(const Segment& segment) {
  if (segment.has(kSyn)) return !segment.has(kFin | kRst);
  return segment.has(kAck | kRst) || segment.is_datagram();
}

bool has_sound_lengths(Bytes bytes) {
  if (bytes.size() < kIpHeaderBytes || bytes[0] >> 4 != 4) return false;
  const size_t tcp_offset = size_t{bytes[0] & 0x0fU} * 4;
  const size_t total = load16(&bytes[2]);
  if (tcp_offset < kIpHeaderBytes || total < tcp_offset + kTcpHeaderBytes || total > bytes.size())
    return false;
  const size_t header_bytes = static_cast<size_t>(bytes[tcp_offset + 12] >> 4) * 4;
  return header_bytes >= kTcpHeaderBytes && header_bytes <= total - tcp_offset;
}

// A sender may list its blocks in any order, and they may overlap.
SackBlocks read_sack(Bytes edges, Sequence ack) {
  std::array<std::pair<uint32_t, uint32_t>, kMostOptionBytes / 8> runs{};
  for (auto& [start, end] : runs) {
    if (edges.size() < 8) break;
    start = load32(edges.data()) - ack.value;
    end = load32(&edges[4]) - ack.value;
    edges = edges.subspan(8);
  }
  std::ranges::sort(runs);
  SackBlocks sack;
  for (auto [start, end] : runs) {
    for (const SackBlocks::Block& earlier : sack.blocks)
      start = std::max(start, uint32_t{earlier.end});
    sack.add(start, end);
  }
  return sack;
}

void read_options(Bytes bytes, Segment& segment) {
  if (bytes.empty()) return;
  // The layout of RFC 7323's appendix A, which nearly every segment has.
  if (bytes.size() == Timestamps::kPaddedBytes && load32(bytes.data()) == kTimestampsLead) {
    segment.timestamps = {load32(&bytes[4]), load32(&bytes[8])};
    return;
  }
  const Options options = parse_options(bytes);
  if (segment.has(kSyn)) segment.options = options.syn;
  segment.timestamps = options.timestamps;
  if (!options.sack_edges.empty()) segment.sack = read_sack(options.sack_edges, segment.ack);
}

}  // namespace

// The result is filled where it lies. To copy fields that were just stored would stall on each.
std::optional<Packet> parse_packet(Bytes bytes) {
  static constexpr std::optional<Packet> kBlank = Packet{};
  std::optional<Packet> packet = kBlank;
  if (!has_sound_lengths(bytes) || (load16(&bytes[6]) & kFragmentBits) != 0 ||
      bytes[9] != kProtocolTcp) [[unlikely]] {
    packet.reset();
    return packet;
  }
  packet->bytes = bytes.first(load16(&bytes[2]));
  packet->tcp_offset = size_t{bytes[0] & 0x0fU} * 4;
  const Bytes tcp = packet->bytes.subspan(packet->tcp_offset);
  const size_t payload_offset = static_cast<size_t>(tcp[12] >> 4) * 4;

  Segment& segment = packet->segment;
  segment.source = {load32(&bytes[12])};
  segment.destination = {load32(&bytes[16])};
  segment.source_port = load16(&tcp[0]);
  segment.destination_port = load16(&tcp[2]);
  segment.ip_id = load16(&bytes[4]);
  segment.sequence = {load32(&tcp[4])};
  segment.ack = {load32(&tcp[8])};
  segment.flags = tcp[13];
  segment.window = load16(&tcp[14]);
  segment.payload = tcp.subspan(payload_offset);
  read_options(tcp.first(payload_offset).subspan(kTcpHeaderBytes), segment);
  if (!flags_make_sense(segment)) packet.reset();
  return packet;
}

bool ip_checksum_is_right(const Packet& packet) {
  return checksum(packet.bytes.first(packet.tcp_offset)) == 0;
}

bool tcp_checksum_is_right(const Packet& packet) {
  return tcp_checksum(packet.bytes, packet.tcp_offset) == 0;
}

void append_packet(Buffer& out, const Segment& segment) {
  std::array<uint8_t, kIpHeaderBytes + kTcpHeaderBytes + kMostOptionBytes> header{};
  uint8_t* tcp = &header[kIpHeaderBytes];
  size_t tcp_bytes = kTcpHeaderBytes;
  if (segment.has(kSyn)) {
    tcp_bytes += store_options(tcp + tcp_bytes, segment.options);
  } else if (!segment.sack.empty()) {
    tcp_bytes += store_sack(tcp + tcp_bytes, segment.sack, segment.ack);
  }
  if (segment.timestamps) {
    store_timestamps(tcp + tcp_bytes, *segment.timestamps);
    tcp_bytes += Timestamps::kPaddedBytes;
  }

  store_ip_header(header.data(),
                  {.source = segment.source,
                   .destination = segment.destination,
                   .id = segment.ip_id,
                   .protocol = kProtocolTcp,
                   .total_bytes = kIpHeaderBytes + tcp_bytes + segment.payload.size()},
                  segment.may_fragment);

  store16(tcp, segment.source_port);
  store16(tcp + 2, segment.destination_port);
  store32(tcp + 4, segment.sequence.value);
  store32(tcp + 8, segment.ack.value);
  tcp[12] = static_cast<uint8_t>(tcp_bytes / 4 << 4);
  tcp[13] = segment.flags;
  store16(tcp + 14, segment.window);

  size_t start = out.size();
  append(out, Bytes(header).first(kIpHeaderBytes + tcp_bytes));
  append(out, segment.payload);
  store16(&out[start + kIpHeaderBytes + 16],
          tcp_checksum(Bytes(out).subspan(start), kIpHeaderBytes));
}

void clear_id_and_checksums(MutableBytes copy, const Packet& packet) {
  for (size_t at : {size_t{4}, size_t{10}, packet.tcp_offset + 16}) store16(&copy[at], 0);
}

void overwrite_ack(MutableBytes copy, const Packet& packet, Sequence ack) {
  store32(&copy[packet.tcp_offset + 8], ack.value);
  const uint32_t offset = ack.distance_from(packet.segment.ack);
  MutableBytes options =
      copy.first(packet.headers().size()).subspan(packet.tcp_offset + kTcpHeaderBytes);
  for_each_option(options, [&](MutableBytes option) {
    for (size_t at = 2; option[0] == kOptionSack && at + 4 <= option.size(); at += 4) {
      store32(&option[at], load32(&option[at]) + offset);
    }
  });
}

}  // namespace abreast::wire
