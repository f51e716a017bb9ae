#include "base/prefetch.h"
#include "guest/tcp/lwip_state.h"

namespace abreast::guest::tcp {
namespace {

static_assert(sizeof(Lwip) == sizeof(ControlBlock) && alignof(Lwip) <= alignof(ControlBlock));
static_assert(kMostMss == TCP_MSS);

// From the size that precedes a buffer to the end of the TCP header in it.
constexpr size_t kBufferHeadBytes = 128;

tcp_pcb& pcb(ControlBlock* block) { return Lwip::of(*block).pcb; }
const tcp_pcb& pcb(const ControlBlock* block) { return Lwip::of(*block).pcb; }

}  // namespace

ControlBlock::ControlBlock() { ::new (storage_) Lwip; }

bool ControlBlock::is_syn_sent() const { return pcb(this).state == SYN_SENT; }
bool ControlBlock::is_syn_received() const { return pcb(this).state == SYN_RCVD; }
bool ControlBlock::is_synchronized() const { return pcb(this).state >= ESTABLISHED; }
bool ControlBlock::in_time_wait() const { return pcb(this).state == TIME_WAIT; }

uint32_t ControlBlock::acknowledged_end() const { return pcb(this).lastack; }
uint32_t ControlBlock::sent_end() const { return pcb(this).snd_nxt; }
uint32_t ControlBlock::peer_window() const { return pcb(this).snd_wnd; }
uint32_t ControlBlock::widest_peer_window() const { return pcb(this).snd_wnd_max; }
uint16_t ControlBlock::mss() const { return pcb(this).mss; }
void ControlBlock::set_mss(uint16_t bytes) { pcb(this).mss = bytes; }
int ControlBlock::unacknowledged_segments() const { return pcb(this).snd_queuelen; }

uint32_t ControlBlock::received_end() const { return pcb(this).rcv_nxt; }
uint32_t ControlBlock::receive_window() const { return pcb(this).rcv_wnd; }
bool ControlBlock::scales_window() const { return (pcb(this).flags & TF_WND_SCALE) != 0; }
uint32_t ControlBlock::offered_window() const { return pcb(this).rcv_ann_wnd; }
void ControlBlock::widen_receive_window(size_t bytes) { pcb(this).rcv_wnd += bytes; }
bool ControlBlock::delays_ack() const { return (pcb(this).flags & TF_ACK_DELAY) != 0; }

void ControlBlock::round_windows_up(uint8_t shift) {
  pcb(this).rcv_wnd += -pcb(this).rcv_wnd % (1U << shift);
  const uint32_t more_offered = -pcb(this).rcv_ann_wnd % (1U << shift);
  pcb(this).rcv_ann_wnd += more_offered;
  pcb(this).rcv_ann_right_edge += more_offered;
}

// lwIP keeps these sorted, and with their headers in the host's byte order.
size_t ControlBlock::out_of_order_segments() const {
  size_t count = 0;
  for (const tcp_seg* kept = pcb(this).ooseq; kept != nullptr; kept = kept->next) ++count;
  return count;
}

std::optional<uint32_t> ControlBlock::out_of_order_end() const {
  const tcp_seg* last = pcb(this).ooseq;
  if (last == nullptr) return std::nullopt;
  while (last->next != nullptr) last = last->next;
  return last->tcphdr->seqno + TCP_TCPLEN(last);
}

wire::SackBlocks ControlBlock::out_of_order_blocks() const {
  wire::SackBlocks blocks;
  for (const tcp_seg* kept = pcb(this).ooseq; kept != nullptr; kept = kept->next) {
    const uint64_t start = kept->tcphdr->seqno - received_end();
    blocks.add(start, start + kept->len);
  }
  return blocks;
}

std::optional<ControlBlock::TimedSegment> ControlBlock::timed_segment() const {
  if (pcb(this).rttest == 0) return std::nullopt;
  return TimedSegment{pcb(this).rtseq, pcb(this).rttest};
}

void ControlBlock::stop_timing() { pcb(this).rttest = 0; }

ControlBlock::RoundTrip ControlBlock::round_trip() const { return {pcb(this).sa, pcb(this).sv}; }

void ControlBlock::set_round_trip(RoundTrip estimate) {
  pcb(this).sa = static_cast<int16_t>(estimate.eight_means);
  pcb(this).sv = static_cast<int16_t>(estimate.four_deviations);
}

void ControlBlock::prefetch_oldest_segment() const {
  if (const tcp_seg* oldest = pcb(this).unacked) prefetch_to_write(oldest, sizeof *oldest);
}

void ControlBlock::prefetch_oldest_segments_bytes() const {
  if (const tcp_seg* oldest = pcb(this).unacked)
    prefetch_to_write(reinterpret_cast<const size_t*>(oldest->p) - 1, kBufferHeadBytes);
}

void ControlBlock::prefetch_acknowledged_end() const { __builtin_prefetch(&pcb(this).lastack); }

}  // namespace abreast::guest::tcp
