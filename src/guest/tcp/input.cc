#include "guest/tcp/input.h"

#include "guest/core/chance.h"
#include "guest/core/machine.h"
#include "guest/network/udp.h"
#include "guest/tcp/arrival.h"
#include "guest/tcp/handshake.h"
#include "guest/tcp/mounts.h"
#include "guest/tcp/round_trip.h"
#include "guest/tcp/stack.h"
#include "guest/tcp/transmit.h"

namespace abreast::guest::tcp {
namespace {

// By then a client has repeated a SYN that the failure swallowed.
constexpr int64_t kRedialsFollowFailureForNs = 5 * kSecond;

void reset_stray(Stack& stack, const Segment& segment) {
  if (segment.has(wire::kRst)) return;
  if (segment.has(wire::kAck)) {
    stack.output.send_stray_reset(segment.tuple, segment.next_hop, segment.acknowledgement,
                                  std::nullopt);
  } else {
    stack.output.send_stray_reset(segment.tuple, segment.next_hop, 0, segment.end());
  }
}

int reset_error(const Connection& connection) {
  return connection.client_finished ? EPIPE : ECONNRESET;
}

void challenge(Connection& connection) {
  if (!connection.block.is_syn_received())
    connection.stack().output.send_empty_segment(connection, EmptySegment::kAck);
}

// The latest, not RFC 7323's earliest that is unacknowledged: how long we took is no round trip.
void take_timestamp(Connection& connection, const Segment& segment) {
  auto timestamp = segment.timestamp();
  if (!timestamp) return;
  noted(connection).echo = segment.stale ? wire::Timestamps::kNoEcho : *timestamp;
}

// Says whether it has opened one.
bool open_connection(Stack& stack, const Segment& syn, wire::Incarnation incarnation) {
  Listener* listener = stack.ports.find(syn.tuple);
  if (listener == nullptr) return reset_stray(stack, syn), false;
  Connection* connection =
      listener->turns_away() ? nullptr : stack.table.add(syn.tuple, incarnation);
  if (connection == nullptr) return false;
  connection->next_hop = syn.next_hop;
  connection->has_timestamps = syn.timestamp().has_value();
  connection->permits_sack = syn.options().syn.permits_sack != 0;
  take_timestamp(*connection, syn);
  if (auto timestamp = syn.timestamp()) connection->paws.take(*timestamp);
  note_sign_of_life(*connection);
  Focus focus(*connection);
  handshake::answer_syn(*connection, syn);
  stack.timers.arm_for_transmission(*connection);
  return true;
}

// Whether the client seems to have given the connection up, with a RST that died with the primary.
// A challenge would cost that client another second, on top of the failure's.
//
// The sign is the client's own clock (RFC 6191). It rules out an old duplicate, to which a SYN-ACK
// could make a NAT forget the connection's numbers. A connection allows one guess.
bool seems_to_supersede(const Segment& syn, Connection& existing) {
  const auto timestamp = syn.timestamp();
  if (!timestamp || existing.has_met_false_syn || syn.sequence + 1 == existing.block.received_end ||
      now_ns() > existing.stack().sender.last_resend_ns() + kRedialsFollowFailureForNs) {
    return false;
  }
  if (existing.paws.is_clocks_present_reading(*timestamp)) return true;
  noted(existing).has_met_false_syn = true;
  return false;
}

// A SYN that is challenged is never answered later. The client's RST has closed its entry in any
// NAT on the way, and only another SYN opens one. A forger may know the client's clock, so a SYN
// that seems to supersede a connection opens a successor beside it, and ends nothing. If there is
// no room for that, it is challenged like any other.
void receive_syn(Stack& stack, const Segment& syn, wire::Incarnation incarnation,
                 Connection* existing) {
  if (existing != nullptr) {
    const ControlBlock& block = existing->block;
    const bool is_new =
        block.in_time_wait() || (incarnation != 0 && seems_to_supersede(syn, *existing));
    if (!block.is_syn_received() && !block.in_time_wait()) {
      if (!is_new || !open_connection(stack, syn, incarnation)) challenge(*existing);
      return;
    }
    Focus focus(*existing);
    if (!is_new) {
      if (syn.sequence + 1 == block.received_end) take_timestamp(*existing, syn);
      return retransmit(*existing);
    }
    existing->abort(0, false);
  }
  if (incarnation != 0) open_connection(stack, syn, incarnation);
}

bool is_in_window(const ControlBlock& block, const Segment& segment) {
  return block.received_end - segment.sequence <= segment.end() - segment.sequence ||
         segment.sequence - block.received_end <= block.receive_window;
}

bool has_plausible_ack(const Connection& connection, const Segment& segment) {
  const ControlBlock& block = connection.block;
  const size_t most_in_flight = connection.most_bytes_in_flight();
  if (block.is_syn_received()) return segment.acknowledgement == block.sent_end;
  uint32_t oldest =
      block.acknowledged_end - std::min<uint32_t>(block.widest_peer_window, most_in_flight);
  return segment.acknowledgement - oldest <= block.sent_end - oldest;
}

void finish_handshake(Connection& connection) {
  Table::leave_half_open(connection);
  Listener::take_established(connection);
}

void accept_segment(Connection& connection, Segment& segment) {
  Stack& stack = connection.stack();
  ControlBlock& block = connection.block;
  Focus focus(connection);
  const bool deaf =
      connection.orphaned() || (connection.reading_shut && connection.server_finished);
  if (deaf && !connection.client_finished && !segment.payload.empty() &&
      precedes(block.received_end, segment.sequence + segment.payload.size())) {
    return connection.abort(ECONNRESET, true);  // nobody will ever read it
  }
  connection.next_hop = segment.next_hop;
  bool was_half_open = block.is_syn_received();
  bool was_shut = block.peer_window == 0;
  bool was_probed = connection.retransmissions != 0;
  uint32_t acknowledged = block.acknowledged_end;
  const int segments_queued = block.unacknowledged.size();
  if (auto sent_ns = round_trip::take_ack(connection, segment.acknowledgement, segment.stale))
    stack.timers.note_delivery(connection, *sent_ns);
  connection.expect_data(segment.payload.size());
  // A FIN takes no room, so a shut window doesn't keep it out.
  if (block.receive_window == 0 && segment.has(wire::kFin) &&
      segment.end() == block.received_end + 1)
    block.receive_window += 1;
  if (segment.has(kUrgent)) connection.take_urgent_pointer(segment.urgent_sequence());

  take_segment(connection, segment);
  if (connection.has_pcb && was_half_open) finish_handshake(connection);
  if (connection.deferred && connection.has_pcb &&
      (!connection.unread.empty() || connection.client_finished)) {
    Listener::admit(connection);
  }
  if (!connection.has_pcb) return;

  bool progressed = block.acknowledged_end != acknowledged;
  bool reopened = was_shut && block.peer_window > 0;
  if (progressed || !awaits_progress(connection)) note_sign_of_life(connection);
  if (progressed) {
    stack.client_budgets.on_acknowledged(connection.tuple.client,
                                         block.acknowledged_end - acknowledged, block.mss);
    stack.timers.credit_acknowledged(connection, segments_queued - block.unacknowledged.size());
  }
  // Or a client that acknowledges nothing could flap its window, and never count as silent.
  if (reopened && (progressed || !connection.has_reopened)) {
    restart_retransmission_timer(connection);
  } else if (progressed) {
    stack.timers.note_progress(connection);
  }
  if (progressed || reopened) connection.has_reopened = !progressed;
  connection.take_acknowledgement();               // a wider window may have made room too
  if (reopened && was_probed) rewind(connection);  // the client threw our probe away
  connection.flush_later();
}

// Beside the next number (RFC 5961), Linux believes two that real clients use: that of their FIN,
// and the end of what they have sent beyond a gap.
bool is_true_reset(const Connection& connection, uint32_t sequence) {
  const ControlBlock& block = connection.block;
  if (sequence == block.received_end) return true;
  if (connection.client_finished) return sequence == block.received_end - 1;
  return connection.permits_sack && sequence == block.out_of_order.end();
}

void receive_on(Connection& connection, Segment& segment) {
  const ControlBlock& block = connection.block;
  if (block.in_time_wait()) {
    if (!segment.has(wire::kRst) && segment.end() != segment.sequence) challenge(connection);
  } else if (block.is_syn_sent()) {
    if (segment.has(wire::kAck)) receive_answer(connection, segment);
  } else if (segment.has(wire::kSyn)) {
    challenge(connection);  // a SYN-ACK again, so our ACK was lost
  } else if (segment.has(wire::kRst)) {
    if (is_true_reset(connection, segment.sequence)) {
      Focus focus(connection);
      connection.abort(reset_error(connection), false);
    } else if (segment.sequence - block.received_end <= block.receive_window) {
      challenge(connection);
    }
  } else if (segment.has(wire::kAck)) {
    if (!has_plausible_ack(connection, segment)) return challenge(connection);
    const auto timestamp = segment.timestamp();
    const bool is_timed = timestamp && connection.has_timestamps;
    if (is_timed && connection.paws.is_old_duplicate(*timestamp)) return challenge(connection);
    take_timestamp(connection, segment);  // even a repeat's, in case our ACK was lost
    if (!is_in_window(block, segment)) return challenge(connection);
    if (is_timed && !precedes(block.received_end, segment.sequence))
      noted(connection).paws.take(*timestamp);
    accept_segment(connection, segment);
  }
}

// RFC 1191. Only one that quotes a byte in flight is believed (RFC 5927), and none is answered.
void receive_too_big(Connection& connection, const Segment& notice) {
  ControlBlock& block = connection.block;
  uint16_t mss = wire::mss_for_path(notice.window(), connection.has_timestamps);
  bool in_flight =
      notice.acknowledgement - block.acknowledged_end < block.sent_end - block.acknowledged_end;
  if (!block.is_synchronized() || !in_flight || mss >= block.mss) return;
  Focus focus(connection);
  block.mss = mss;
  if (!connection.stack().client_budgets.can_afford(connection.tuple.client,
                                                    block.unacknowledged.size()))
    return;
  rewind(connection);  // at once, and it is no sign of congestion
  restart_retransmission_timer(connection);
  connection.flush_later();
}

// As in Linux, it ends a dial whose SYN it quotes, and nothing else.
void receive_rejection(Connection& connection, const Segment& notice) {
  if (!connection.dialling() || notice.acknowledgement != connection.block.acknowledged_end) return;
  Focus focus(connection);
  connection.abort(static_cast<int>(notice.sequence), false);
}

// Which of two connections on one tuple the segment is for. Only one who has heard the successor's
// SYN-ACK can complete its handshake, and that ends the older connection.
Connection& choose_between(Connection& first, Connection& second, const Segment& segment) {
  Connection& successor = first.block.is_syn_received() ? first : second;
  Connection& older = first.block.is_syn_received() ? second : first;
  if (segment.is_icmp()) return older;
  if (segment.has(wire::kSyn)) return segment.has(wire::kAck) ? older : successor;
  if (segment.has(wire::kRst))
    return is_true_reset(successor, segment.sequence) ? successor : older;
  if (!segment.has(wire::kAck) || !has_plausible_ack(successor, segment) ||
      !is_in_window(successor.block, segment)) {
    return older;
  }
  Focus focus(older);
  older.abort(older.block.in_time_wait() ? 0 : reset_error(older), false);
  return successor;
}

}  // namespace

void receive(Stack& stack, const wire::InPacket& record, Bytes packet, uint64_t hash) {
  Segment segment = parse(record, packet);
  if (segment.is_datagram()) [[unlikely]]
    return udp::receive(segment.tuple, segment.payload, segment.window());
  if (wire::is_mount(segment.tuple.client) && !mounts::note_segment(stack.ports, segment.tuple))
    return;
  Connection* connection = stack.table.find(segment.tuple, hash);
  bool has_its_offset = connection != nullptr && record.incarnation == connection->incarnation();
  if (connection != nullptr && connection->has_shared_tuple) [[unlikely]] {
    if (record.incarnation == 0) return;
    has_its_offset = true;  // even if the host has yet to hear that a successor has the tuple
    if (Connection* other = stack.table.find_beside(*connection))
      connection = &choose_between(*connection, *other, segment);
  }
  if (segment.is_icmp()) [[unlikely]] {
    if (!has_its_offset) return;
    const bool has_errno = segment.window() == 0 && segment.sequence != 0;
    has_errno ? receive_rejection(*connection, segment) : receive_too_big(*connection, segment);
  } else if (segment.has(wire::kSyn) && !segment.has(wire::kAck)) {
    if (!segment.has(wire::kRst | wire::kFin))
      receive_syn(stack, segment, record.incarnation, connection);
  } else if (connection == nullptr) {
    if (record.incarnation == 0) reset_stray(stack, segment);
  } else if (has_its_offset) {
    receive_on(*connection, segment);
  } else {
    chance::note_unrepeatable();  // a host that was less far ahead would have known its name
  }
}

}  // namespace abreast::guest::tcp
