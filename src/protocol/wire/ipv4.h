// IPv4 headers, and the Internet checksum.
#pragma once

#include <optional>

#include "base/bytes.h"
#include "protocol/wire/address.h"

namespace abreast::wire {

inline constexpr size_t kIpHeaderBytes = 20;
inline constexpr uint8_t kProtocolIcmp = 1;
inline constexpr uint8_t kProtocolTcp = 6;
inline constexpr uint8_t kProtocolUdp = 17;
inline constexpr uint16_t kDontFragment = 0x4000;
inline constexpr uint16_t kMoreFragments = 0x2000;
inline constexpr uint16_t kFragmentOffsetBits = 0x1fff;

struct IpHeader {
  Ipv4Address source;
  Ipv4Address destination;
  uint16_t id = 0;
  uint8_t protocol = 0;
  bool more_fragments = false;
  size_t fragment_offset = 0;  // in bytes
  size_t header_bytes = kIpHeaderBytes;
  size_t total_bytes = 0;

  bool is_fragment() const { return more_fragments || fragment_offset != 0; }
};

// Only the header need be there, as in ICMP's quotations. Its checksum is not looked at.
std::optional<IpHeader> parse_ip_header(Bytes bytes);
// Writes one without options, checksum included. Only a whole packet can be kept from fragmenting.
void store_ip_header(uint8_t* at, const IpHeader& header, bool may_fragment);
// The pieces of a sound packet, or of a fragment, in order. There is one if it fits.
std::vector<Buffer> fragment(Bytes packet, size_t mtu_bytes);

// Is 0 for bytes that hold their own. `sum` is of further words, as they lie in memory.
uint16_t checksum(Bytes bytes, uint64_t sum = 0);
uint64_t sum_words(Bytes bytes, uint64_t sum);

}  // namespace abreast::wire
