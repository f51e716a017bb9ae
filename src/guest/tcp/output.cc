#include "guest/tcp/output.h"

#include <algorithm>

#include "guest/core/machine.h"
#include "guest/tcp/client_budgets.h"
#include "guest/tcp/round_trip.h"
#include "guest/threads/scheduler.h"
#include "protocol/wire/tcp_options.h"

namespace abreast::guest::tcp {
namespace {

constexpr uint8_t kTimeToLive = 64;

uint16_t next_packet_id = 0;
size_t next_cut = 0;
bool repeats_are_unasked = false;

void send_packet(wire::OutPacket record, wire::Ipv4Address client, Bytes segment) {
  ip_hdr header{};
  IPH_VHL_SET(&header, 4, IP_HLEN / 4);
  IPH_LEN_SET(&header, htons(IP_HLEN + segment.size()));
  IPH_ID_SET(&header, htons(next_packet_id++ + injected_below(1 << 16)));
  IPH_TTL_SET(&header, kTimeToLive);
  IPH_PROTO_SET(&header, IP_PROTO_TCP);
  header.src.addr = htonl(control().service_address);
  header.dest.addr = htonl(client.value);
  record.batches_ahead = batches_ahead();
  send_record({bytes_of(record), raw(header), segment});
}

// lwIP keeps what came out of order sorted, and with its headers in the host's byte order.
wire::SackBlocks held_beyond_gap(const Connection& connection) {
  wire::SackBlocks sack;
  const tcp_seg* kept = connection.permits_sack ? connection.pcb.ooseq : nullptr;
  for (; kept != nullptr; kept = kept->next) {
    const uint64_t start = kept->tcphdr->seqno - connection.pcb.rcv_nxt;
    sack.add(start, start + kept->len);
  }
  return sack;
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
               .has_timestamps = static_cast<uint8_t>(connection.has_timestamps),
               .permits_sack = static_cast<uint8_t>(connection.permits_sack),
               .echo = connection.echo,
               .sack = held_beyond_gap(connection)},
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

// Every window of ours fits the header as it is. lwIP would scale it all the same, and a window
// that is rounded has an edge that moves back and forth. The peer's may still be scaled.
void offer_no_scale(MutableBytes options) {
  constexpr std::array<uint8_t, 4> kLwips = {wire::kOptionNothing, wire::kOptionWindowShift, 3,
                                             TCP_RCV_SCALE};
  auto found = std::search(options.begin(), options.end(), kLwips.begin(), kLwips.end());
  if (found != options.end()) found[kLwips.size() - 1] = 0;
}

// lwIP keeps the segment, so the pieces are made in a copy.
void send_in_two(Connection& connection, Bytes segment, size_t first_bytes) {
  std::array<uint8_t, TCP_HLEN + TCP_MSS> piece;
  auto send_piece = [&](size_t skipped, Bytes payload, bool last) {
    tcp_hdr header;
    std::memcpy(&header, segment.data(), TCP_HLEN);
    header.seqno = htonl(ntohl(header.seqno) + skipped);
    if (!last) TCPH_UNSET_FLAG(&header, TCP_FIN);
    copy_bytes(payload, copy_bytes(raw(header), piece.data()));
    send_on(connection, Bytes(piece).first(TCP_HLEN + payload.size()), 0);
  };
  send_piece(0, segment.subspan(TCP_HLEN, first_bytes), false);
  send_piece(first_bytes, segment.subspan(TCP_HLEN + first_bytes), true);
}

void send_drawn_repeat(Connection& connection, Bytes segment, size_t payload_bytes) {
  // The host cuts it anew if the MSS has fallen.
  const int64_t frames = std::max<int64_t>(
      static_cast<int64_t>((payload_bytes + connection.pcb.mss - 1) / connection.pcb.mss), 1);
  if (!client_budgets.can_afford(connection.tuple.client, frames)) return;
  client_budgets.spend(connection.tuple.client, frames);
  send_on(connection, segment, wire::OutPacket::kDrawn);
}

}  // namespace

UnaskedRepeats::UnaskedRepeats() { repeats_are_unasked = true; }
UnaskedRepeats::~UnaskedRepeats() { repeats_are_unasked = false; }

void cut_next_segment(size_t bytes) { next_cut = bytes; }

void send_segment(Connection& connection, MutableBytes segment) {
  // lwIP reads the client's MSS and answers its SYN in one call, so this is the first chance.
  if (connection.has_timestamps && !connection.mss_counts_timestamps) [[unlikely]] {
    noted(connection).mss_counts_timestamps = true;
    connection.pcb.mss -= std::min<uint16_t>(connection.pcb.mss, wire::Timestamps::kPaddedBytes);
  }
  auto* header = reinterpret_cast<tcp_hdr*>(segment.data());
  const bool is_syn = (TCPH_FLAGS(header) & TCP_SYN) != 0;
  header->wnd = htons(is_syn ? ReceiveWindow::kLeastBytes : connection.pcb.rcv_ann_wnd);
  if (is_syn) offer_no_scale(segment.first(TCPH_HDRLEN_BYTES(header)).subspan(TCP_HLEN));
  if (segment.size() == TCP_HLEN && (TCPH_FLAGS(header) & TCP_FIN) == 0) {
    header->seqno = htonl(acceptable_sequence(connection.pcb));
  }
  const size_t payload_bytes = segment.size() - TCPH_HDRLEN_BYTES(header);
  const bool was_sent = precedes(ntohl(header->seqno), connection.pcb.snd_nxt);
  if (payload_bytes > 0 || (TCPH_FLAGS(header) & (TCP_SYN | TCP_FIN)) != 0)
    round_trip::note_sent(connection, ntohl(header->seqno), was_sent);
  if (next_cut != 0) [[unlikely]] {
    const size_t cut = std::exchange(next_cut, 0);
    if (TCPH_HDRLEN_BYTES(header) == TCP_HLEN && TCP_HLEN + cut < segment.size()) {
      return send_in_two(connection, segment, cut);
    }
  }
  const bool answers_syn = is_syn && (TCPH_FLAGS(header) & TCP_ACK) != 0;
  const bool is_repeat = (payload_bytes > 0 || answers_syn) && was_sent;
  if (is_repeat && !repeats_are_unasked) [[unlikely]] {
    return send_drawn_repeat(connection, segment, payload_bytes);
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
  header.wnd = htons(pcb.rcv_ann_wnd);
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
