#include "guest/tcp/dial.h"

#include "guest/core/gauges.h"
#include "guest/core/machine.h"
#include "guest/core/refusals.h"
#include "guest/tcp/handshake.h"
#include "guest/tcp/round_trip.h"
#include "guest/tcp/stack.h"
#include "guest/threads/scheduler.h"

namespace abreast::guest::tcp {
namespace {

constexpr int64_t kRedialAfterResetNs = 10 * kMillisecond;

static_assert(kChosenPorts == row_of(Limit::kDiallingPorts).usual);

// The server asked for this very tuple, and need not wait for TIME_WAIT.
bool vacate(const Stack& stack, const wire::Tuple& tuple) {
  Connection* old = stack.table.find(tuple);
  if (old == nullptr) return true;
  if (!old->block.in_time_wait()) return false;
  Focus focus(*old);
  old->abort(0, false);
  return true;
}

bool choose_port(Stack& stack, wire::Tuple& tuple, uint64_t start, uint64_t& count) {
  for (uint32_t tries = 0; tries < kChosenPorts; ++tries, ++count) {
    tuple.service_port = kFirstChosenPort + (start + count) % kChosenPorts;
    if (stack.table.find(tuple) == nullptr && !stack.ports.is_bound(tuple.service_port))
      return true;
  }
  return false;
}

void send_syn(Connection& connection) {
  handshake::send_syn(connection);
  connection.stack().timers.arm_for_transmission(connection);
}

// Starts again under a name whose first number on the wire is beyond `peers_next`.
void leap_past(Connection& connection, uint32_t peers_next) {
  wire::Incarnation name = connection.incarnation();
  uint32_t leaps = (peers_next - connection.block.acknowledged_end) / wire::kDialLeapBytes + 1;
  if (wire::leaps_of(name) + leaps > wire::kMaxDialLeaps) return;
  connection.abort(0, false);
  send_record({bytes_of(wire::Closed{
      .batches_ahead = batches_ahead(), .incarnation = name, .tuple = connection.tuple})});
  connection.entropy = {.name = name + (wire::Incarnation{leaps} << wire::kDialLeapShift)};
  send_syn(connection);
}

void establish(Connection& connection, const Segment& syn_ack) {
  round_trip::take_ack(connection, connection.block.sent_end, false);
  connection.answered = connection.peer_awaits_ack = true;
  handshake::take_syn_ack(connection, syn_ack);
  begin_serving();
  note_sign_of_life(connection);
  restart_retransmission_timer(connection);
  connection.notify(EPOLLOUT);
}

}  // namespace

long Dialler::dial(Stack& stack, wire::Tuple tuple, Connection*& made) {
  if (long failure = check_destination("connect", {tuple.client, tuple.client_port}))
    return failure;
  if (tuple.client_port == 0) return -ECONNREFUSED;
  uint64_t hash =
      keyed_hash(HashUse::kPorts, wire::Tuple{tuple.client, tuple.client_port}.packed());
  uint64_t index = hash % kCounts;
  uint64_t& count = counts_[index];
  bool chooses = tuple.service_port == 0;
  bool found = chooses ? choose_port(stack, tuple, hash >> 32, count) : vacate(stack, tuple);
  if (!found && chooses) return refuse_at(Limit::kDiallingPorts, "connect", EADDRNOTAVAIL);
  if (!found) return -EADDRNOTAVAIL;
  made = stack.table.add(tuple, wire::kDialled | index << kCountBits | count++);
  if (made == nullptr) return -ENOBUFS;
  Table::leave_half_open(*made);
  made->held = true;
  made->answered = false;
  note_sign_of_life(*made);
  count_port(made->incarnation(), +1);
  Focus focus(*made);
  send_syn(*made);
  return 0;
}

void Dialler::count_port(wire::Incarnation name, int change) {
  ports_in_use_[(name >> kCountBits) % kCounts] += change;
  gauge(Limit::kDiallingPorts).used = std::ranges::max(ports_in_use_);
}

void receive_answer(Connection& connection, const Segment& answer) {
  const uint32_t acknowledgement = answer.acknowledgement;
  bool ours = acknowledgement == connection.block.sent_end;
  Focus focus(connection);
  if (answer.has(wire::kRst)) {
    if (ours) connection.abort(ECONNREFUSED, false);
    return;
  }
  if (ours && answer.has(wire::kSyn)) {
    connection.next_hop = answer.next_hop;
    establish(connection, answer);
  } else {
    // The peer still has an earlier connection on this tuple. A RST ends one that it takes for
    // open, but in TIME_WAIT it may ignore that (RFC 1337), and wait for a higher number.
    if (!ours)
      connection.stack().output.send_reset_beside(connection, answer.next_hop, acknowledgement);
    if (!precedes(acknowledgement, connection.block.acknowledged_end))
      leap_past(connection, acknowledgement);
    connection.retransmit_at_ns = std::min(connection.retransmit_at_ns, after(kRedialAfterResetNs));
  }
  connection.flush_later();
}

}  // namespace abreast::guest::tcp
