#include "guest/tcp/output.h"

#include "guest/core/machine.h"
#include "wire/tcp_options.h"

namespace abreast::guest::tcp {
namespace {

constexpr uint8_t kTimeToLive = 64;

uint16_t next_packet_id = 0;

void send_packet(const wire::OutPacket& record, wire::Ipv4Address client, Bytes segment) {
  ip_hdr header{};
  IPH_VHL_SET(&header, 4, IP_HLEN / 4);
  IPH_LEN_SET(&header, htons(IP_HLEN + segment.size()));
  IPH_ID_SET(&header, htons(next_packet_id++ + injected_below(1 << 16)));
  IPH_TTL_SET(&header, kTimeToLive);
  IPH_PROTO_SET(&header, IP_PROTO_TCP);
  header.src.addr = htonl(control().service_address);
  header.dest.addr = htonl(client.value);
  send_record({bytes_of(record), raw(header), segment});
}

void send_on(Connection& connection, Bytes segment, uint8_t flags) {
  // A report that changes nothing must not dirty the connection's page.
  if (connection.reported_end != connection.written_end) {
    noted(connection).reported_end = connection.written_end;
  }
  send_packet({.flags = flags,
               .next_hop = connection.next_hop,
               .incarnation = connection.incarnation(),
               .written_end = connection.written_end,
               .client_mss = connection.pcb.mss,
               .window_shift = connection.pcb.rcv_scale,
               .has_timestamps = static_cast<uint8_t>(connection.has_timestamps),
               .echo = connection.echo},
              connection.tuple.client, segment);
}

tcp_hdr make_header(const wire::Tuple& tuple, uint32_t sequence, uint32_t acknowledgement,
                    uint8_t flags) {
  tcp_hdr header{};
  header.src = htons(tuple.service_port);
  header.dest = htons(tuple.client_port);
  header.seqno = htonl(sequence);
  header.ackno = htonl(acknowledgement);
  TCPH_HDRLEN_FLAGS_SET(&header, TCP_HLEN / 4, flags);
  return header;
}

// After a probe, snd_nxt is beyond a shut window, and the client would ignore a segment there.
uint32_t acceptable_sequence(const tcp_pcb& pcb) {
  uint32_t window_end = pcb.lastack + pcb.snd_wnd;
  return precedes(window_end, pcb.snd_nxt) ? window_end : pcb.snd_nxt;
}

}  // namespace

void send_segment(Connection& connection, MutableBytes segment) {
  // lwIP reads the client's MSS and answers its SYN in one call, so this is the first chance.
  if (connection.has_timestamps && !connection.mss_counts_timestamps) [[unlikely]] {
    noted(connection).mss_counts_timestamps = true;
    connection.pcb.mss -= std::min<uint16_t>(connection.pcb.mss, wire::Timestamps::kPaddedBytes);
  }
  auto* header = reinterpret_cast<tcp_hdr*>(segment.data());
  if (segment.size() == TCP_HLEN && (TCPH_FLAGS(header) & TCP_FIN) == 0) {
    header->seqno = htonl(acceptable_sequence(connection.pcb));
  }
  send_on(connection, segment, 0);
}

void send_empty_segment(Connection& connection, EmptySegment kind) {
  if (connection.dialling()) return;
  const tcp_pcb& pcb = connection.pcb;
  uint32_t sequence = kind == EmptySegment::kKeepalive  ? pcb.lastack - 1
                      : kind == EmptySegment::kQuietAck ? pcb.snd_nxt
                                                        : acceptable_sequence(pcb);
  tcp_hdr header = make_header(connection.tuple, sequence, pcb.rcv_nxt, TCP_ACK);
  header.wnd = htons(pcb.rcv_ann_wnd >> pcb.rcv_scale);
  send_on(connection, raw(header), kind == EmptySegment::kQuietAck ? wire::OutPacket::kQuiet : 0);
}

void send_stray_reset(const wire::Tuple& tuple, const wire::MacAddress& next_hop, uint32_t sequence,
                      std::optional<uint32_t> acknowledgement) {
  tcp_hdr header = make_header(tuple, sequence, acknowledgement.value_or(0),
                               acknowledgement ? TCP_RST | TCP_ACK : TCP_RST);
  send_packet({.next_hop = next_hop, .written_end = sequence}, tuple.client, raw(header));
}

void send_reset_beside(const Connection& dialling, const wire::MacAddress& next_hop,
                       uint32_t sequence) {
  tcp_hdr header = make_header(dialling.tuple, sequence, 0, TCP_RST);
  send_packet({.flags = wire::OutPacket::kStray,
               .next_hop = next_hop,
               .incarnation = dialling.incarnation()},
              dialling.tuple.client, raw(header));
}

}  // namespace abreast::guest::tcp
