#include <algorithm>
#include <cstring>

#include "base/check.h"
#include "guest/core/machine.h"
#include "guest/tcp/lwip.h"
#include "guest/tcp/lwip_state.h"

namespace abreast::guest::tcp::lwip {
namespace {

constexpr uint16_t kMinMssBytes = 48;
constexpr uint32_t kSegmentsPerInjectedAck = 16;

// Replaces lwIP's defaults, whenever it has sent or taken a SYN.
void tune_new_pcb(Connection& connection) {
  tcp_pcb& pcb = pcb_of(connection);
  tcp_nagle_disable(&pcb);
  pcb.mss = std::max(pcb.mss, kMinMssBytes);
  if (pcb.sa == 0) pcb.sv = 0;  // lwIP starts from a timeout of seconds
  pcb.ssthresh = kSendBufferBytes;
  connection.recovery_end = pcb.lastack;
  if (pcb.state == SYN_SENT) return;  // lwIP asserts that a SYN-ACK finds the window as it left it
  pcb.rcv_wnd = pcb.rcv_ann_wnd = ReceiveWindow::kLeastBytes;
  pcb.rcv_ann_right_edge = pcb.rcv_nxt + pcb.rcv_wnd;
}

// Returns whether anything was cut off. lwIP asserts on some segments that overrun its window.
bool trim(Connection& connection, Segment& segment) {
  const tcp_pcb& pcb = pcb_of(connection);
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
void give_without_options(const Segment& segment) {
  tcp_hdr header{};
  std::memcpy(&header, segment.header_and_options.data(), sizeof header);
  header.seqno = htonl(segment.sequence);
  TCPH_HDRLEN_FLAGS_SET(&header, TCP_HLEN / 4, segment.flags);
  give(raw(header), segment.payload);
}

// lwIP would cut the kept segment short where this one begins, and lose what we have SACKed beyond
// this one's end. Without its payload it is only an ACK.
void give_unless_kept(Connection& connection, Segment& segment) {
  for (const tcp_seg* kept = pcb_of(connection).ooseq; kept != nullptr && !segment.payload.empty();
       kept = kept->next) {
    const uint32_t offset = segment.sequence - kept->tcphdr->seqno;
    if (offset < kept->len && segment.payload.size() <= kept->len - offset) {
      segment.truncate(0);
      tcp_ack_now(&pcb_of(connection));
    }
  }
  give_without_options(segment);
}

// lwIP keeps a segment that is out of order in the block that it came in, and a network card may
// have merged dozens. Blocks of many sizes would let a client take the pool's worth of each.
void give_in_pieces(Connection& connection, Segment& segment) {
  while (segment.payload.size() > TCP_MSS &&
         precedes(pcb_of(connection).rcv_nxt, segment.sequence)) {
    Segment piece = segment.split_off(TCP_MSS);
    give_unless_kept(connection, piece);
    if (!connection.has_pcb || !connection.has_room_out_of_order()) return;
  }
  give_unless_kept(connection, segment);
}

}  // namespace

err_t on_answered(void* connection, tcp_pcb*, err_t) {
  tune_new_pcb(*static_cast<Connection*>(connection));
  return ERR_OK;
}

void answer_syn(Connection& connection, const Segment& syn) {
  give(syn.header_and_options, {});
  if (connection.has_pcb) tune_new_pcb(connection);
}

void send_syn(Connection& connection) {
  tcp_pcb* pcb = tcp_new_ip_type(IPADDR_TYPE_V4);
  pcb->local_port = connection.tuple.service_port;
  pcb->callback_arg = &connection;
  ip_addr_t peer{};
  ip_addr_set_ip4_u32_val(peer, htonl(connection.tuple.client.value));
  ABREAST_CHECK(tcp_connect(pcb, &peer, connection.tuple.client_port, on_answered) == ERR_OK);
  tune_new_pcb(connection);
}

void take_syn_ack(Connection& connection, const Segment& syn_ack) {
  give(syn_ack.header_and_options, {});
  tcp_pcb& pcb = pcb_of(connection);
  ABREAST_CHECK(pcb.state == ESTABLISHED);
  pcb.cwnd = kInitialWindowSegments * pcb.mss;
}

void take_segment(Connection& connection, Segment& segment) {
  tcp_pcb& pcb = pcb_of(connection);
  const bool was_half_open = pcb.state == SYN_RCVD;
  // A client that is filling a gap waits to hear of it (RFC 5681).
  if (trim(connection, segment) ||
      (!segment.payload.empty() &&
       (pcb.ooseq != nullptr || injected_one_in(kSegmentsPerInjectedAck)))) {
    tcp_ack_now(&pcb);
  }
  give_in_pieces(connection, segment);
  if (connection.has_pcb && was_half_open) pcb.cwnd = kInitialWindowSegments * pcb.mss;
}

bool is_recovering(const Connection& connection) {
  return (Lwip::of(connection.block).pcb.flags & TF_INFR) != 0;
}

// lwIP alone recovers one loss a window, and leaves the others to the timer. With the host cutting
// segments anew, even one lost packet is often two of ours. So continue as in RFC 6582.
void continue_recovery(Connection& connection, bool was_recovering, bool progressed) {
  tcp_pcb& pcb = pcb_of(connection);
  if (!was_recovering && (pcb.flags & TF_INFR) != 0) connection.recovery_end = pcb.snd_nxt;
  if (!progressed) return;
  if (!precedes(pcb.lastack, connection.recovery_end)) {
    connection.recovery_end = pcb.lastack;
  } else if (pcb.unacked != nullptr && !precedes(pcb.lastack, ntohl(pcb.unacked->tcphdr->seqno))) {
    tcp_rexmit(&pcb);
  }
}

}  // namespace abreast::guest::tcp::lwip
