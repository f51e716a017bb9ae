#include "guest/tcp/input.h"

#include "guest/core/machine.h"
#include "guest/tcp/client_budgets.h"
#include "guest/tcp/dial.h"
#include "guest/tcp/listener.h"
#include "guest/tcp/mounts.h"
#include "guest/tcp/output.h"
#include "guest/tcp/round_trip.h"
#include "guest/tcp/segment.h"
#include "guest/tcp/sender.h"
#include "guest/tcp/table.h"
#include "guest/tcp/timers.h"

namespace abreast::guest::tcp {
namespace {

// By then a client has repeated a SYN that the failure swallowed.
constexpr int64_t kRedialsFollowFailureForNs = 5 * kSecond;
constexpr uint32_t kSegmentsPerInjectedAck = 16;

void reset_stray(const Segment& segment) {
  if (segment.has(TCP_RST)) return;
  if (segment.has(TCP_ACK)) {
    send_stray_reset(segment.tuple, segment.next_hop, segment.acknowledgement, std::nullopt);
  } else {
    send_stray_reset(segment.tuple, segment.next_hop, 0, segment.end());
  }
}

int reset_error(const Connection& connection) {
  return connection.client_finished ? EPIPE : ECONNRESET;
}

void challenge(Connection& connection) {
  if (connection.pcb.state != SYN_RCVD) send_empty_segment(connection, EmptySegment::kAck);
}

// The latest, not RFC 7323's earliest that is unacknowledged: how long we took is no round trip.
void take_timestamp(Connection& connection, const Segment& segment) {
  auto timestamps = segment.options().timestamps;
  if (!timestamps) return;
  noted(connection).echo = segment.stale ? wire::Timestamps::kNoEcho : timestamps->value;
}

void open_connection(const Segment& syn, wire::Incarnation incarnation) {
  Listener* listener = Listener::find(syn.tuple);
  if (listener == nullptr) return reset_stray(syn);
  Connection* connection = listener->turns_away() ? nullptr : table::add(syn.tuple, incarnation);
  if (connection == nullptr) return;
  connection->next_hop = syn.next_hop;
  connection->has_timestamps = syn.options().timestamps.has_value();
  connection->permits_sack = syn.options().syn.permits_sack != 0;
  take_timestamp(*connection, syn);
  if (auto timestamps = syn.options().timestamps) connection->paws.take(timestamps->value);
  note_sign_of_life(*connection);
  Focus focus(*connection);
  give_to_lwip(syn.header_and_options, {});
  if (!connection->has_pcb) return;
  tune_new_pcb(*connection);
  arm_transmission_timers(*connection);
}

// Whether the SYN shows that the client has given the connection up, with a RST that died with the
// primary. A challenge would cost that client another second, on top of the failure's.
//
// The proof is the client's own clock (RFC 6191), which a forger off the path would have to guess.
// A connection allows one guess.
bool supersedes(const Segment& syn, Connection& existing) {
  const auto timestamps = syn.options().timestamps;
  if (!timestamps || existing.has_met_false_syn || syn.sequence + 1 == existing.pcb.rcv_nxt ||
      now_ns() > last_resend_ns() + kRedialsFollowFailureForNs) {
    return false;
  }
  if (existing.paws.is_clocks_present_reading(timestamps->value)) return true;
  noted(existing).has_met_false_syn = true;
  return false;
}

// A SYN that is challenged is never answered later. The client's RST has closed its entry in any
// NAT on the way, and only another SYN opens one.
void receive_syn(const Segment& syn, wire::Incarnation incarnation, Connection* existing) {
  if (existing != nullptr) {
    const tcp_state state = existing->pcb.state;
    const bool is_over = state == TIME_WAIT || (incarnation != 0 && supersedes(syn, *existing));
    if (!is_over && state != SYN_RCVD) return challenge(*existing);
    Focus focus(*existing);
    if (!is_over) {
      if (syn.sequence + 1 == existing->pcb.rcv_nxt) take_timestamp(*existing, syn);
      return retransmit(*existing);
    }
    // In TIME_WAIT, lwIP would keep the new client waiting.
    existing->abort(state == TIME_WAIT ? 0 : reset_error(*existing), false);
  }
  if (incarnation != 0) open_connection(syn, incarnation);
}

bool is_in_window(const tcp_pcb& pcb, const Segment& segment) {
  return pcb.rcv_nxt - segment.sequence <= segment.end() - segment.sequence ||
         segment.sequence - pcb.rcv_nxt <= pcb.rcv_wnd;
}

bool has_plausible_ack(const tcp_pcb& pcb, const Segment& segment) {
  if (pcb.state == SYN_RCVD) return segment.acknowledgement == pcb.snd_nxt;
  uint32_t oldest = pcb.lastack - std::min<uint32_t>(pcb.snd_wnd_max, kSendBufferBytes);
  return segment.acknowledgement - oldest <= pcb.snd_nxt - oldest;
}

// Returns whether anything was cut off. lwIP asserts on some segments that overrun its window.
bool trim(Connection& connection, Segment& segment) {
  const tcp_pcb& pcb = connection.pcb;
  uint32_t end = segment.end();
  if (end == segment.sequence) return false;
  if (!precedes(pcb.rcv_nxt, segment.sequence)) {
    segment.truncate(pcb.rcv_nxt - segment.sequence + pcb.rcv_wnd);
    return segment.end() != end;
  }
  bool fits = connection.has_room_out_of_order();
  uint32_t window_left = pcb.rcv_nxt + pcb.rcv_wnd - segment.sequence;
  segment.truncate(fits ? std::min<size_t>(window_left, segment.payload.size()) : 0);
  return segment.payload.empty();  // or else lwIP answers it with a duplicate ACK
}

// lwIP would act on an MSS option in any segment, so it is shown none.
void give_without_options(Segment& segment) {
  TCPH_HDRLEN_FLAGS_SET(&segment.header, TCP_HLEN / 4, segment.flags);
  give_to_lwip(raw(segment.header), segment.payload);
}

// lwIP would cut the kept segment short where this one begins, and lose what we have SACKed beyond
// this one's end. Without its payload it is only an ACK.
void give_unless_kept(Connection& connection, Segment& segment) {
  for (const tcp_seg* kept = connection.pcb.ooseq; kept != nullptr && !segment.payload.empty();
       kept = kept->next) {
    const uint32_t offset = segment.sequence - kept->tcphdr->seqno;
    if (offset < kept->len && segment.payload.size() <= kept->len - offset) {
      segment.truncate(0);
      tcp_ack_now(&connection.pcb);
    }
  }
  give_without_options(segment);
}

// lwIP keeps a segment that is out of order in the block that it came in, and a network card may
// have merged dozens. Blocks of many sizes would let a client take the pool's worth of each.
void give_in_pieces(Connection& connection, Segment& segment) {
  while (segment.payload.size() > TCP_MSS && precedes(connection.pcb.rcv_nxt, segment.sequence)) {
    Segment piece = segment.split_off(TCP_MSS);
    give_unless_kept(connection, piece);
    if (!connection.has_pcb || !connection.has_room_out_of_order()) return;
  }
  give_unless_kept(connection, segment);
}

void finish_handshake(Connection& connection) {
  connection.pcb.cwnd = kInitialWindowSegments * connection.pcb.mss;
  table::leave_half_open(connection);
  Listener::take_established(connection);
}

// lwIP alone recovers one loss a window, and leaves the others to the timer. With the host cutting
// segments anew, even one lost packet is often two of ours. So continue as in RFC 6582.
void continue_recovery(Connection& connection, bool was_recovering, bool progressed) {
  tcp_pcb& pcb = connection.pcb;
  if (!was_recovering && (pcb.flags & TF_INFR) != 0) connection.recovery_end = pcb.snd_nxt;
  if (!progressed) return;
  if (!precedes(pcb.lastack, connection.recovery_end)) {
    connection.recovery_end = pcb.lastack;
  } else if (pcb.unacked != nullptr && !precedes(pcb.lastack, ntohl(pcb.unacked->tcphdr->seqno))) {
    tcp_rexmit(&pcb);
  }
}

void accept_segment(Connection& connection, Segment& segment) {
  tcp_pcb& pcb = connection.pcb;
  Focus focus(connection);
  const bool deaf =
      connection.orphaned() || (connection.reading_shut && connection.server_finished);
  if (deaf && !connection.client_finished && !segment.payload.empty() &&
      precedes(pcb.rcv_nxt, segment.sequence + segment.payload.size())) {
    return connection.abort(ECONNRESET, true);  // nobody will ever read it
  }
  connection.next_hop = segment.next_hop;
  bool was_half_open = pcb.state == SYN_RCVD;
  bool was_shut = pcb.snd_wnd == 0;
  bool was_probed = connection.retransmissions != 0;
  bool was_recovering = (pcb.flags & TF_INFR) != 0;
  uint32_t acknowledged = pcb.lastack;
  const int segments_queued = pcb.snd_queuelen;
  if (auto sent_ns = round_trip::take_ack(connection, segment.acknowledgement, segment.stale))
    note_delivery(connection, *sent_ns);
  connection.expect_data(segment.payload.size());
  // A FIN takes no room, so a shut window doesn't keep it out.
  if (pcb.rcv_wnd == 0 && segment.has(TCP_FIN) && segment.end() == pcb.rcv_nxt + 1) pcb.rcv_wnd = 1;
  if (segment.has(TCP_URG)) connection.take_urgent_pointer(segment.urgent_sequence());
  // A client that is filling a gap waits to hear of it (RFC 5681).
  if (trim(connection, segment) ||
      (!segment.payload.empty() &&
       (pcb.ooseq != nullptr || injected_one_in(kSegmentsPerInjectedAck)))) {
    tcp_ack_now(&pcb);
  }

  give_in_pieces(connection, segment);
  if (connection.has_pcb && was_half_open) finish_handshake(connection);
  if (connection.deferred && connection.has_pcb &&
      (!connection.unread.empty() || connection.client_finished)) {
    Listener::admit(connection);
  }
  if (!connection.has_pcb) return;

  bool progressed = pcb.lastack != acknowledged;
  bool reopened = was_shut && pcb.snd_wnd > 0;
  if (progressed || !awaits_progress(connection)) note_sign_of_life(connection);
  if (progressed) {
    client_budgets.on_acknowledged(connection.tuple.client, pcb.lastack - acknowledged, pcb.mss);
    credit_acknowledged(connection, segments_queued - pcb.snd_queuelen);
  }
  // Or a client that acknowledges nothing could flap its window, and never count as silent.
  if (reopened && (progressed || !connection.has_reopened)) {
    restart_retransmission_timer(connection);
  } else if (progressed) {
    note_progress(connection);
  }
  if (progressed || reopened) connection.has_reopened = !progressed;
  connection.take_acknowledgement();  // a wider window may have made room too
  continue_recovery(connection, was_recovering, progressed);
  if (reopened && was_probed) rewind(connection);  // the client threw our probe away
  flush_later(connection);
}

// Beside the next number (RFC 5961), Linux believes two that real clients use: that of their FIN,
// and the end of what they have sent beyond a gap.
bool is_true_reset(const Connection& connection, uint32_t sequence) {
  const tcp_pcb& pcb = connection.pcb;
  if (sequence == pcb.rcv_nxt) return true;
  if (connection.client_finished) return sequence == pcb.rcv_nxt - 1;
  const tcp_seg* last = connection.permits_sack ? pcb.ooseq : nullptr;
  while (last != nullptr && last->next != nullptr) last = last->next;
  return last != nullptr && sequence == last->tcphdr->seqno + TCP_TCPLEN(last);
}

void receive_on(Connection& connection, Segment& segment) {
  const tcp_pcb& pcb = connection.pcb;
  if (pcb.state == TIME_WAIT) {
    if (!segment.has(TCP_RST) && segment.end() != segment.sequence) challenge(connection);
  } else if (pcb.state == SYN_SENT) {
    if (segment.has(TCP_ACK))
      receive_answer(connection, segment.next_hop, segment.header_and_options);
  } else if (segment.has(TCP_SYN)) {
    challenge(connection);  // a SYN-ACK again, so our ACK was lost
  } else if (segment.has(TCP_RST)) {
    if (is_true_reset(connection, segment.sequence)) {
      Focus focus(connection);
      connection.abort(reset_error(connection), false);
    } else if (segment.sequence - pcb.rcv_nxt <= pcb.rcv_wnd) {
      challenge(connection);
    }
  } else if (segment.has(TCP_ACK)) {
    if (!has_plausible_ack(pcb, segment)) return challenge(connection);
    const auto timestamps = segment.options().timestamps;
    const bool is_timed = timestamps && connection.has_timestamps;
    if (is_timed && connection.paws.is_old_duplicate(timestamps->value))
      return challenge(connection);
    take_timestamp(connection, segment);  // even a repeat's, in case our ACK was lost
    if (!is_in_window(pcb, segment)) return challenge(connection);
    if (is_timed && !precedes(pcb.rcv_nxt, segment.sequence))
      noted(connection).paws.take(timestamps->value);
    accept_segment(connection, segment);
  }
}

// RFC 1191. Only one that quotes a byte in flight is believed (RFC 5927), and none is answered.
void receive_too_big(Connection& connection, const Segment& notice) {
  tcp_pcb& pcb = connection.pcb;
  uint16_t mss = wire::mss_for_path(ntohs(notice.header.wnd), connection.has_timestamps);
  bool in_flight = notice.acknowledgement - pcb.lastack < pcb.snd_nxt - pcb.lastack;
  if (pcb.state < ESTABLISHED || !in_flight || mss >= pcb.mss) return;
  Focus focus(connection);
  pcb.mss = mss;
  if (!client_budgets.can_afford(connection.tuple.client, pcb.snd_queuelen)) return;
  rewind(connection);  // at once, and it is no sign of congestion
  restart_retransmission_timer(connection);
  flush_later(connection);
}

// As in Linux, it ends a dial whose SYN it quotes, and nothing else.
void receive_rejection(Connection& connection, const Segment& notice) {
  if (!connection.dialling() || notice.acknowledgement != connection.pcb.lastack) return;
  Focus focus(connection);
  connection.abort(static_cast<int>(notice.sequence), false);
}

}  // namespace

void receive(const wire::InPacket& record, Bytes packet) {
  Segment segment = parse(record, packet);
  if (wire::is_mount(segment.tuple.client) && !mounts::note_segment(segment.tuple)) return;
  Connection* connection = table::find(segment.tuple);
  if (segment.is_icmp()) [[unlikely]] {
    bool known = connection != nullptr && record.incarnation == connection->incarnation();
    if (!known) return;
    const bool has_errno = segment.header.wnd == 0 && segment.sequence != 0;
    has_errno ? receive_rejection(*connection, segment) : receive_too_big(*connection, segment);
  } else if (segment.has(TCP_SYN) && !segment.has(TCP_ACK)) {
    if (!segment.has(TCP_RST | TCP_FIN)) receive_syn(segment, record.incarnation, connection);
  } else if (connection == nullptr) {
    if (record.incarnation == 0) reset_stray(segment);
  } else if (record.incarnation == connection->incarnation()) {
    receive_on(*connection, segment);
  }
}

}  // namespace abreast::guest::tcp
