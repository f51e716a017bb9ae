#include "guest/tcp/dial.h"

#include "base/check.h"
#include "guest/core/gauges.h"
#include "guest/core/machine.h"
#include "guest/core/refusals.h"
#include "guest/tcp/listener.h"
#include "guest/tcp/output.h"
#include "guest/tcp/round_trip.h"
#include "guest/tcp/sender.h"
#include "guest/tcp/table.h"
#include "guest/tcp/timers.h"
#include "guest/threads/scheduler.h"

namespace abreast::guest::tcp {
namespace {

constexpr int kCountBits = 44;
constexpr int kIndexBits = wire::kDialLeapShift - kCountBits;
constexpr int64_t kRedialAfterResetNs = 10 * kMillisecond;

// Each destination counts its dials, and the count gives both the port and the name (much as in
// RFC 6056, 3.3.4). So twins agree on them in whatever order they dial different places, and a port
// comes round again only after all the others. The counts are in the image: a promoted backup goes
// on from beyond every SYN that was released.
std::array<uint64_t, 1 << kIndexBits> dial_counts;
// Destinations that share a count are added together, so the gauge errs on the high side.
std::array<uint32_t, dial_counts.size()> ports_in_use;
static_assert(kChosenPorts == row_of(Limit::kDiallingPorts).usual);

void count_port(wire::Incarnation name, int change) {
  ports_in_use[(name >> kCountBits) % ports_in_use.size()] += change;
  gauge(Limit::kDiallingPorts).used = std::ranges::max(ports_in_use);
}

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

// lwIP calls this before it acknowledges the SYN-ACK, and so offers a window.
err_t on_answered(void* connection, tcp_pcb*, err_t) {
  tune_new_pcb(*static_cast<Connection*>(connection));
  return ERR_OK;
}

void send_syn(Connection& connection) {
  tcp_pcb* pcb = tcp_new_ip_type(IPADDR_TYPE_V4);
  pcb->local_port = connection.tuple.service_port;
  pcb->callback_arg = &connection;
  ip_addr_t peer{};
  ip_addr_set_ip4_u32_val(peer, htonl(connection.tuple.client.value));
  ABREAST_CHECK(tcp_connect(pcb, &peer, connection.tuple.client_port, on_answered) == ERR_OK);
  tune_new_pcb(connection);
  arm_transmission_timers(connection);
}

// Starts again under a name whose first number on the wire is beyond `peers_next`.
void leap_past(Connection& connection, uint32_t peers_next) {
  wire::Incarnation name = connection.incarnation();
  uint32_t leaps = (peers_next - connection.pcb.lastack) / wire::kDialLeapBytes + 1;
  if (wire::leaps_of(name) + leaps > wire::kMaxDialLeaps) return;
  connection.abort(0, false);
  send_record({bytes_of(wire::Closed{
      .batches_ahead = batches_ahead(), .incarnation = name, .tuple = connection.tuple})});
  connection.entropy = {.name = name + (wire::Incarnation{leaps} << wire::kDialLeapShift)};
  send_syn(connection);
}

void establish(Connection& connection, Bytes syn_ack) {
  round_trip::take_ack(connection, connection.pcb.snd_nxt, false);
  give_to_lwip(syn_ack, {});
  ABREAST_CHECK(connection.pcb.state == ESTABLISHED);
  tcp_pcb& pcb = connection.pcb;
  pcb.cwnd = kInitialWindowSegments * pcb.mss;
  connection.answered = connection.peer_awaits_ack = true;
  begin_serving();
  note_sign_of_life(connection);
  restart_retransmission_timer(connection);
  connection.notify(EPOLLOUT);
}

}  // namespace

long dial(wire::Tuple tuple, Connection*& made) {
  if (!is_allowed(tuple)) {
    return refuse("connect", "the destination is not in outbound.allow", ENETUNREACH);
  }
  if (tuple.client.value == control().service_address || !wire::is_remote_host(tuple.client)) {
    return refuse("connect", "a guest can dial only another host", ENETUNREACH);
  }
  if (tuple.client_port == 0) return -ECONNREFUSED;
  uint64_t hash =
      keyed_hash(HashUse::kPorts, wire::Tuple{tuple.client, tuple.client_port}.packed());
  uint64_t index = hash % dial_counts.size();
  uint64_t& count = dial_counts[index];
  bool chooses = tuple.service_port == 0;
  bool found = chooses ? choose_port(tuple, hash >> 32, count) : vacate(tuple);
  if (!found && chooses) return refuse_at(Limit::kDiallingPorts, "connect", EADDRNOTAVAIL);
  if (!found) return -EADDRNOTAVAIL;
  made = table::add(tuple, wire::kDialled | index << kCountBits | count++);
  if (made == nullptr) return -ENOBUFS;
  table::leave_half_open(*made);
  made->held = true;
  made->answered = false;
  note_sign_of_life(*made);
  count_port(made->incarnation(), +1);
  Focus focus(*made);
  send_syn(*made);
  return 0;
}

void free_dialling_port(const Connection& connection) { count_port(connection.incarnation(), -1); }

void receive_answer(Connection& connection, const wire::MacAddress& next_hop, Bytes header) {
  tcp_hdr fields{};
  std::memcpy(&fields, header.data(), sizeof fields);
  bool reset = (TCPH_FLAGS(&fields) & TCP_RST) != 0;
  uint32_t acknowledgement = ntohl(fields.ackno);
  bool ours = acknowledgement == connection.pcb.snd_nxt;
  Focus focus(connection);
  if (reset) {
    if (ours) connection.abort(ECONNREFUSED, false);
    return;
  }
  if (ours && (TCPH_FLAGS(&fields) & TCP_SYN) != 0) {
    connection.next_hop = next_hop;
    establish(connection, header);
  } else {
    // The peer still has an earlier connection on this tuple. A RST ends one that it takes for
    // open, but in TIME_WAIT it may ignore that (RFC 1337), and wait for a higher number.
    if (!ours) send_reset_beside(connection, next_hop, acknowledgement);
    if (!precedes(acknowledgement, connection.pcb.lastack)) leap_past(connection, acknowledgement);
    connection.retransmit_at_ns = std::min(connection.retransmit_at_ns, after(kRedialAfterResetNs));
  }
  flush_later(connection);
}

}  // namespace abreast::guest::tcp
