#include "guest/tcp/dial.h"

#include "base/check.h"
#include "guest/core/machine.h"
#include "guest/core/refusals.h"
#include "guest/tcp/listener.h"
#include "guest/tcp/output.h"
#include "guest/tcp/sender.h"
#include "guest/tcp/table.h"
#include "guest/tcp/timers.h"

namespace abreast::guest::tcp {
namespace {

constexpr int kCountBits = 48;
constexpr int64_t kRedialAfterResetNs = 10 * kMillisecond;

// Each destination counts its dials, and the count gives both the port and the name (much as in
// RFC 6056, 3.3.4). So twins agree on them in whatever order they dial different places, and a port
// comes round again only after all the others. The counts are in the image: a promoted backup goes
// on from beyond every SYN that was released.
std::array<uint64_t, 512> dial_counts;

bool is_allowed(const wire::Tuple& tuple) {
  auto destinations = std::span(control().destinations).first(control().destination_count);
  return wire::is_among(destinations, tuple.client, tuple.client_port);
}

// The server asked for this very tuple, and need not wait for TIME_WAIT.
bool vacate(const wire::Tuple& tuple) {
  Connection* old = table::find(tuple);
  if (old == nullptr) return true;
  if (old->pcb.state != TIME_WAIT) return false;
  Focus focus(*old);
  old->abort(0, false);
  return true;
}

bool choose_port(wire::Tuple& tuple, uint64_t start, uint64_t& count) {
  for (uint32_t tries = 0; tries < kChosenPorts; ++tries, ++count) {
    tuple.service_port = kFirstChosenPort + (start + count) % kChosenPorts;
    if (table::find(tuple) == nullptr && !Listener::is_bound(tuple.service_port)) return true;
  }
  return false;
}

void send_syn(Connection& connection) {
  Focus focus(connection);
  tcp_pcb* pcb = tcp_new_ip_type(IPADDR_TYPE_V4);
  pcb->local_port = connection.tuple.service_port;
  ip_addr_t peer{};
  ip_addr_set_ip4_u32_val(peer, htonl(connection.tuple.client.value));
  ABREAST_CHECK(tcp_connect(pcb, &peer, connection.tuple.client_port, nullptr) == ERR_OK);
  tune_new_pcb(connection);
  arm_transmission_timers(connection);
}

void establish(Connection& connection, Bytes syn_ack) {
  give_to_lwip(syn_ack, {});
  ABREAST_CHECK(connection.pcb.state == ESTABLISHED);
  tcp_pcb& pcb = connection.pcb;
  tune_new_pcb(connection);
  pcb.cwnd = kInitialWindowSegments * pcb.mss;
  pcb.rttest = 0;  // lwIP would go on timing the SYN until some data was acknowledged
  connection.answered = connection.peer_awaits_ack = true;
  note_sign_of_life(connection);
  restart_retransmission_timer(connection);
  connection.notify(EPOLLOUT);
}

}  // namespace

long dial(wire::Tuple tuple, Connection*& made) {
  if (tuple.client.value == control().service_address || !is_allowed(tuple)) {
    return refuse("connect", "the destination is not in outbound.allow", ENETUNREACH);
  }
  if (tuple.client_port == 0) return -ECONNREFUSED;
  uint64_t hash =
      keyed_hash(HashUse::kPorts, wire::Tuple{tuple.client, tuple.client_port}.packed());
  uint64_t index = hash % dial_counts.size();
  uint64_t& count = dial_counts[index];
  bool found = tuple.service_port != 0 ? vacate(tuple) : choose_port(tuple, hash >> 32, count);
  if (!found) return -EADDRNOTAVAIL;
  made = table::add(tuple, wire::kDialled | index << kCountBits | count++);
  if (made == nullptr) return -ENOBUFS;
  table::leave_half_open(*made);
  made->held = true;
  made->answered = false;
  note_sign_of_life(*made);
  send_syn(*made);
  return 0;
}

void receive_answer(Connection& connection, const wire::MacAddress& next_hop, Bytes header) {
  tcp_hdr fields{};
  std::memcpy(&fields, header.data(), sizeof fields);
  bool reset = (TCPH_FLAGS(&fields) & TCP_RST) != 0;
  Focus focus(connection);
  if (ntohl(fields.ackno) != connection.pcb.snd_nxt) {
    if (reset) return;
    // The peer still has an earlier connection on this tuple, perhaps in TIME_WAIT.
    send_reset_beside(connection, next_hop, ntohl(fields.ackno));
    connection.retransmit_at_ns = std::min(connection.retransmit_at_ns, after(kRedialAfterResetNs));
  } else if (reset) {
    return connection.abort(ECONNREFUSED, false);
  } else if ((TCPH_FLAGS(&fields) & TCP_SYN) != 0) {
    connection.next_hop = next_hop;
    establish(connection, header);
  }
  flush_later(connection);
}

}  // namespace abreast::guest::tcp
