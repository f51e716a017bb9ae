#include "guest/tcp/sender.h"

#include <numeric>
#include <utility>

#include "base/check.h"
#include "guest/core/immortal.h"
#include "guest/core/machine.h"
#include "guest/tcp/output.h"
#include "guest/tcp/round_trip.h"
#include "guest/tcp/stack.h"
#include "guest/tcp/table.h"
#include "guest/tcp/timers.h"
#include "protocol/wire/tcp_options.h"

namespace abreast::guest::tcp {
namespace {

constexpr uint16_t kMinMssBytes = 48;
// Short of lwIP's own limit, since one write may become three segments.
constexpr uint16_t kMaxSegmentsInFlight = TCP_SND_QUEUELEN - 4;
// Tiny segments cost far more memory than the bytes that they count for.
constexpr size_t kManySegments = 1 << 18;
constexpr uint16_t kMaxSegmentsInFlightAmongMany = 4;
// More are a flood. Their SYN-ACKs would delay every answer, and a real client repeats its SYN.
constexpr uint64_t kMostHalfOpenToResend = 4096;
// To send to more connections than this may take a tight network most of a second.
constexpr size_t kMostResentInAnyOrder = 4096;
constexpr int64_t kFailureLastsNs = 2 * kSecond;
constexpr size_t kWaitClasses = 10;
constexpr int64_t kWaitClassNs = 100 * kMillisecond;
constexpr uint32_t kSegmentsPerInjectedCut = 16;

Immortal<List<Connection, &Connection::flush_link>> changed;
int64_t resent_at_ns = 0;

bool in_handshake(const tcp_pcb& pcb) { return pcb.state == SYN_SENT || pcb.state == SYN_RCVD; }

uint32_t sequence_of(const tcp_seg* segment) { return ntohl(segment->tcphdr->seqno); }

// How much of the client's window the segment needs.
uint32_t reach_of(const tcp_pcb& pcb, const tcp_seg* segment) {
  return sequence_of(segment) + segment->len - pcb.lastack;
}

bool may_add_segment(const tcp_pcb& pcb) {
  return pcb.snd_queuelen <
         (segment_count() < kManySegments ? kMaxSegmentsInFlight : kMaxSegmentsInFlightAmongMany);
}

size_t room_to_send(const tcp_pcb& pcb) {
  if (!may_add_segment(pcb)) return 0;
  uint32_t window = std::min({pcb.snd_wnd, pcb.cwnd, uint32_t{kSendBufferBytes}});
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

// Sends the first `bytes` that are unacknowledged, whatever the windows.
void force_out(tcp_pcb& pcb, uint32_t bytes) {
  uint32_t client_window = std::exchange(pcb.snd_wnd, bytes);
  uint32_t congestion_window = std::exchange(pcb.cwnd, bytes);
  tcp_output(&pcb);
  pcb.snd_wnd = client_window;
  pcb.cwnd = congestion_window;
}

// lwIP would wait for its persist timer before it split a segment that the window has shrunk below.
void fit_first_segment(tcp_pcb& pcb) {
  if (pcb.unacked != nullptr || pcb.snd_wnd == 0) return;
  // One that was cut before the MSS fell may be more than the whole congestion window.
  pcb.cwnd = std::max(pcb.cwnd, reach_of(pcb, pcb.unsent));
  if (reach_of(pcb, pcb.unsent) <= pcb.snd_wnd) return;
  uint32_t window_end = pcb.lastack + pcb.snd_wnd;
  if (!precedes(sequence_of(pcb.unsent), window_end)) return;
  tcp_seg* first = pcb.unsent;
  // A client could have each byte made a segment. It can as well trim this one by itself.
  if (!may_add_segment(pcb)) return force_out(pcb, reach_of(pcb, first));
  // lwIP asserts that the first part is within the MSS, which may have fallen since this was cut.
  // But a shorter part might be all acknowledged, and would never leave. The host cuts it to the
  // MSS.
  uint16_t mss = std::exchange(pcb.mss, first->len);
  tcp_split_unsent_seg(&pcb, window_end - sequence_of(first));
  pcb.mss = mss;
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

void probe(Connection& connection) {
  tcp_pcb& pcb = connection.pcb;
  if (pcb.unsent == nullptr && !connection.unsent.empty()) queue_segment(connection, 1);
  if (pcb.unsent != nullptr) force_out(pcb, reach_of(pcb, pcb.unsent));
}

// Whenever we send again, the client may have done so too, unheard. An echo from before that makes
// Linux miscount its repeats for good: see journal/a-resend-echoes-no-timestamp.md.
void forget_echo(Connection& connection) { noted(connection).echo = wire::Timestamps::kNoEcho; }

void resend(Connection& connection) {
  Focus focus(connection);
  tcp_pcb& pcb = connection.pcb;
  round_trip::note_failure(connection);
  // All clients wait for the resend, and this one has probably gone. If not, its ACK draws the
  // rest.
  if (pcb.snd_wnd != 0 && is_silent_download(connection)) {
    retransmit(connection);
    restart_silent_timer(connection);
    return flush_later(connection);
  }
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
  connection.unearned_repeats = 0;  // the fault was ours
  if (pcb.snd_wnd == 0 && !in_handshake(pcb))
    connection.retransmissions = connection.backoff = 1;  // that probe
  flush_later(connection);
}

// Whether the failure may have swallowed a bare ACK that the peer is waiting for. A client whose
// window reopened before that has been told, and must be left in peace: see RollCall.
bool owes_ack(const Connection& connection) {
  return connection.peer_awaits_ack && (wire::is_dialled(connection.incarnation()) ||
                                        now_ns() < connection.quiet_since_ns + kFailureLastsNs);
}

// For how long its client has gone without an answer, going by the segment that is being timed. A
// resend doesn't change it.
size_t wait_class(const Connection& connection) {
  if (connection.pcb.rttest == 0) return 0;
  const uint32_t ticks = static_cast<uint32_t>(now_ns() / kLwipTickNs) - connection.pcb.rttest;
  return std::min<size_t>(ticks * kLwipTickNs / kWaitClassNs, kWaitClasses - 1);
}

// Clients wait for this walk, and nearly every connection is cold. So they are fetched in groups.
template <typename Visit>
void for_each_connection(Visit visit) {
  constexpr size_t kBucketsAtOnce = 256;
  std::array<Connection*, kBucketsAtOnce> chains;
  for (auto buckets = table::buckets(); !buckets.empty();) {
    const size_t taken = std::min(buckets.size(), kBucketsAtOnce);
    size_t count = 0;
    for (Connection* head : buckets.first(taken)) {
      chains[count] = head;
      count += head != nullptr ? 1 : 0;
    }
    buckets = buckets.subspan(taken);
    for (Connection* head : std::span(chains).first(count)) head->prefetch_progress();
    for (Connection* connection : std::span(chains).first(count)) {
      // The visit may take it out of the table.
      while (connection != nullptr) visit(*std::exchange(connection, connection->next));
    }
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
  if (pcb.sa == 0) pcb.sv = 0;  // lwIP starts from a timeout of seconds
  pcb.ssthresh = kSendBufferBytes;
  connection.recovery_end = pcb.lastack;
  if (pcb.state == SYN_SENT) return;  // lwIP asserts that a SYN-ACK finds the window as it left it
  pcb.rcv_wnd = pcb.rcv_ann_wnd = ReceiveWindow::kLeastBytes;
  pcb.rcv_ann_right_edge = pcb.rcv_nxt + pcb.rcv_wnd;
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
    size_t cut = injected_one_in(kSegmentsPerInjectedCut) ? bytes - injected_below(bytes) : bytes;
    // The host passes on a retransmission as it comes, so lwIP must keep a small write whole.
    const bool whole = bytes == connection.unsent.size();
    queue_segment(connection, whole ? bytes : cut);
    if (whole && cut < bytes) cut_next_segment(cut);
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
  forget_echo(connection);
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

void reset_everything() {
  for_each_connection([](Connection& connection) {
    Focus focus(connection);
    // What the server has yet to read, another replica may have acted on already.
    connection.unread.clear();
    connection.abort(connection.pcb.state == TIME_WAIT ? 0 : ECONNRESET, !connection.dialling());
  });
}

int64_t last_resend_ns() { return resent_at_ns; }

void resend_everything(bool reports_idle) {
  resent_at_ns = now_ns();
  auto awaited = [](const Connection& connection) {
    return connection.outstanding() > 0 || owes_ack(connection);
  };
  const bool is_flooded = table::half_open_count() > kMostHalfOpenToResend;
  auto answer = [&](Connection& connection) {
    forget_echo(connection);
    send_empty_segment(connection, EmptySegment::kQuietAck);
    if (is_flooded && connection.pcb.state == SYN_RCVD) return;
    if (connection.outstanding() > 0) resend(connection);
    if (owes_ack(connection)) send_empty_segment(connection, EmptySegment::kAck);
  };
  std::array<size_t, kWaitClasses> counts{};
  for_each_connection([&](const Connection& connection) {
    if (awaited(connection)) ++counts[wait_class(connection)];
  });
  // Clients are waiting for the first kind, so those go ahead of the many idle ones. Of many, those
  // that have waited longest go first, or some would wait for the outage and then for all the rest.
  const bool sorts = std::reduce(counts.begin(), counts.end()) > kMostResentInAnyOrder;
  for (size_t next = sorts ? kWaitClasses : 1; next-- > 0;) {
    if (sorts && counts[next] == 0) continue;
    for_each_connection([&](Connection& connection) {
      if (awaited(connection) && (!sorts || wait_class(connection) == next)) answer(connection);
    });
  }
  if (!reports_idle) return;
  publish_records();
  for_each_connection([&](Connection& connection) {
    if (!awaited(connection)) send_empty_segment(connection, EmptySegment::kQuietAck);
  });
}

}  // namespace abreast::guest::tcp
