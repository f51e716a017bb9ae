// lwIP's part of a connection, to and from TCP's own terms.
#include <utility>

#include "base/check.h"
#include "guest/tcp/lwip_state.h"

namespace abreast::guest::tcp::lwip {
namespace {

using Form = state::Connection;

// In the order of Form::State.
constexpr std::array kStates{CLOSED,     SYN_SENT,   SYN_RCVD, ESTABLISHED, FIN_WAIT_1,
                             FIN_WAIT_2, CLOSE_WAIT, CLOSING,  LAST_ACK,    TIME_WAIT};
constexpr uint32_t kUsPerMean = kTickNs / 1000 / 8;
constexpr uint32_t kUsPerDeviation = kTickNs / 1000 / 4;

tcp_seg* make_kept(const state::Segment& form, Bytes payload) {
  pbuf* buffer = pbuf_alloc(PBUF_RAW, TCP_HLEN + payload.size(), PBUF_RAM);
  auto* header = ::new (buffer->payload) tcp_hdr{.seqno = form.sequence};
  TCPH_HDRLEN_FLAGS_SET(header, TCP_HLEN / 4, form.tcp_flags);
  pbuf_remove_header(buffer, TCP_HLEN);
  copy_bytes(payload, buffer->payload);
  auto* segment = ::new (memp_malloc(MEMP_TCP_SEG)) tcp_seg{.p = buffer};
  segment->len = payload.size();
  segment->tcphdr = header;
  return segment;
}

// lwIP makes it in a pcb that is then put back as it was.
tcp_seg* make_outgoing(tcp_pcb& pcb, const state::Segment& form, Bytes payload) {
  const tcp_pcb before = pcb;
  pcb.unsent = pcb.unacked = nullptr;
  pcb.snd_queuelen = pcb.snd_wnd_max = 0;
  pcb.snd_lbb = form.sequence;
  if (payload.empty()) {
    ABREAST_CHECK(tcp_enqueue_flags(&pcb, form.tcp_flags) == ERR_OK);
  } else {
    pcb.state = ESTABLISHED;
    pcb.snd_buf = pcb.mss = payload.size();
    ABREAST_CHECK(tcp_write(&pcb, payload.data(), payload.size(), TCP_WRITE_FLAG_COPY) == ERR_OK);
    TCPH_SET_FLAG(pcb.unsent->tcphdr, form.tcp_flags);
  }
  tcp_seg* segment = std::exchange(pcb, before).unsent;
  ++pcb.snd_queuelen;
  return segment;
}

}  // namespace

void describe(Connection& connection, Form& form) {
  const tcp_pcb& pcb = pcb_of(connection);
  form.state = std::ranges::find(kStates, pcb.state) - kStates.begin();
  form.set(Form::kScalesWindow, (pcb.flags & TF_WND_SCALE) != 0);
  form.set(Form::kHasQueuedFin, (pcb.flags & TF_FIN) != 0);
  form.set(Form::kDelaysAck, (pcb.flags & (TF_ACK_DELAY | TF_ACK_NOW)) != 0);
  form.acknowledged_end = pcb.lastack;
  form.sent_end = pcb.snd_nxt;
  form.segments_end = pcb.snd_lbb;
  form.peer_window = pcb.snd_wnd;
  form.widest_peer_window = pcb.snd_wnd_max;
  form.window_sequence = pcb.snd_wl1;
  form.window_acknowledgement = pcb.snd_wl2;
  form.congestion_window = is_recovering(connection) ? pcb.ssthresh : pcb.cwnd;
  form.slow_start_threshold = pcb.ssthresh;
  form.received_end = pcb.rcv_nxt;
  form.receive_window = pcb.rcv_wnd;
  form.offered_window = pcb.rcv_ann_wnd;
  form.offered_end = pcb.rcv_ann_right_edge;
  form.round_trip_us = pcb.sa * kUsPerMean;
  form.round_trip_deviation_us = pcb.sv * kUsPerDeviation;
  form.mss = pcb.mss;
  form.peer_window_shift = pcb.snd_scale;
}

void write_segments(Connection& connection, state::Writer& writer) {
  const tcp_pcb& pcb = pcb_of(connection);
  for (auto [segment, queue] : {std::pair(pcb.unacked, state::Segment::kInFlight),
                                std::pair(pcb.unsent, state::Segment::kToRepeat)}) {
    for (; segment != nullptr; segment = segment->next) {
      const tcp_hdr* header = segment->tcphdr;
      writer.add(
          state::Segment{ntohl(header->seqno), queue, TCPH_FLAGS(header)},
          {reinterpret_cast<const uint8_t*>(header) + TCPH_HDRLEN_BYTES(header), segment->len});
    }
  }
  for (const tcp_seg* kept = pcb.ooseq; kept != nullptr; kept = kept->next) {
    writer.add(
        state::Segment{kept->tcphdr->seqno, state::Segment::kOutOfOrder, TCPH_FLAGS(kept->tcphdr)},
        {static_cast<const uint8_t*>(kept->p->payload), kept->len});
  }
}

void restore(Connection& connection, const Form& form) {
  tcp_pcb& pcb = make_pcb(connection);
  ABREAST_CHECK(form.state < kStates.size());
  pcb.state = kStates[form.state];
  pcb.callback_arg = &connection;
  pcb.connected = on_answered;
  pcb.flags = TF_NODELAY | (form.has(Form::kScalesWindow) ? TF_WND_SCALE : 0) |
              (form.has(Form::kHasQueuedFin) ? TF_FIN : 0) |
              (form.has(Form::kDelaysAck) ? TF_ACK_DELAY : 0);
  pcb.lastack = form.acknowledged_end;
  pcb.snd_nxt = form.sent_end;
  pcb.snd_lbb = form.segments_end;
  pcb.snd_wnd = form.peer_window;
  pcb.snd_wnd_max = form.widest_peer_window;
  pcb.snd_wl1 = form.window_sequence;
  pcb.snd_wl2 = form.window_acknowledgement;
  pcb.cwnd = form.congestion_window;
  pcb.ssthresh = form.slow_start_threshold;
  pcb.rcv_nxt = form.received_end;
  pcb.rcv_wnd = form.receive_window;
  pcb.rcv_ann_wnd = form.offered_window;
  pcb.rcv_ann_right_edge = form.offered_end;
  pcb.sa = static_cast<int16_t>(form.round_trip_us / kUsPerMean);
  pcb.sv = static_cast<int16_t>(form.round_trip_deviation_us / kUsPerDeviation);
  pcb.mss = form.mss;
  pcb.snd_scale = form.peer_window_shift;
  pcb.rcv_scale = form.has(Form::kScalesWindow) ? TCP_RCV_SCALE : 0;
}

void restore_segment(Connection& connection, const state::Segment& form, Bytes payload) {
  tcp_pcb& pcb = pcb_of(connection);
  const bool is_kept = form.queue == state::Segment::kOutOfOrder;
  tcp_seg* segment = is_kept ? make_kept(form, payload) : make_outgoing(pcb, form, payload);
  tcp_seg** end = is_kept                                   ? &pcb.ooseq
                  : form.queue == state::Segment::kInFlight ? &pcb.unacked
                                                            : &pcb.unsent;
  while (*end != nullptr) end = &(*end)->next;
  *end = segment;
}

}  // namespace abreast::guest::tcp::lwip
