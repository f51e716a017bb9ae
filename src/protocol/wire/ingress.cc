#include "protocol/wire/ingress.h"

#include <cerrno>

#include "protocol/wire/guest_records.h"
#include "protocol/wire/udp.h"

namespace abreast::wire {
namespace {

// Types and codes.
constexpr uint16_t kEchoRequest = 0x0800;
constexpr uint16_t kFirstUnreachable = 0x0300;
constexpr uint16_t kFragmentationNeeded = 0x0304;
constexpr uint16_t kTimeToLiveExceeded = 0x0b00;
constexpr size_t kIcmpHeaderBytes = 8;
constexpr size_t kLeastQuotedBytes = 8;  // of TCP: the ports and the sequence number

// With which Linux ends a dial that draws such a message, or 0.
uint32_t error_for(uint16_t type_and_code) {
  constexpr std::array<uint8_t, 16> kUnreachable = {
      ENETUNREACH,  EHOSTUNREACH, ENOPROTOOPT,  ECONNREFUSED, 0,
      EOPNOTSUPP,   ENETUNREACH,  EHOSTDOWN,    ENONET,       ENETUNREACH,
      EHOSTUNREACH, ENETUNREACH,  EHOSTUNREACH, EHOSTUNREACH, EHOSTUNREACH,
      EHOSTUNREACH};
  if (type_and_code == kTimeToLiveExceeded) return EHOSTUNREACH;
  const size_t code = static_cast<uint16_t>(type_and_code - kFirstUnreachable);
  return code < kUnreachable.size() ? kUnreachable[code] : 0;
}

}  // namespace

std::optional<Packet> Ingress::take(Bytes bytes, bool checksum_trusted, Time now) {
  echo_reply_.clear();
  if (auto packet = parse_packet(bytes)) [[likely]] {
    return ip_checksum_is_right(*packet) ? take_segment(*packet, checksum_trusted) : refuse();
  }
  auto header = parse_ip_header(bytes);
  if (!header) return refuse();
  bool is_tcp = header->protocol == kProtocolTcp;
  bool is_udp = header->protocol == kProtocolUdp && header->destination == service_ &&
                udp_peers_ != nullptr && !udp_peers_->empty();
  if (!is_tcp && !is_udp && (header->protocol != kProtocolIcmp || header->is_fragment()))
    return std::nullopt;
  if (header->total_bytes > bytes.size() || checksum(bytes.first(header->header_bytes)) != 0 ||
      (is_tcp && !header->is_fragment())) {
    return refuse();
  }
  if (header->destination != service_) return std::nullopt;
  if (is_martian(header->source)) return refuse();
  Bytes payload = bytes.first(header->total_bytes).subspan(header->header_bytes);
  if (header->is_fragment()) return take_fragment(*header, payload, now);
  if (is_udp) return take_datagram(bytes, checksum_trusted);
  if (payload.size() < kIcmpHeaderBytes) return std::nullopt;
  return load16(payload.data()) == kEchoRequest ? take_ping(*header, payload) : take_icmp(payload);
}

std::optional<Packet> Ingress::take_segment(const Packet& packet, bool checksum_trusted) {
  if (!checksum_trusted && !tcp_checksum_is_right(packet)) return refuse();
  if (packet.segment.flags == kTooBigFlags || packet.segment.is_datagram()) return refuse();
  if (packet.segment.destination != service_) return std::nullopt;
  if (is_martian(packet.segment.source)) return refuse();
  return packet;
}

std::optional<Packet> Ingress::take_fragment(const IpHeader& header, Bytes payload, Time now) {
  const bool is_udp = header.protocol == kProtocolUdp;
  Reassembler& reassembler = is_udp ? udp_reassembler_ : tcp_reassembler_;
  Reassembler::Outcome outcome = reassembler.add(header, payload, now);
  if (outcome == Reassembler::Outcome::kIncomplete) return std::nullopt;
  if (outcome == Reassembler::Outcome::kUnsound) return refuse();
  if (is_udp) return take_datagram(reassembler.whole(), false);
  auto packet = parse_packet(reassembler.whole());
  return packet ? take_segment(*packet, false) : refuse();
}

std::optional<Packet> Ingress::take_datagram(Bytes packet, bool checksum_trusted) {
  const std::optional<Segment> datagram = parse_datagram(packet, checksum_trusted);
  if (!datagram || datagram->payload.size() > kMaxDatagramBytes) return refuse();
  return pass_from_udp_peer(*datagram);
}

// Each gets a sequence number of its own, so that none is taken for a repeat of another.
std::optional<Packet> Ingress::pass_from_udp_peer(Segment datagram) {
  if (udp_peers_ == nullptr || !is_among(*udp_peers_, datagram.source, datagram.source_port))
    return std::nullopt;
  datagram.sequence = {++datagrams_};
  notice_.clear();
  append_packet(notice_, datagram);
  return parse_packet(notice_);
}

// Of RFC 5927's checks, these need no connection. The guest checks the sequence number.
std::optional<Packet> Ingress::take_icmp(Bytes message) {
  const uint32_t error = error_for(load16(message.data()));
  if (error == 0 && load16(message.data()) != kFragmentationNeeded) return std::nullopt;
  const uint16_t mtu = error == 0 ? load16(&message[6]) : 0;
  Bytes quotation = message.subspan(kIcmpHeaderBytes);
  auto quoted = parse_ip_header(quotation);
  if (checksum(message) != 0 || !quoted || quoted->source != service_ ||
      (quoted->protocol != kProtocolTcp && quoted->protocol != kProtocolUdp) ||
      quoted->fragment_offset != 0 || mtu >= quoted->total_bytes ||
      quotation.size() < quoted->header_bytes + kLeastQuotedBytes) {
    return refuse();
  }
  const uint8_t* tcp = &quotation[quoted->header_bytes];
  if (quoted->protocol == kProtocolUdp) {
    if (error == 0) return std::nullopt;  // routers may fragment every datagram of ours
    return pass_from_udp_peer({.source = quoted->destination,
                               .destination = service_,
                               .source_port = load16(tcp + 2),
                               .destination_port = load16(tcp),
                               .flags = kDatagramFlags,
                               .window = static_cast<uint16_t>(error)});
  }
  notice_.clear();
  append_packet(notice_, {.source = quoted->destination,
                          .destination = service_,
                          .source_port = load16(tcp + 2),
                          .destination_port = load16(tcp),
                          .sequence = {error},
                          .ack = {load32(tcp + 4)},
                          .flags = kTooBigFlags,
                          .window = mtu});
  return parse_packet(notice_);
}

std::nullopt_t Ingress::take_ping(const IpHeader& header, Bytes message) {
  if (checksum(message) != 0) return refuse();
  echo_reply_.resize(kIpHeaderBytes);
  append(echo_reply_, message);
  MutableBytes reply = MutableBytes(echo_reply_).subspan(kIpHeaderBytes);
  store32(reply.data(), 0);  // the type, the code and the checksum
  store16(&reply[2], checksum(reply));
  store_ip_header(echo_reply_.data(),
                  {.source = service_,
                   .destination = header.source,
                   .id = header.id,
                   .protocol = kProtocolIcmp,
                   .total_bytes = echo_reply_.size()},
                  true);
  return std::nullopt;
}

bool Ingress::is_martian(Ipv4Address source) const {
  return source == service_ || !is_remote_host(source) ||
         std::ranges::any_of(local_subnets_,
                             [&](const Subnet& each) { return each.has_as_broadcast(source); });
}

std::nullopt_t Ingress::refuse() {
  ++malformed_;
  return std::nullopt;
}

}  // namespace abreast::wire
