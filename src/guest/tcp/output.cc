#include "guest/tcp/output.h"

#include <algorithm>

#include "guest/core/machine.h"
#include "guest/tcp/round_trip.h"
#include "guest/tcp/stack.h"
#include "guest/threads/scheduler.h"
#include "protocol/wire/ipv4.h"

namespace abreast::guest::tcp {
namespace {

constexpr uint8_t kTimeToLive = 64;
constexpr size_t kSequenceAt = 4;
constexpr size_t kFlagsAt = 13;
constexpr size_t kWindowAt = 14;

std::array<uint8_t, kTcpHeaderBytes> make_header(const wire::Tuple& tuple, uint32_t sequence,
                                                 uint32_t acknowledgement, uint8_t flags,
                                                 uint16_t window = 0) {
  std::array<uint8_t, kTcpHeaderBytes> header{};
  wire::store16(header.data(), tuple.service_port);
  wire::store16(&header[2], tuple.client_port);
  wire::store32(&header[kSequenceAt], sequence);
  wire::store32(&header[8], acknowledgement);
  header[12] = kTcpHeaderBytes / 4 << 4;
  header[kFlagsAt] = flags;
  wire::store16(&header[kWindowAt], window);
  return header;
}

}  // namespace

void Output::send_packet(wire::OutPacket record, wire::Ipv4Address client, Bytes segment) {
  std::array<uint8_t, wire::kIpHeaderBytes> header{4 << 4 | wire::kIpHeaderBytes / 4};
  wire::store16(&header[2], header.size() + segment.size());
  wire::store16(&header[4], next_packet_id_++ + injected_below(1 << 16));
  header[8] = kTimeToLive;
  header[9] = wire::kProtocolTcp;
  wire::store32(&header[12], control().service_address);
  wire::store32(&header[16], client.value);
  record.batches_ahead = batches_ahead();
  send_record({bytes_of(record), header, segment});
}

void Output::send_on(Connection& connection, Bytes segment, uint8_t flags) {
  // A report that changes nothing must not dirty the connection's page.
  if (connection.reported_end != connection.written_end) {
    noted(connection).reported_end = connection.written_end;
  }
  const bool is_syn = (segment[kFlagsAt] & wire::kSyn) != 0;
  send_packet({.flags = flags,
               .next_hop = connection.next_hop,
               .incarnation = connection.incarnation(),
               .written_end = connection.written_end,
               .client_mss = connection.block.mss(),
               .has_timestamps = static_cast<uint8_t>(connection.has_timestamps),
               .permits_sack = static_cast<uint8_t>(connection.permits_sack),
               .echo = connection.echo,
               .sack = connection.permits_sack ? connection.block.out_of_order_blocks()
                                               : wire::SackBlocks{},
               .window_bytes =
                   is_syn ? wire::load16(&segment[kWindowAt]) : connection.block.offered_window(),
               .window_shift = connection.window_shift()},
              connection.tuple.client, segment);
}

// lwIP keeps the segment, so the pieces are made in a copy.
void Output::send_in_two(Connection& connection, Bytes segment, size_t first_bytes) {
  std::array<uint8_t, kTcpHeaderBytes + kMostMss> piece;
  auto send_piece = [&](size_t skipped, Bytes payload, bool last) {
    copy_bytes(payload, copy_bytes(segment.first(kTcpHeaderBytes), piece.data()));
    wire::store32(&piece[kSequenceAt], wire::load32(&segment[kSequenceAt]) + skipped);
    if (!last) piece[kFlagsAt] &= ~wire::kFin;
    send_on(connection, Bytes(piece).first(kTcpHeaderBytes + payload.size()), 0);
  };
  send_piece(0, segment.subspan(kTcpHeaderBytes, first_bytes), false);
  send_piece(first_bytes, segment.subspan(kTcpHeaderBytes + first_bytes), true);
}

void Output::send_drawn_repeat(Connection& connection, Bytes segment, size_t payload_bytes) {
  // The host cuts it anew if the MSS has fallen.
  const int64_t frames = std::max<int64_t>(
      static_cast<int64_t>((payload_bytes + connection.block.mss() - 1) / connection.block.mss()),
      1);
  ClientBudgets& budgets = connection.stack().client_budgets;
  if (!budgets.can_afford(connection.tuple.client, frames)) return;
  budgets.spend(connection.tuple.client, frames);
  send_on(connection, segment, wire::OutPacket::kDrawn);
}

void Output::send_segment(Connection& connection, Bytes segment) {
  const uint8_t flags = segment[kFlagsAt];
  const uint32_t sequence = wire::load32(&segment[kSequenceAt]);
  const size_t payload_bytes = segment.size() - header_bytes_of(segment);
  const bool was_sent = precedes(sequence, connection.block.sent_end());
  if (payload_bytes > 0 || (flags & (wire::kSyn | wire::kFin)) != 0)
    round_trip::note_sent(connection, sequence, was_sent);
  if (next_cut_ != 0) [[unlikely]] {
    const size_t cut = std::exchange(next_cut_, 0);
    if (header_bytes_of(segment) == kTcpHeaderBytes && cut < payload_bytes) {
      return send_in_two(connection, segment, cut);
    }
  }
  const bool answers_syn = (flags & wire::kSyn) != 0 && (flags & wire::kAck) != 0;
  const bool is_repeat = (payload_bytes > 0 || answers_syn) && was_sent;
  if (is_repeat && !repeats_are_unasked_) [[unlikely]] {
    return send_drawn_repeat(connection, segment, payload_bytes);
  }
  send_on(connection, segment, 0);
}

void Output::send_empty_segment(Connection& connection, EmptySegment kind) {
  if (connection.dialling()) return;
  const ControlBlock& block = connection.block;
  uint32_t sequence = kind == EmptySegment::kKeepalive  ? block.acknowledged_end() - 1
                      : kind == EmptySegment::kQuietAck ? block.sent_end()
                                                        : connection.acceptable_sequence();
  const auto header = make_header(connection.tuple, sequence, block.received_end(), wire::kAck,
                                  std::min<uint32_t>(block.offered_window(), UINT16_MAX));
  send_on(connection, header, kind == EmptySegment::kQuietAck ? wire::OutPacket::kQuiet : 0);
}

void Output::send_stray_reset(const wire::Tuple& tuple, const wire::MacAddress& next_hop,
                              uint32_t sequence, std::optional<uint32_t> acknowledgement) {
  const auto header = make_header(tuple, sequence, acknowledgement.value_or(0),
                                  acknowledgement ? wire::kRst | wire::kAck : wire::kRst);
  send_packet({.next_hop = next_hop, .written_end = sequence}, tuple.client, header);
}

void Output::send_reset_beside(const Connection& dialling, const wire::MacAddress& next_hop,
                               uint32_t sequence) {
  send_packet({.flags = wire::OutPacket::kStray,
               .next_hop = next_hop,
               .incarnation = dialling.incarnation()},
              dialling.tuple.client, make_header(dialling.tuple, sequence, 0, wire::kRst));
}

}  // namespace abreast::guest::tcp
