#include "guest/tcp/output.h"

#include <algorithm>

#include "guest/core/machine.h"
#include "guest/core/surroundings.h"
#include "guest/tcp/handshake.h"
#include "guest/tcp/stack.h"
#include "guest/threads/scheduler.h"
#include "protocol/wire/ipv4.h"

namespace abreast::guest::tcp {
namespace {

constexpr uint8_t kTimeToLive = 64;

struct Headers {
  wire::OutPacket record;
  std::array<uint8_t, wire::kIpHeaderBytes> ip;
  std::array<uint8_t, kTcpHeaderBytes> tcp;
};
static_assert(sizeof(Headers) == sizeof(wire::OutPacket) + wire::kIpHeaderBytes + kTcpHeaderBytes);

// Takes room for a repeat that the client has drawn, if its budget has any.
bool afford_repeat(const Connection& connection, size_t payload_bytes) {
  // The host cuts it anew if the MSS has fallen.
  const size_t mss = connection.block.mss;
  const auto frames = static_cast<int64_t>(std::max<size_t>((payload_bytes + mss - 1) / mss, 1));
  ClientBudgets& budgets = connection.stack().client_budgets;
  if (!budgets.can_afford(connection.tuple.client, frames)) return false;
  budgets.spend(connection.tuple.client, frames);
  return true;
}

}  // namespace

void Output::send_packet(const wire::OutPacket& record, const wire::Tuple& tuple,
                         const Contents& contents) {
  Headers headers{record, {4 << 4 | wire::kIpHeaderBytes / 4}, {}};
  headers.record.batches_ahead = batches_ahead();
  auto& ip = headers.ip;
  wire::store16(&ip[2], wire::kIpHeaderBytes + kTcpHeaderBytes + contents.tail.size());
  wire::store16(&ip[4], next_packet_id_++ + injected_below(1 << 16));
  ip[8] = kTimeToLive;
  ip[9] = wire::kProtocolTcp;
  wire::store32(&ip[12], control().service_address);
  wire::store32(&ip[16], tuple.client.value);
  auto& tcp = headers.tcp;
  wire::store16(tcp.data(), tuple.service_port);
  wire::store16(&tcp[2], tuple.client_port);
  wire::store32(&tcp[4], contents.sequence);
  wire::store32(&tcp[8], contents.acknowledgement);
  const size_t option_bytes = (contents.flags & wire::kSyn) != 0 ? contents.tail.size() : 0;
  tcp[12] = (kTcpHeaderBytes + option_bytes) / 4 << 4;
  tcp[13] = contents.flags;
  wire::store16(&tcp[14], contents.window);
  send_record({bytes_of(headers), contents.tail});
}

void Output::send_on(Connection& connection, uint8_t record_flags, uint32_t sequence, uint8_t flags,
                     Bytes tail) {
  // A report that changes nothing must not dirty the connection's page.
  if (!connection.is_reported()) {
    noted(connection).reported_end = connection.written_end;
    connection.reported_awaits_room = connection.awaits_room;
  }
  if (connection.awaits_room) record_flags |= wire::OutPacket::kAwaitsRoom;
  const ControlBlock& block = connection.block;
  const auto window = static_cast<uint16_t>(std::min<uint32_t>(block.offered_window, UINT16_MAX));
  send_packet(
      {.flags = record_flags,
       .next_hop = connection.next_hop,
       .incarnation = connection.incarnation(),
       .written_end = connection.written_end,
       .client_mss = block.mss,
       .has_timestamps = static_cast<uint8_t>(connection.has_timestamps),
       .permits_sack = static_cast<uint8_t>(connection.permits_sack),
       .echo = connection.echo,
       .sack = connection.permits_sack ? block.out_of_order.blocks_beyond(block.received_end)
                                       : wire::SackBlocks{},
       .window_bytes = block.offered_window,
       .window_shift = connection.window_shift()},
      connection.tuple, {sequence, block.received_end, flags, window, tail});
}

void Output::send_segment(Connection& connection, uint32_t sequence, uint8_t flags, Bytes payload) {
  const ControlBlock& block = connection.block;
  const bool is_drawn = precedes(sequence, block.sent_end) && !repeats_are_unasked_ &&
                        (!payload.empty() || block.is_syn_received());
  if (is_drawn && !afford_repeat(connection, payload.size())) return;
  uint8_t record_flags = is_drawn ? wire::OutPacket::kDrawn : 0;
  if ((flags & wire::kSyn) == 0) return send_on(connection, record_flags, sequence, flags, payload);
  if (connection.stack().table.find_beside(connection) != nullptr)
    record_flags |= wire::OutPacket::kBesideAnother;
  send_syn(connection, record_flags, sequence, flags);
}

void Output::claim_tuple(Connection& successor) {
  send_syn(successor, 0, successor.block.acknowledged_end, wire::kSyn | wire::kAck);
}

void Output::send_syn(Connection& connection, uint8_t record_flags, uint32_t sequence,
                      uint8_t flags) {
  const ControlBlock& block = connection.block;
  std::array<uint8_t, 8> options{wire::kOptionMss,         4, 0, 0, wire::kOptionNothing,
                                 wire::kOptionWindowShift, 3, 0};
  wire::store16(&options[2], handshake::own_mss());
  options.back() = connection.offered_window_shift();
  const bool offers_scaling = block.is_syn_sent() || block.scales_window;
  send_on(connection, record_flags, sequence, flags, Bytes(options).first(offers_scaling ? 8 : 4));
}

void Output::send_empty_segment(Connection& connection, EmptySegment kind) {
  if (connection.dialling()) return;
  const ControlBlock& block = connection.block;
  uint32_t sequence = kind == EmptySegment::kKeepalive  ? block.acknowledged_end - 1
                      : kind == EmptySegment::kQuietAck ? block.sent_end
                                                        : block.acceptable_sequence();
  send_on(connection, kind == EmptySegment::kQuietAck ? wire::OutPacket::kQuiet : 0, sequence,
          kind == EmptySegment::kReset ? wire::kRst | wire::kAck : wire::kAck, {});
}

void Output::send_stray_reset(const wire::Tuple& tuple, const wire::MacAddress& next_hop,
                              uint32_t sequence, std::optional<uint32_t> acknowledgement) {
  const uint8_t flags = acknowledgement ? wire::kRst | wire::kAck : wire::kRst;
  send_packet({.next_hop = next_hop, .written_end = sequence}, tuple,
              {sequence, acknowledgement.value_or(0), flags});
}

void Output::send_reset_beside(const Connection& dialling, const wire::MacAddress& next_hop,
                               uint32_t sequence) {
  send_packet({.flags = wire::OutPacket::kStray,
               .next_hop = next_hop,
               .incarnation = dialling.incarnation()},
              dialling.tuple, {.sequence = sequence, .flags = wire::kRst});
}

}  // namespace abreast::guest::tcp
