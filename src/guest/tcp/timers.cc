#include "guest/tcp/timers.h"

#include "guest/core/machine.h"
#include "guest/tcp/output.h"
#include "guest/tcp/sender.h"
#include "guest/tcp/stack.h"
#include "guest/tcp/timer_wheel.h"

namespace abreast::guest::tcp {
namespace {

constexpr int64_t kTransmissionTickNs = 10 * kMillisecond;
constexpr int64_t kMinTimeoutNs = 200 * kMillisecond;
constexpr int64_t kBacklogGraceNs = 600 * kMillisecond;
constexpr int64_t kAckDelayNs = 20 * kMillisecond;
// A stall of 2 s breaks a promise, so backoff stays short until the client is probably gone.
constexpr int64_t kEagerTimeoutNs = kSecond - 2 * kTransmissionTickNs;
constexpr int kEagerRetransmissions = 36;
// A lone answer that is lost again and again is no sign that its connection sends too much.
// But when many go unacknowledged at once, the network is full, and more repeats would keep it so.
constexpr uint32_t kMaxThinSegments = 3;
constexpr int kThinRepeatsWithoutBackoff = 4;
constexpr int kManyTimeouts = 500;  // within kMinTimeoutNs
constexpr int64_t kPatientTimeoutNs = 5 * kSecond;
constexpr int kMaxSynAckRetransmissions = 5;
constexpr int kRetransmissionsBeforeRouting = 2;

// How long a silent client is borne with. This counts checks rather than time, so that a jump of
// the clock after an outage counts only once.
struct Patience {
  int first_check_s;
  int later_checks_s;
  int checks;  // at the one after these, it is given up
};
constexpr Patience kHalfOpen = {5, 5, 11};
constexpr Patience kOpen = {600, 30, 10};
constexpr Patience kOrphanSending = {30, 30, 29};
constexpr Patience kOrphanAwaitingFin = {30, 30, 1};
constexpr Patience kTimeWait = {3, 0, 0};

TimerWheel<kTransmissionTickNs, &WheelTicks::transmission> transmission_wheel;
TimerWheel<kSecond, &WheelTicks::lifetime> lifetime_wheel;

int recent_timeouts = 0;
int64_t timeouts_counted_until_ns = 0;
int64_t network_full_until_ns = 0;

void count_timeout() {
  if (now_ns() >= timeouts_counted_until_ns) {
    timeouts_counted_until_ns = now_ns() + kMinTimeoutNs;
    recent_timeouts = 0;
  }
  if (++recent_timeouts > kManyTimeouts) network_full_until_ns = now_ns() + kSecond;
}

int64_t injected_phase_ns() { return injected_below(kTransmissionTickNs); }

int64_t retransmission_timeout_ns(const Connection& connection) {
  if (connection.retransmissions >= kEagerRetransmissions) return kPatientTimeoutNs;
  // lwIP keeps eight times the mean round trip, and four times its deviation.
  int64_t timeout_ns = connection.pcb.sa / 8 * kLwipTickNs +
                       std::max(kMinTimeoutNs, connection.pcb.sv * kLwipTickNs);
  // A SYN-ACK has only a few repeats, which must not be used up so soon.
  bool thin = connection.pcb.state != SYN_RCVD &&
              connection.outstanding() <= kMaxThinSegments * connection.pcb.mss &&
              now_ns() >= network_full_until_ns;
  int doublings = connection.retransmissions - (thin ? kThinRepeatsWithoutBackoff - 1 : 0);
  return std::min(timeout_ns << std::clamp(doublings, 0, 3), kEagerTimeoutNs);
}

void check_transmission(Connection& connection, bool backlog) {
  int64_t retransmit_at_ns = connection.retransmit_at_ns;
  if (backlog && retransmit_at_ns <= now_ns() && now_ns() < retransmit_at_ns + kBacklogGraceNs) {
    retransmit_at_ns = after(kMinTimeoutNs / 2);
  }
  int64_t due_ns = std::min(retransmit_at_ns, connection.acknowledge_at_ns);
  if (due_ns > now_ns()) return transmission_wheel.remind_by(connection, due_ns);
  Focus focus(connection);
  if (connection.retransmit_at_ns <= now_ns()) {
    // Its router may have been replaced, and a peer that only answers would never tell us.
    if (connection.retransmissions == kRetransmissionsBeforeRouting &&
        wire::is_dialled(connection.incarnation())) {
      connection.next_hop = {};
    }
    retransmit(connection);
    count_timeout();
    if (connection.retransmissions < kEagerRetransmissions) ++connection.retransmissions;
    connection.retransmit_at_ns = kNever;
  }
  if (connection.acknowledge_at_ns <= now_ns() && (connection.pcb.flags & TF_ACK_DELAY) != 0) {
    tcp_send_empty_ack(&connection.pcb);
  }
  arm_transmission_timers(connection);
}

Patience patience_with(const Connection& connection) {
  if (connection.pcb.state == SYN_RCVD || connection.dialling()) return kHalfOpen;
  if (connection.pcb.state == TIME_WAIT) return kTimeWait;
  bool sending = connection.outstanding() > 0;
  if (connection.orphaned()) return sending ? kOrphanSending : kOrphanAwaitingFin;
  const SocketOptions& options = connection.options;
  if (sending || !options.keepalive) return kOpen;
  return {options.keepalive_idle_s, options.keepalive_interval_s, options.keepalive_count};
}

int64_t next_check_ns(const Connection& connection) {
  Patience patience = patience_with(connection);
  bool first = connection.unanswered_checks == 0;
  return connection.quiet_since_ns +
         (first ? patience.first_check_s : patience.later_checks_s) * kSecond;
}

void check_lifetime(Connection& connection) {
  Focus focus(connection);
  if (next_check_ns(connection) > now_ns()) return;
  connection.quiet_since_ns = now_ns();
  if (connection.unanswered_checks++ >= patience_with(connection).checks) {
    connection.abort(connection.pcb.state == TIME_WAIT ? 0 : ETIMEDOUT,
                     connection.held && !connection.dialling());
  } else if (connection.held && connection.outstanding() == 0) {
    send_empty_segment(connection, EmptySegment::kKeepalive);
  }
}

}  // namespace

void arm_transmission_timers(Connection& connection) {
  // A flood's forged addresses are not sent much.
  bool given_up =
      connection.pcb.state == SYN_RCVD && connection.retransmissions >= kMaxSynAckRetransmissions;
  if (connection.outstanding() == 0 || given_up) {
    connection.retransmit_at_ns = kNever;
  } else if (connection.retransmit_at_ns == kNever) {
    connection.retransmit_at_ns =
        after(retransmission_timeout_ns(connection) + injected_phase_ns());
  }
  if ((connection.pcb.flags & TF_ACK_DELAY) == 0) {
    connection.acknowledge_at_ns = kNever;
  } else if (connection.acknowledge_at_ns == kNever) {
    connection.acknowledge_at_ns = after(kAckDelayNs + injected_phase_ns());
  }
  transmission_wheel.remind_by(connection,
                               std::min(connection.retransmit_at_ns, connection.acknowledge_at_ns));
}

void restart_retransmission_timer(Connection& connection) {
  connection.retransmissions = 0;
  connection.retransmit_at_ns = kNever;
}

void note_sign_of_life(Connection& connection) {
  connection.quiet_since_ns = now_ns();
  connection.unanswered_checks = 0;
}

void schedule_lifetime_check(Connection& connection) {
  lifetime_wheel.remind_by(connection, next_check_ns(connection));
}

void fire_timers(bool backlog) {
  transmission_wheel.advance([&](Connection& each) { check_transmission(each, backlog); });
  lifetime_wheel.advance(check_lifetime);
}

int64_t next_timer_ns() { return std::min(transmission_wheel.next_ns(), lifetime_wheel.next_ns()); }

}  // namespace abreast::guest::tcp
