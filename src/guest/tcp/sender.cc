#include "guest/tcp/sender.h"

#include <numeric>
#include <utility>

#include "guest/core/machine.h"
#include "guest/tcp/round_trip.h"
#include "guest/tcp/stack.h"
#include "guest/tcp/transmit.h"

namespace abreast::guest::tcp {
namespace {

// More are a flood. Their SYN-ACKs would delay every answer, and a real client repeats its SYN.
constexpr uint64_t kMostHalfOpenToResend = 4096;
// To send to more connections than this may take a tight network most of a second.
constexpr size_t kMostResentInAnyOrder = 4096;
constexpr int64_t kFailureLastsNs = 2 * kSecond;
// By then a client at a shut window has asked for itself.
constexpr int64_t kLongestProbeGapNs = 120 * kSecond;
constexpr size_t kWaitClasses = 10;
constexpr int64_t kWaitClassNs = 100 * kMillisecond;

// Whenever we send again, the client may have done so too, unheard. An echo from before that makes
// Linux miscount its repeats for good: see journal/a-resend-echoes-no-timestamp.md.
void forget_echo(Connection& connection) { noted(connection).echo = wire::Timestamps::kNoEcho; }

void resend(Connection& connection) {
  Focus focus(connection);
  const ControlBlock& block = connection.block;
  round_trip::note_failure(connection);
  // All clients wait for the resend, and this one has probably gone. If not, its ACK draws the
  // rest.
  if (block.peer_window != 0 && is_silent_download(connection)) {
    retransmit(connection);
    restart_silent_timer(connection);
    return connection.flush_later();
  }
  rewind(connection);
  block.only_probes() ? probe(connection) : transmit_regardless(connection);
  restart_retransmission_timer(connection);
  connection.unearned_repeats = 0;  // the fault was ours
  if (block.peer_window == 0 && !block.in_handshake())
    connection.retransmissions = connection.backoff = 1;  // that probe
  connection.flush_later();
}

// Whether the failure may have swallowed a bare ACK that the peer is waiting for. A client whose
// window reopened before that has been told, and must be left in peace: see RollCall.
bool owes_ack(const Connection& connection, int64_t outage_began_ns) {
  return connection.peer_awaits_ack &&
         (wire::is_dialled(connection.incarnation()) ||
          outage_began_ns < connection.quiet_since_ns + kFailureLastsNs);
}

// For how long its client has gone without an answer, going by the segment that is being timed. A
// resend doesn't change it.
size_t wait_class(const Connection& connection) {
  const auto timed = connection.block.timed_segment();
  if (!timed) return 0;
  const uint32_t ticks = static_cast<uint32_t>(now_ns() / kTickNs) - timed->sent_tick;
  return std::min<size_t>(ticks * kTickNs / kWaitClassNs, kWaitClasses - 1);
}

}  // namespace

void retransmit(Connection& connection) {
  rewind(connection);
  if (connection.block.only_probes()) return probe(connection);
  forget_echo(connection);
  transmit_after_timeout(connection);
}

void Sender::flush() {
  while (!changed_.empty()) {
    Connection& connection = changed_.front();
    changed_.pop_front();
    Focus focus(connection);
    transmit(connection);
    if (!connection.is_reported()) {
      connection.stack().output.send_empty_segment(connection, EmptySegment::kQuietAck);
    }
    connection.stack().timers.arm_for_transmission(connection);
  }
}

void Sender::note_reopened_window() { reminder_.set(after(kFailureLastsNs)); }

// The host may hold a resend's output for long, and then drop it and ask again, as when a backup
// joins a primary whose first commit is still on its way. No client answers a bare ACK that it has
// no use for, so nothing shows whether one has left.
void Sender::resend_everything(Stack& stack, bool reports_idle, int64_t last_batch_ns) {
  resent_at_ns_ = now_ns();
  if (!repeats_in_doubt_.is_linked()) outage_began_ns_ = last_batch_ns;
  auto awaited = [&](const Connection& connection) {
    return connection.outstanding() > 0 || owes_ack(connection, outage_began_ns_);
  };
  const bool is_flooded = gauge(Limit::kHalfOpen).used > kMostHalfOpenToResend;
  auto answer = [&](Connection& connection) {
    forget_echo(connection);
    stack.output.send_empty_segment(connection, EmptySegment::kQuietAck);
    if (is_flooded && connection.block.is_syn_received()) return;
    if (connection.outstanding() > 0) resend(connection);
    if (!owes_ack(connection, outage_began_ns_)) return;
    stack.output.send_empty_segment(connection, EmptySegment::kAck);
    if (!wire::is_dialled(connection.incarnation()))
      repeats_in_doubt_.set(after(kLongestProbeGapNs));
  };
  std::array<size_t, kWaitClasses> counts{};
  stack.table.for_each([&](const Connection& connection) {
    if (awaited(connection)) ++counts[wait_class(connection)];
  });
  // Clients are waiting for the first kind, so those go ahead of the many idle ones. Of many, those
  // that have waited longest go first, or some would wait for the outage and then for all the rest.
  const bool sorts = std::reduce(counts.begin(), counts.end()) > kMostResentInAnyOrder;
  for (size_t next = sorts ? kWaitClasses : 1; next-- > 0;) {
    if (sorts && counts[next] == 0) continue;
    stack.table.for_each([&](Connection& connection) {
      if (awaited(connection) && (!sorts || wait_class(connection) == next)) answer(connection);
    });
  }
  if (!reports_idle) return;
  publish_records();
  stack.table.for_each([&](Connection& connection) {
    if (!awaited(connection)) stack.output.send_empty_segment(connection, EmptySegment::kQuietAck);
  });
}

}  // namespace abreast::guest::tcp
