#include "guest/tcp/lwip.h"

#include <lwip/inet_chksum.h>
#include <lwip/sys.h>

#include <utility>

#include "base/check.h"
#include "guest/core/clock.h"
#include "guest/core/machine.h"
#include "guest/tcp/lwip_state.h"
#include "guest/tcp/stack.h"

namespace abreast::guest::tcp {
namespace {

// These belong with lwIP's own variables. None but the first two outlasts a Focus, and those are
// made from the settings.
netif interface;
// Stands in for whichever of the server's listeners a SYN is for.
tcp_pcb_listen listener;
Connection* focused = nullptr;
bool sent_in_focus = false;

tcp_seg*& newest_sent() { return Lwip::of(focused->block).newest_sent; }

err_t on_established(void*, tcp_pcb*, err_t) { return ERR_OK; }

err_t on_data(void*, tcp_pcb*, pbuf* data, err_t) {
  if (data == nullptr) {
    focused->take_fin();
    return ERR_OK;
  }
  for (pbuf* part = data; part != nullptr; part = part->next) {
    focused->take_data({static_cast<uint8_t*>(part->payload), part->len});
  }
  pbuf_free(data);
  return ERR_OK;
}

// lwIP doesn't say how large a block is when it frees one, so each starts with its size.
size_t* block_of(void* memory) { return static_cast<size_t*>(memory) - 1; }

void note_buffer(pbuf* buffer) {
  for (; buffer != nullptr; buffer = buffer->next) note(block_of(buffer), *block_of(buffer));
}

// Segments are noted as they are made, sent and freed. Beyond that, lwIP may write to any that is
// waiting, and to the links of those in flight when it sends one or takes one back.
void note_segments(const tcp_pcb& pcb) {
  for (tcp_seg* segment : {pcb.unsent, pcb.ooseq}) {
    for (; segment != nullptr; segment = noted(*segment).next) note_buffer(segment->p);
  }
  if (!sent_in_focus && pcb.unsent == nullptr) return;
  for (tcp_seg* segment = pcb.unacked; segment != nullptr;) segment = noted(*segment).next;
}

}  // namespace

void lwip::start() {
  ip_addr_set_ip4_u32_val(interface.ip_addr, htonl(control().service_address));
  ip_addr_set_ip4_u32_val(interface.netmask, IPADDR_BROADCAST);
  interface.mtu = control().mtu_bytes;
  interface.flags = NETIF_FLAG_UP | NETIF_FLAG_LINK_UP;
  netif_list = netif_default = &interface;
  ip_data.current_netif = ip_data.current_input_netif = &interface;
  ip_data.current_iphdr_dest = listener.local_ip = interface.ip_addr;
  listener.state = LISTEN;
  listener.netif_idx = netif_get_index(&interface);
  listener.accept = on_established;
  tcp_listen_pcbs.listen_pcbs = &listener;
}

Focus::Focus(Connection& connection) {
  ABREAST_CHECK(focused == nullptr);
  focused = &noted(connection);
  sent_in_focus = false;
  tcp_ticks = now_ns() / kTickNs;
  if (!connection.has_pcb) return;
  (connection.block.in_time_wait() ? tcp_tw_pcbs : tcp_active_pcbs) = &pcb_of(connection);
}

Focus::~Focus() {
  if (focused->has_pcb) note_segments(pcb_of(*focused));
  tcp_active_pcbs = tcp_tw_pcbs = nullptr;
  std::exchange(focused, nullptr)->settle();
}

tcp_pcb& lwip::make_pcb(Connection& connection) {
  tcp_pcb& pcb = *tcp_new_ip_type(IPADDR_TYPE_V4);
  pcb.local_ip = interface.ip_addr;
  pcb.local_port = connection.tuple.service_port;
  ip_addr_set_ip4_u32_val(pcb.remote_ip, htonl(connection.tuple.client.value));
  pcb.remote_port = connection.tuple.client_port;
  pcb.netif_idx = listener.netif_idx;
  pcb.listener = &listener;
  pcb.recv = on_data;
  return pcb;
}

void lwip::give(Bytes header, Bytes payload) {
  pbuf* segment = pbuf_alloc(PBUF_RAW, header.size() + payload.size(), PBUF_RAM);
  copy_bytes(payload, copy_bytes(header, segment->payload));
  ip_addr_set_ip4_u32_val(ip_data.current_iphdr_src, htonl(focused->tuple.client.value));
  listener.local_port = focused->tuple.service_port;
  tcp_input(segment, &interface);
}

// lwIP would walk through all the segments in flight to find their end, so the longer a backlog
// grew the slower it would drain. It is shown only the last.
void lwip::send_new_segment() {
  tcp_pcb& pcb = pcb_of(*focused);
  tcp_seg* fresh = pcb.unsent;
  if (pcb.unacked == nullptr || newest_sent() == nullptr) {
    tcp_output(&pcb);
  } else {
    bool had_sent = sent_in_focus;
    tcp_seg* oldest = std::exchange(pcb.unacked, &noted(*newest_sent()));
    tcp_output(&pcb);
    pcb.unacked = oldest;
    sent_in_focus = had_sent;  // only the last link and the new segment have changed
  }
  newest_sent() = pcb.unsent == nullptr && fresh->next == nullptr ? fresh : nullptr;
}

// lwIP's own functions are weak (see cmake/embed_library.py), so these take their places.

// Called as lwIP sets up the pcb for a SYN. When it dials, it sends one less than it is given.
extern "C" u32_t tcp_next_iss(tcp_pcb* pcb) {
  pcb->recv = on_data;
  uint32_t initial = injecting(Inject::kStack)
                         ? injected_below(UINT32_MAX)
                         : keyed_hash(HashUse::kInitialSequence, focused->incarnation());
  focused->written_end = initial + 1;
  return initial + (wire::is_dialled(focused->incarnation()) ? 1 : 0);
}

extern "C" err_t ip4_output_if(pbuf* segment, const ip4_addr_t*, const ip4_addr_t*, u8_t, u8_t,
                               u8_t, netif*) {
  ABREAST_CHECK(segment->next == nullptr);
  note_buffer(segment);
  if (pcb_of(*focused).unsent != nullptr) {  // or else it is only an ACK
    sent_in_focus = true;
    newest_sent() = nullptr;
  }
  lwip::pass_on(*focused, {static_cast<uint8_t*>(segment->payload), segment->len});
  return ERR_OK;
}

extern "C" void* memp_malloc(memp_t type) {
  if (type == MEMP_TCP_SEG) {
    ++focused->stack().segment_count;
    return heap::allocate_noted(sizeof(tcp_seg));
  }
  ABREAST_CHECK(type == MEMP_TCP_PCB && !focused->has_pcb);
  focused->has_pcb = true;
  return &pcb_of(*focused);
}

extern "C" void memp_free(memp_t type, void* block) {
  if (type == MEMP_TCP_SEG) {
    --focused->stack().segment_count;
    if (block == newest_sent()) newest_sent() = nullptr;
    return heap::release(block, sizeof(tcp_seg));
  }
  ABREAST_CHECK(block == &pcb_of(*focused));
  focused->has_pcb = false;
}

extern "C" void* mem_malloc(mem_size_t bytes) {
  auto* block = static_cast<size_t*>(heap::allocate_noted(sizeof(size_t) + bytes));
  *block = sizeof(size_t) + bytes;
  return block + 1;
}

extern "C" void mem_free(void* memory) { heap::release(block_of(memory), *block_of(memory)); }

// The host checks and makes the checksums.
extern "C" u16_t ip_chksum_pseudo(pbuf*, u8_t, u16_t, const ip_addr_t*, const ip_addr_t*) {
  return 0;
}
extern "C" u16_t ip_chksum_pseudo_partial(pbuf*, u8_t, u16_t, u16_t, const ip_addr_t*,
                                          const ip_addr_t*) {
  return 0;
}
extern "C" u16_t lwip_standard_chksum(const void*, int) { return 0; }

// There is one thread, and lwIP's timers never run.
extern "C" void sys_check_core_locking() {}
extern "C" sys_prot_t sys_arch_protect() { return 0; }
extern "C" void sys_arch_unprotect(sys_prot_t) {}
extern "C" void tcp_timer_needed() {}

}  // namespace abreast::guest::tcp
