#include "protocol/wire/ipv4.h"

#include <arpa/inet.h>

#include "protocol/wire/big_endian.h"

namespace abreast::wire {

constexpr uint8_t kTimeToLive = 64;

std::optional<IpHeader> parse_ip_header(Bytes bytes) {
  if (bytes.size() < kIpHeaderBytes || bytes[0] >> 4 != 4) return std::nullopt;
  uint16_t fragmenting = load16(&bytes[6]);
  IpHeader header{.source = {load32(&bytes[12])},
                  .destination = {load32(&bytes[16])},
                  .id = load16(&bytes[4]),
                  .protocol = bytes[9],
                  .more_fragments = (fragmenting & kMoreFragments) != 0,
                  .fragment_offset = static_cast<size_t>(fragmenting & kFragmentOffsetBits) * 8,
                  .header_bytes = size_t{bytes[0] & 0x0fU} * 4,
                  .total_bytes = load16(&bytes[2])};
  bool sound = header.header_bytes >= kIpHeaderBytes &&
               header.header_bytes <= std::min(header.total_bytes, bytes.size());
  return sound ? std::optional(header) : std::nullopt;
}

void store_ip_header(uint8_t* at, const IpHeader& header, bool may_fragment) {
  store32(at, 0x4500U << 16 | static_cast<uint16_t>(header.total_bytes));
  store16(at + 4, header.id);
  store16(at + 6, (may_fragment ? 0 : kDontFragment) |
                      (header.more_fragments ? kMoreFragments : 0) | header.fragment_offset / 8);
  store32(at + 8, uint32_t{kTimeToLive} << 24 | header.protocol << 16);
  store32(at + 12, header.source.value);
  store32(at + 16, header.destination.value);
  store16(at + 10, checksum({at, kIpHeaderBytes}));
}

std::vector<Buffer> fragment(Bytes packet, size_t mtu_bytes) {
  constexpr size_t kUnitBytes = 8;
  const std::optional<IpHeader> whole = parse_ip_header(packet);
  if (!whole || whole->total_bytes > packet.size() || mtu_bytes < kIpHeaderBytes + kUnitBytes)
    return {};
  const size_t room = mtu_bytes - kIpHeaderBytes;
  std::vector<Buffer> pieces;
  IpHeader header = *whole;
  for (Bytes left = packet.first(whole->total_bytes).subspan(whole->header_bytes); !left.empty();) {
    const Bytes payload = left.size() <= room ? left : left.first(room - room % kUnitBytes);
    left = left.subspan(payload.size());
    header.more_fragments = whole->more_fragments || !left.empty();
    header.total_bytes = kIpHeaderBytes + payload.size();
    store_ip_header(pieces.emplace_back(header.total_bytes).data(), header, true);
    copy_bytes(payload, pieces.back().data() + kIpHeaderBytes);
    header.fragment_offset += payload.size();
  }
  return pieces;
}

// The Internet checksum doesn't care about byte order, so words are added as they lie in memory.
uint64_t sum_words(Bytes bytes, uint64_t sum) {
  Reader reader(bytes);
  while (auto words = reader.take<std::array<uint32_t, 4>>()) {
    sum += uint64_t{(*words)[0]} + (*words)[1] + (*words)[2] + (*words)[3];
  }
  while (auto word = reader.take<uint32_t>()) sum += *word;
  sum += reader.take<uint16_t>().value_or(0);
  return sum + reader.take<uint8_t>().value_or(0);
}

uint16_t checksum(Bytes bytes, uint64_t sum) {
  sum = sum_words(bytes, sum);
  while (sum >> 16 != 0) sum = (sum & 0xffff) + (sum >> 16);
  return ntohs(static_cast<uint16_t>(~sum));
}

}  // namespace abreast::wire
