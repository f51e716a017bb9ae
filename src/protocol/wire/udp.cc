#include "protocol/wire/udp.h"

#include <arpa/inet.h>

#include "protocol/wire/ipv4.h"

namespace abreast::wire {
namespace {

constexpr size_t kUdpHeaderBytes = 8;

uint16_t udp_checksum(Ipv4Address source, Ipv4Address destination, Bytes udp) {
  return checksum(udp, uint64_t{htonl(source.value)} + htonl(destination.value) +
                           htons(kProtocolUdp) + htons(static_cast<uint16_t>(udp.size())));
}

}  // namespace

std::optional<Segment> parse_datagram(Bytes packet, bool checksum_trusted) {
  const auto header = parse_ip_header(packet);
  if (!header || header->protocol != kProtocolUdp || header->is_fragment() ||
      header->total_bytes > packet.size()) {
    return std::nullopt;
  }
  Bytes udp = packet.first(header->total_bytes).subspan(header->header_bytes);
  if (udp.size() < kUdpHeaderBytes) return std::nullopt;
  const size_t length = load16(&udp[4]);
  if (length < kUdpHeaderBytes || length > udp.size()) return std::nullopt;
  udp = udp.first(length);
  if (!checksum_trusted && load16(&udp[6]) != 0 &&
      udp_checksum(header->source, header->destination, udp) != 0) {
    return std::nullopt;
  }
  return Segment{.source = header->source,
                 .destination = header->destination,
                 .source_port = load16(udp.data()),
                 .destination_port = load16(&udp[2]),
                 .flags = kDatagramFlags,
                 .payload = udp.subspan(kUdpHeaderBytes)};
}

Buffer make_udp_packet(const Segment& datagram) {
  Buffer packet(kIpHeaderBytes + kUdpHeaderBytes + datagram.payload.size());
  store_ip_header(packet.data(),
                  {.source = datagram.source,
                   .destination = datagram.destination,
                   .id = datagram.ip_id,
                   .protocol = kProtocolUdp,
                   .total_bytes = packet.size()},
                  true);
  const MutableBytes udp = MutableBytes(packet).subspan(kIpHeaderBytes);
  store16(udp.data(), datagram.source_port);
  store16(&udp[2], datagram.destination_port);
  store16(&udp[4], udp.size());
  copy_bytes(datagram.payload, udp.data() + kUdpHeaderBytes);
  const uint16_t sum = udp_checksum(datagram.source, datagram.destination, udp);
  store16(&udp[6], sum == 0 ? UINT16_MAX : sum);  // 0 would mean that there is none
  return packet;
}

}  // namespace abreast::wire
