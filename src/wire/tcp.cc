#include "wire/tcp.h"

#include <arpa/inet.h>

#include "wire/big_endian.h"

namespace abreast::wire {
namespace {

constexpr size_t kIpHeaderBytes = 20;
constexpr size_t kTcpHeaderBytes = 20;
constexpr size_t kMostOptionBytes = 8 + Timestamps::kPaddedBytes;
constexpr uint8_t kProtocolTcp = 6;
constexpr uint16_t kDontFragment = 0x4000;
constexpr uint16_t kFragmentBits = 0x3fff;
constexpr uint8_t kTimeToLive = 64;

// The Internet checksum doesn't care about byte order, so words are added as they lie in memory.
uint64_t sum_words(Bytes bytes, uint64_t sum) {
  for (; bytes.size() >= 4; bytes = bytes.subspan(4)) {
    uint32_t word;
    std::memcpy(&word, bytes.data(), 4);
    sum += word;
  }
  uint32_t tail = 0;
  if (!bytes.empty()) std::memcpy(&tail, bytes.data(), bytes.size());
  return sum + tail;
}

uint16_t finish_checksum(uint64_t sum) {
  while (sum >> 16 != 0) sum = (sum & 0xffff) + (sum >> 16);
  return ntohs(static_cast<uint16_t>(~sum));
}

uint16_t tcp_checksum(Bytes packet, size_t tcp_offset) {
  Bytes tcp = packet.subspan(tcp_offset);
  uint64_t pseudo_header = uint64_t{htons(kProtocolTcp)} + htons(static_cast<uint16_t>(tcp.size()));
  return finish_checksum(sum_words(tcp, sum_words(packet.subspan(12, 8), pseudo_header)));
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
  return length;
}

void store_timestamps(uint8_t* at, Timestamps timestamps) {
  store32(at, uint32_t{kOptionNothing} << 24 | kOptionNothing << 16 | kOptionTimestamps << 8 |
                  Timestamps::kOptionBytes);
  store32(at + 4, timestamps.value);
  store32(at + 8, timestamps.echo);
}

bool flags_make_sense(const Segment& segment) {
  if (segment.has(kSyn)) return !segment.has(kFin | kRst);
  return segment.has(kAck | kRst);
}

}  // namespace

std::optional<Packet> parse_packet(Bytes bytes) {
  if (bytes.size() < kIpHeaderBytes || bytes[0] >> 4 != 4) return std::nullopt;
  size_t tcp_offset = size_t{bytes[0] & 0x0fU} * 4;
  size_t total = load16(&bytes[2]);
  if (tcp_offset < kIpHeaderBytes || total < tcp_offset + kTcpHeaderBytes || total > bytes.size() ||
      (load16(&bytes[6]) & kFragmentBits) != 0 || bytes[9] != kProtocolTcp) {
    return std::nullopt;
  }
  bytes = bytes.first(total);
  Bytes tcp = bytes.subspan(tcp_offset);
  size_t payload_offset = static_cast<size_t>(tcp[12] >> 4) * 4;
  if (payload_offset < kTcpHeaderBytes || payload_offset > tcp.size()) return std::nullopt;

  Segment segment{.source = {load32(&bytes[12])},
                  .destination = {load32(&bytes[16])},
                  .source_port = load16(&tcp[0]),
                  .destination_port = load16(&tcp[2]),
                  .ip_id = load16(&bytes[4]),
                  .sequence = {load32(&tcp[4])},
                  .ack = {load32(&tcp[8])},
                  .flags = tcp[13],
                  .window = load16(&tcp[14]),
                  .payload = tcp.subspan(payload_offset)};
  auto options = parse_options(tcp.subspan(kTcpHeaderBytes, payload_offset - kTcpHeaderBytes));
  if (!options || !flags_make_sense(segment)) return std::nullopt;
  if (segment.has(kSyn)) segment.options = options->syn;
  segment.timestamps = options->timestamps;
  return Packet{segment, bytes, tcp_offset};
}

bool is_other_protocol(Bytes bytes) {
  return bytes.size() >= kIpHeaderBytes && bytes[0] >> 4 == 4 && bytes[9] != kProtocolTcp;
}

bool ip_checksum_is_right(const Packet& packet) {
  return finish_checksum(sum_words(packet.bytes.first(packet.tcp_offset), 0)) == 0;
}

bool tcp_checksum_is_right(const Packet& packet) {
  return tcp_checksum(packet.bytes, packet.tcp_offset) == 0;
}

void append_packet(Buffer& out, const Segment& segment) {
  std::array<uint8_t, kIpHeaderBytes + kTcpHeaderBytes + kMostOptionBytes> header{};
  uint8_t* tcp = &header[kIpHeaderBytes];
  size_t tcp_bytes = kTcpHeaderBytes;
  if (segment.has(kSyn)) tcp_bytes += store_options(tcp + kTcpHeaderBytes, segment.options);
  if (segment.timestamps) {
    store_timestamps(tcp + tcp_bytes, *segment.timestamps);
    tcp_bytes += Timestamps::kPaddedBytes;
  }

  header[0] = 0x45;
  store16(&header[2], static_cast<uint16_t>(kIpHeaderBytes + tcp_bytes + segment.payload.size()));
  store16(&header[4], segment.ip_id);
  store16(&header[6], kDontFragment);
  header[8] = kTimeToLive;
  header[9] = kProtocolTcp;
  store32(&header[12], segment.source.value);
  store32(&header[16], segment.destination.value);
  store16(&header[10], finish_checksum(sum_words(Bytes(header).first(kIpHeaderBytes), 0)));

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

void overwrite_ack(MutableBytes copy, const Packet& packet, Sequence ack) {
  store32(&copy[packet.tcp_offset + 8], ack.value);
}

}  // namespace abreast::wire
