#include "guest/tcp/sender.h"

#include <utility>

#include "base/check.h"
#include "guest/core/immortal.h"
#include "guest/core/machine.h"
#include "guest/tcp/output.h"
#include "guest/tcp/stack.h"
#include "guest/tcp/table.h"
#include "guest/tcp/timers.h"

namespace abreast::guest::tcp {
namespace {

constexpr uint16_t kMinMssBytes = 48;
// Short of lwIP's own limit, since one write may become three segments.
constexpr uint16_t kMaxSegmentsInFlight = TCP_SND_QUEUELEN - 4;
// Tiny segments cost far more memory than the bytes that they count for.
constexpr uint16_t kMaxSegmentsInFlightWhenShort = 16;
constexpr uint32_t kSegmentsPerInjectedCut = 16;

Immortal<List<Connection, &Connection::flush_link>> changed;

bool in_handshake(const tcp_pcb& pcb) { return pcb.state == SYN_SENT || pcb.state == SYN_RCVD; }

uint32_t sequence_of(const tcp_seg* segment) { return ntohl(segment->tcphdr->seqno); }

// How much of the client's window the segment needs.
uint32_t reach_of(const tcp_pcb& pcb, const tcp_seg* segment) {
  return sequence_of(segment) + segment->len - pcb.lastack;
}

size_t room_to_send(const tcp_pcb& pcb) {
  bool short_of_memory = heap::allocated_bytes() > 2 * kMemoryPressureBytes;
  if (pcb.snd_queuelen >=
      (short_of_memory ? kMaxSegmentsInFlightWhenShort : kMaxSegmentsInFlight)) {
    return 0;
  }
  uint32_t window = std::min(pcb.snd_wnd, pcb.cwnd);
  return window - std::min(window, pcb.snd_lbb - pcb.lastack);
}

void queue_segment(Connection& connection, size_t bytes) {
  tcp_pcb& pcb = connection.pcb;
  std::array<uint8_t, TCP_MSS> payload;
  connection.unsent.peek({payload.data(), bytes});
  connection.unsent.drop(bytes);
  // lwIP allocates a whole MSS for every segment, so for this call the MSS is the segment's size.
  uint16_t mss = std::exchange(pcb.mss, bytes);
  pcb.snd_buf = bytes;
  err_t result = tcp_write(&pcb, payload.data(), bytes, TCP_WRITE_FLAG_COPY);
  ABREAST_CHECK(result == ERR_OK);
  pcb.mss = mss;
}

// lwIP would wait for its persist timer before it split a segment that the window has shrunk below.
void fit_first_segment(tcp_pcb& pcb) {
  if (pcb.unacked != nullptr || pcb.snd_wnd == 0) return;
  if (reach_of(pcb, pcb.unsent) <= pcb.snd_wnd) return;
  uint32_t window_end = pcb.lastack + pcb.snd_wnd;
  if (!precedes(sequence_of(pcb.unsent), window_end)) return;
  tcp_seg* first = pcb.unsent;
  tcp_split_unsent_seg(&pcb, window_end - sequence_of(first));
  // lwIP copies the FIN to the second part without taking it off the first.
  TCPH_UNSET_FLAG(first->tcphdr, TCP_FIN);
}

void queue_fin(Connection& connection) {
  tcp_pcb& pcb = connection.pcb;
  // Only one twin's FIN may have been held up until after the client's. Both go by what the server
  // did, so that both end in TIME_WAIT.
  bool crossed = pcb.state == CLOSE_WAIT && connection.server_finished_first;
  tcp_shutdown(&pcb, 0, 1);
  if (crossed) pcb.state = CLOSING;
}

// Sends the first `bytes` that are unacknowledged, whatever the windows.
void force_out(tcp_pcb& pcb, uint32_t bytes) {
  uint32_t client_window = std::exchange(pcb.snd_wnd, bytes);
  uint32_t congestion_window = std::exchange(pcb.cwnd, bytes);
  tcp_output(&pcb);
  pcb.snd_wnd = client_window;
  pcb.cwnd = congestion_window;
}

void probe(Connection& connection) {
  tcp_pcb& pcb = connection.pcb;
  if (pcb.unsent == nullptr && !connection.unsent.empty()) queue_segment(connection, 1);
  if (pcb.unsent != nullptr) force_out(pcb, reach_of(pcb, pcb.unsent));
}

void resend(Connection& connection) {
  Focus focus(connection);
  tcp_pcb& pcb = connection.pcb;
  rewind(connection);
  if (pcb.snd_wnd == 0 || in_handshake(pcb)) {
    probe(connection);
  } else {
    pcb.cwnd = std::max(pcb.cwnd, kInitialWindowSegments * pcb.mss);
    if (pcb.unsent != nullptr) fit_first_segment(pcb);
    force_out(pcb, std::min(pcb.snd_wnd, pcb.snd_lbb - pcb.lastack));
    transmit(connection);
  }
  restart_retransmission_timer(connection);
  flush_later(connection);
}

template <typename Visit>
void for_each_connection(Visit visit) {
  for (Connection* connection : table::buckets()) {
    for (; connection != nullptr; connection = connection->next) visit(*connection);
  }
}

}  // namespace

void flush_later(Connection& connection) {
  if (!connection.flush_link.is_linked()) changed->push_back(connection);
}

void tune_new_pcb(Connection& connection) {
  tcp_pcb& pcb = connection.pcb;
  tcp_nagle_disable(&pcb);
  pcb.mss = std::max(pcb.mss, kMinMssBytes);
  pcb.sv = 0;  // lwIP starts from a timeout of seconds
  pcb.ssthresh = kSendBufferBytes;
  connection.recovery_end = pcb.lastack;
}

void transmit(Connection& connection) {
  tcp_pcb& pcb = connection.pcb;
  if (pcb.unsent != nullptr) {
    fit_first_segment(pcb);
    tcp_output(&pcb);
  }
  while (pcb.unsent == nullptr) {
    size_t bytes = std::min({connection.unsent.size(), size_t{pcb.mss}, room_to_send(pcb)});
    if (bytes == 0) break;
    if (injected_one_in(kSegmentsPerInjectedCut)) bytes -= injected_below(bytes);
    queue_segment(connection, bytes);
    send_new_segment();
  }
  if (connection.server_finished && connection.unsent.empty() && (pcb.flags & TF_FIN) == 0) {
    queue_fin(connection);
  }
}

void rewind(Connection& connection) {
  tcp_pcb& pcb = connection.pcb;
  tcp_seg* waiting = std::exchange(pcb.unsent, nullptr);
  // Keep timing the first transmission. On a slow path that is the only sample there will be.
  uint32_t timed_since = pcb.rttest;
  tcp_rexmit_rto_prepare(&pcb);
  pcb.rttest = timed_since;
  tcp_clear_flags(&pcb, TF_INFR);
  pcb.dupacks = 0;
  connection.recovery_end = pcb.lastack;
  // lwIP would put all that was in flight first, even before an earlier segment that a fast
  // retransmission had taken back. The queue would then be stuck for ever. So merge the two.
  for (tcp_seg** place = &pcb.unsent; waiting != nullptr; place = &(*place)->next) {
    if (*place == nullptr || precedes(sequence_of(waiting), sequence_of(*place))) {
      std::swap(*place, waiting);
    }
  }
}

void retransmit(Connection& connection) {
  tcp_pcb& pcb = connection.pcb;
  rewind(connection);
  if (pcb.snd_wnd == 0 || in_handshake(pcb)) return probe(connection);
  if (connection.retransmissions == 0) {
    pcb.ssthresh = std::max<uint32_t>((pcb.snd_nxt - pcb.lastack) / 2, 2 * pcb.mss);
  }
  pcb.cwnd = pcb.mss;
  pcb.bytes_acked = 0;
  transmit(connection);
}

void flush() {
  while (!changed->empty()) {
    Connection& connection = changed->front();
    changed->pop_front();
    Focus focus(connection);
    transmit(connection);
    if (connection.reported_end != connection.written_end) {
      send_empty_segment(connection, EmptySegment::kQuietAck);
    }
    arm_transmission_timers(connection);
  }
}

void resend_everything() {
  auto awaited = [](const Connection& connection) {
    return connection.outstanding() > 0 || connection.peer_awaits_ack;
  };
  // Clients are waiting for the first kind, so those go ahead of the many idle ones.
  for_each_connection([&](Connection& connection) {
    if (!awaited(connection)) return;
    send_empty_segment(connection, EmptySegment::kQuietAck);
    if (connection.outstanding() > 0) resend(connection);
    if (connection.peer_awaits_ack) send_empty_segment(connection, EmptySegment::kAck);
  });
  publish_records();
  for_each_connection([&](Connection& connection) {
    if (!awaited(connection)) send_empty_segment(connection, EmptySegment::kQuietAck);
  });
}

}  // namespace abreast::guest::tcp
