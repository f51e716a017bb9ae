// lwIP is given data only when it can send it at once, cut to fit the windows exactly, so its own
// queue holds nothing but retransmissions.
#include <algorithm>
#include <utility>

#include "base/check.h"
#include "guest/core/machine.h"
#include "guest/tcp/lwip.h"
#include "guest/tcp/lwip_state.h"
#include "guest/tcp/stack.h"

namespace abreast::guest::tcp::lwip {
namespace {

// Short of lwIP's own limit, since one write may become three segments.
constexpr uint16_t kMaxSegmentsInFlight = TCP_SND_QUEUELEN - 4;
// Tiny segments cost far more memory than the bytes that they count for.
constexpr size_t kManySegments = 1 << 18;
constexpr uint16_t kMaxSegmentsInFlightAmongMany = 4;
constexpr uint32_t kSegmentsPerInjectedCut = 16;

uint32_t sequence_of(const tcp_seg* segment) { return ntohl(segment->tcphdr->seqno); }

// How much of the client's window the segment needs.
uint32_t reach_of(const tcp_pcb& pcb, const tcp_seg* segment) {
  return sequence_of(segment) + segment->len - pcb.lastack;
}

bool may_add_segment(const Connection& connection) {
  return connection.block.unacknowledged_segments() <
         (connection.stack().segment_count < kManySegments ? kMaxSegmentsInFlight
                                                           : kMaxSegmentsInFlightAmongMany);
}

size_t room_to_send(Connection& connection) {
  const tcp_pcb& pcb = pcb_of(connection);
  if (!may_add_segment(connection)) return 0;
  uint32_t window = std::min({pcb.snd_wnd, pcb.cwnd, uint32_t{kSendBufferBytes}});
  return window - std::min(window, pcb.snd_lbb - pcb.lastack);
}

void queue_segment(Connection& connection, size_t bytes) {
  tcp_pcb& pcb = pcb_of(connection);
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
void fit_first_segment(Connection& connection) {
  tcp_pcb& pcb = pcb_of(connection);
  if (pcb.unacked != nullptr || pcb.snd_wnd == 0) return;
  // One that was cut before the MSS fell may be more than the whole congestion window.
  pcb.cwnd = std::max(pcb.cwnd, reach_of(pcb, pcb.unsent));
  if (reach_of(pcb, pcb.unsent) <= pcb.snd_wnd) return;
  uint32_t window_end = pcb.lastack + pcb.snd_wnd;
  if (!precedes(sequence_of(pcb.unsent), window_end)) return;
  tcp_seg* first = pcb.unsent;
  // A client could have each byte made a segment. It can as well trim this one by itself.
  if (!may_add_segment(connection)) return force_out(pcb, reach_of(pcb, first));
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
  tcp_pcb& pcb = pcb_of(connection);
  // Only one twin's FIN may have been held up until after the client's. Both go by what the server
  // did, so that both end in TIME_WAIT.
  bool crossed = pcb.state == CLOSE_WAIT && connection.server_finished_first;
  tcp_shutdown(&pcb, 0, 1);
  if (crossed) pcb.state = CLOSING;
}

void offer_scale(MutableBytes options, uint8_t shift) {
  constexpr std::array<uint8_t, 4> kLwips = {wire::kOptionNothing, wire::kOptionWindowShift, 3,
                                             TCP_RCV_SCALE};
  auto found = std::search(options.begin(), options.end(), kLwips.begin(), kLwips.end());
  if (found != options.end()) found[kLwips.size() - 1] = shift;
}

}  // namespace

void transmit(Connection& connection) {
  tcp_pcb& pcb = pcb_of(connection);
  if (pcb.unsent != nullptr) {
    fit_first_segment(connection);
    tcp_output(&pcb);
  }
  while (pcb.unsent == nullptr) {
    size_t bytes = std::min({connection.unsent.size(), size_t{pcb.mss}, room_to_send(connection)});
    if (bytes == 0) break;
    size_t cut = injected_one_in(kSegmentsPerInjectedCut) ? bytes - injected_below(bytes) : bytes;
    // The host passes on a retransmission as it comes, so lwIP must keep a small write whole.
    const bool whole = bytes == connection.unsent.size();
    queue_segment(connection, whole ? bytes : cut);
    if (whole && cut < bytes) connection.stack().output.cut_next_segment(cut);
    send_new_segment();
  }
  if (connection.server_finished && connection.unsent.empty() && (pcb.flags & TF_FIN) == 0) {
    queue_fin(connection);
  }
}

void rewind(Connection& connection) {
  tcp_pcb& pcb = pcb_of(connection);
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

void probe(Connection& connection) {
  tcp_pcb& pcb = pcb_of(connection);
  if (pcb.unsent == nullptr && !connection.unsent.empty()) queue_segment(connection, 1);
  if (pcb.unsent != nullptr) force_out(pcb, reach_of(pcb, pcb.unsent));
}

void transmit_after_timeout(Connection& connection) {
  tcp_pcb& pcb = pcb_of(connection);
  if (connection.retransmissions == 0) {
    pcb.ssthresh = std::max<uint32_t>((pcb.snd_nxt - pcb.lastack) / 2, 2 * pcb.mss);
  }
  pcb.cwnd = pcb.mss;
  pcb.bytes_acked = 0;
  transmit(connection);
}

void transmit_regardless(Connection& connection) {
  tcp_pcb& pcb = pcb_of(connection);
  pcb.cwnd = std::max(pcb.cwnd, kInitialWindowSegments * pcb.mss);
  if (pcb.unsent != nullptr) fit_first_segment(connection);
  force_out(pcb, std::min(pcb.snd_wnd, pcb.snd_lbb - pcb.lastack));
  transmit(connection);
}

// tcp_recved() would allow only 64 KiB.
void offer_window(Connection& connection, size_t more_bytes) {
  tcp_pcb& pcb = pcb_of(connection);
  pcb.rcv_wnd += more_bytes;
  if (tcp_update_rcv_ann_wnd(&pcb) < TCP_WND_UPDATE_THRESHOLD) return;
  tcp_ack_now(&pcb);
  tcp_output(&pcb);
}

void send_delayed_ack(Connection& connection) { tcp_send_empty_ack(&pcb_of(connection)); }

void abandon(Connection& connection, bool sends_reset) {
  tcp_pcb& pcb = pcb_of(connection);
  tcp_clear_flags(&pcb, TF_ACK_DELAY);
  tcp_abandon(&pcb, sends_reset ? 1 : 0);
}

void pass_on(Connection& connection, MutableBytes segment) {
  tcp_pcb& pcb = pcb_of(connection);
  // lwIP reads the client's MSS and answers its SYN in one call, so this is the first chance.
  if (connection.has_timestamps && !connection.mss_counts_timestamps) [[unlikely]] {
    noted(connection).mss_counts_timestamps = true;
    pcb.mss -= std::min<uint16_t>(pcb.mss, wire::Timestamps::kPaddedBytes);
  }
  auto* header = reinterpret_cast<tcp_hdr*>(segment.data());
  const bool is_syn = (TCPH_FLAGS(header) & TCP_SYN) != 0;
  header->wnd =
      htons(is_syn ? ReceiveWindow::kLeastBytes : std::min<size_t>(pcb.rcv_ann_wnd, UINT16_MAX));
  if (is_syn) {
    offer_scale(segment.first(TCPH_HDRLEN_BYTES(header)).subspan(TCP_HLEN),
                connection.offered_window_shift());
  }
  if (segment.size() == TCP_HLEN && (TCPH_FLAGS(header) & TCP_FIN) == 0) {
    header->seqno = htonl(connection.acceptable_sequence());
  }
  connection.stack().output.send_segment(connection, segment);
}

}  // namespace abreast::guest::tcp::lwip
