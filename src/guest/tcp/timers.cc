#include "guest/tcp/timers.h"

#include "guest/core/machine.h"
#include "guest/core/surroundings.h"
#include "guest/tcp/round_trip.h"
#include "guest/tcp/stack.h"
#include "guest/tcp/transmit.h"

namespace abreast::guest::tcp {
namespace {

using round_trip::kMinTimeoutNs;

constexpr int64_t kBacklogGraceNs = 600 * kMillisecond;
// A client may delay one ACK by 40 ms, and so send a later one first.
constexpr int64_t kAcksReorderByNs = 50 * kMillisecond;
constexpr int64_t kAckDelayNs = 20 * kMillisecond;
// As in Linux. No failure of the pair's waits for it: see resend_everything().
constexpr int64_t kLongestTimeoutNs = 120 * kSecond;
// A SYN and a probe of a shut window can't fill a line, so they back off no further than this until
// the peer is probably gone.
constexpr int64_t kEagerTimeoutNs = kSecond - 2 * kTransmissionTickNs;
constexpr int kEagerRetransmissions = 36;
// A lone answer that is lost again and again is no sign that its connection sends too much.
constexpr uint32_t kMaxThinSegments = 3;
constexpr int kThinRepeatsWithoutBackoff = 4;
constexpr int64_t kPatientTimeoutNs = 5 * kSecond;
// A client that waits to be greeted repeats its lost ACK only when it hears another SYN-ACK. So the
// first few are followed by some that back off, until 31 s have passed as in Linux.
constexpr int kEagerSynAckRetransmissions = 5;
constexpr int kMaxSynAckRetransmissions = 8;
constexpr int64_t kFirstPatientSynAckTimeoutNs = 4 * kSecond;
// No single failure lasts as long as so many repeats take, or as this backoff takes to reach.
constexpr int kRetransmissionsBeforeSilent = 6;
constexpr int kBackoffOfSilent = 4;
constexpr int64_t kDownloadIsSilentAfterNs = 4 * kSecond;
// Once an outage has ended, on either side, a timer goes on from here: under a second.
constexpr int kBackoffAfterOutage = 2;
constexpr int64_t kLookForOutagesEndEveryNs = 500 * kMillisecond;
constexpr int kRetransmissionsBeforeRouting = 2;

// How long a silent client is borne with. This counts checks rather than time, so that a jump of
// the clock after an outage counts only once.
struct Patience {
  int first_check_s;
  int later_checks_s;
  int checks;  // at the one after these, it is given up
};
constexpr Patience kHalfOpen = {5, 5, 11};
constexpr Patience kSending = {600, 30, 10};
constexpr Patience kOrphanSending = {30, 30, 29};
constexpr Patience kOrphanAwaitingFin = {30, 30, 1};
constexpr Patience kTimeWait = {3, 0, 0};

int64_t injected_phase_ns() { return injected_below(kTransmissionTickNs); }

// Its timer has backed off for longer than a single failure lasts, and has long to run.
bool awaits_end_of_outage(const Connection& connection) {
  return connection.retransmissions >= kBackoffOfSilent && connection.block.is_synchronized() &&
         connection.retransmit_at_ns > after(kEagerTimeoutNs + kTransmissionTickNs);
}

// The last second is a check of its own, for the peer to be heard in after an outage.
Patience about(int seconds) { return {seconds - 1, 1, 1}; }

// As long as Linux takes to repeat a SYN so many times.
int dialling_time_s(int repeats) {
  constexpr int kDoublings = 6;
  constexpr int kLongestWaitS = 120;
  return (2 << std::min(repeats, kDoublings)) - 1 +
         std::max(repeats - kDoublings, 0) * kLongestWaitS;
}

// A single failure may swallow whatever is sent within 2 s, and a takeover can't just repeat a lost
// probe, since Linux answers only one in 500 ms. So too few are made more, over as long a time.
Patience probing(int idle_s, int interval_s, int probes) {
  constexpr int kLeastProbes = 3;
  if (probes >= kLeastProbes) return {idle_s, interval_s, probes};
  return {idle_s, (probes * interval_s + kLeastProbes - 1) / kLeastProbes, kLeastProbes};
}

// Nothing for one that may stay silent for ever. As in Linux, only the server's keepalive breaks a
// silence: a NAT that has forgotten the connection would answer any probe with a RST.
// Inlined, since a result that is returned in memory waits for every store before it.
[[gnu::always_inline]] inline std::optional<Patience> patience_with(const Connection& connection) {
  if (connection.block.is_syn_received()) return kHalfOpen;
  if (connection.block.in_time_wait()) return kTimeWait;
  const Tuning& tuning = connection.tuning();
  if (connection.deferred) return Patience{tuning.defer_accept_s, 0, 0};
  bool sending = connection.outstanding() > 0;
  int timeout_s = static_cast<int>((tuning.user_timeout_ms + int64_t{999}) / 1000);
  if (sending && timeout_s != 0) return about(timeout_s);
  if (connection.dialling()) {
    bool usual = tuning.syn_repeats == Tuning{}.syn_repeats;
    return usual ? kHalfOpen : about(dialling_time_s(tuning.syn_repeats));
  }
  if (connection.orphaned()) return sending ? kOrphanSending : kOrphanAwaitingFin;
  const SocketOptions& options = connection.options;
  if (sending) return kSending;
  if (!options.keepalive) return std::nullopt;
  int idle_s = options.keepalive_idle_s;
  int interval_s = options.keepalive_interval_s;
  if (timeout_s == 0) return probing(idle_s, interval_s, options.keepalive_count);
  int probes = (timeout_s - idle_s + interval_s - 1) / interval_s;
  return probing(idle_s, interval_s, std::clamp<int>(probes, 1, UINT8_MAX - 1));
}

int64_t next_check_ns(const Connection& connection) {
  const std::optional<Patience> patience = patience_with(connection);
  if (!patience) return kNever;
  bool first = connection.unanswered_checks == 0;
  return connection.quiet_since_ns +
         (first ? patience->first_check_s : patience->later_checks_s) * kSecond;
}

// The server may have asked for less patience than a backlog lasts, in which the ACK is waiting.
int checks_borne(const Connection& connection, const Patience& patience, bool backlog) {
  constexpr int kBacklogExcusesForS = 120;
  if (!backlog || !connection.held || patience.later_checks_s == 0) return patience.checks;
  return std::max(patience.checks, kBacklogExcusesForS / patience.later_checks_s);
}

void check_lifetime(Connection& connection, bool backlog) {
  Focus focus(connection);
  const std::optional<Patience> patience = patience_with(connection);
  if (!patience || next_check_ns(connection) > now_ns()) return;
  connection.quiet_since_ns = now_ns();
  if (connection.deferred) return Listener::admit(connection);
  if (connection.unanswered_checks++ >= checks_borne(connection, *patience, backlog)) {
    connection.abort(connection.block.in_time_wait() ? 0 : ETIMEDOUT,
                     connection.held && !connection.dialling());
  } else if (connection.held && connection.outstanding() == 0) {
    connection.stack().output.send_empty_segment(connection, EmptySegment::kKeepalive);
  }
}

}  // namespace

int64_t Timers::retransmission_timeout_ns(const Connection& connection) const {
  const ControlBlock& block = connection.block;
  if (int late = connection.retransmissions - kEagerSynAckRetransmissions;
      late >= 0 && block.is_syn_received()) {
    return kFirstPatientSynAckTimeoutNs << late;
  }
  const int64_t timeout_ns = round_trip::timeout_ns(connection);
  // The last whole segments of a flight that has timed out are no lone answer.
  const KeptSegment* oldest = block.unacknowledged.oldest();
  const bool is_rest_of_flight = connection.backoff > connection.retransmissions &&
                                 precedes(block.acknowledged_end, block.recovery_end) &&
                                 oldest != nullptr && oldest->sequence == block.acknowledged_end;
  // A SYN-ACK has only a few repeats, which must not be used up so soon.
  bool thin = !block.is_syn_received() && !is_rest_of_flight &&
              connection.outstanding() <= kMaxThinSegments * block.mss && repeat_budget_.has_room();
  const int doublings = connection.backoff - (thin ? kThinRepeatsWithoutBackoff - 1 : 0);
  const int64_t longest_ns = !block.only_probes() ? kLongestTimeoutNs
                             : connection.retransmissions < kEagerRetransmissions
                                 ? kEagerTimeoutNs
                                 : kPatientTimeoutNs;
  return std::max(timeout_ns, std::min(timeout_ns << std::max(doublings, 0), longest_ns));
}

// Whether a timer that has run out should wait longer. In a backlog the ACK is probably on its way,
// if the segment has even left. So it is if many timers run out, and nothing shows a loss.
bool Timers::holds_back_repeat(const Connection& connection, bool backlog) const {
  const bool in_grace = now_ns() < connection.retransmit_at_ns + kBacklogGraceNs;
  if (backlog) return in_grace || !repeat_budget_.has_room();
  const int64_t sent_by_ns = connection.retransmit_at_ns - kMinTimeoutNs;
  return in_grace && !repeat_budget_.has_room() &&
         !delivery_clock_.has_reached(connection.tuple.client, sent_by_ns + kAcksReorderByNs);
}

// A client with many connections can draw repeats by saying nothing at all. So each has only a few
// that are free, until it earns them back: see credit_acknowledged(). Any more need room in a
// budget for its address. Takes that room if there is some.
bool Timers::may_repeat_to_silent_client(const Connection& connection) {
  if (connection.unearned_repeats < kRetransmissionsBeforeSilent &&
      connection.backoff <= kBackoffOfSilent) {
    return true;
  }
  if (!silent_client_budgets_.can_afford(connection.tuple.client, 1)) return false;
  silent_client_budgets_.spend(connection.tuple.client, 1);
  return true;
}

void Timers::remind_of_transmission(Connection& connection, int64_t due_ns) {
  if (awaits_end_of_outage(connection)) [[unlikely]] {
    due_ns = std::min(due_ns, after(kLookForOutagesEndEveryNs));
  }
  transmission_wheel_.remind_by(connection, due_ns);
}

// When a client machine is back, all its connections go on, and not each when its own timer ends.
void Timers::notice_end_of_outage(Connection& connection) const {
  const int64_t last_look_ns = now_ns() - kLookForOutagesEndEveryNs - 2 * kTransmissionTickNs;
  if (!awaits_end_of_outage(connection) ||
      !delivery_clock_.has_come_back(connection.tuple.client, last_look_ns)) {
    return;
  }
  noted(connection).backoff = kBackoffAfterOutage - 1;  // the repeat adds one
  connection.retransmit_at_ns = now_ns() - kBacklogGraceNs;
}

void Timers::check_transmission(Connection& connection, bool backlog) {
  notice_end_of_outage(connection);
  int64_t retransmit_at_ns = connection.retransmit_at_ns;
  if (retransmit_at_ns <= now_ns() && holds_back_repeat(connection, backlog)) {
    retransmit_at_ns = after(kMinTimeoutNs / 2);
  } else if (retransmit_at_ns <= now_ns() && !may_repeat_to_silent_client(connection)) {
    // Those that were refused together must not all come back together.
    const uint64_t spread =
        keyed_hash(HashUse::kConnectionTable, connection.incarnation() + now_ns());
    retransmit_at_ns = after(kTransmissionTickNs + static_cast<int64_t>(spread % kEagerTimeoutNs));
  }
  int64_t due_ns = std::min(retransmit_at_ns, connection.acknowledge_at_ns);
  if (due_ns > now_ns()) return remind_of_transmission(connection, due_ns);
  Focus focus(connection);
  if (retransmit_at_ns <= now_ns()) {
    // Its router may have been replaced, and a peer that only answers would never tell us.
    if (connection.retransmissions == kRetransmissionsBeforeRouting &&
        wire::is_dialled(connection.incarnation())) {
      connection.next_hop = {};
    }
    retransmit(connection);
    repeat_budget_.spend();
    round_trip::back_off(connection);
    if (connection.retransmissions < kEagerRetransmissions) ++connection.retransmissions;
    if (connection.block.is_synchronized() &&
        connection.unearned_repeats < kRetransmissionsBeforeSilent)
      ++connection.unearned_repeats;
    connection.retransmit_at_ns = kNever;
  }
  if (connection.acknowledge_at_ns <= now_ns() && connection.block.delays_ack()) {
    send_ack(connection);
  }
  arm_for_transmission(connection);
}

void Timers::arm_for_transmission(Connection& connection) {
  // A flood's forged addresses are not sent much.
  bool given_up =
      connection.block.is_syn_received() && connection.retransmissions >= kMaxSynAckRetransmissions;
  if (connection.outstanding() == 0 || given_up) {
    connection.retransmit_at_ns = kNever;
  } else if (connection.retransmit_at_ns == kNever) {
    connection.retransmit_at_ns =
        after(retransmission_timeout_ns(connection) + injected_phase_ns());
  }
  if (!connection.block.delays_ack()) {
    connection.acknowledge_at_ns = kNever;
  } else if (connection.acknowledge_at_ns == kNever) {
    connection.acknowledge_at_ns = after(kAckDelayNs + injected_phase_ns());
  }
  remind_of_transmission(connection,
                         std::min(connection.retransmit_at_ns, connection.acknowledge_at_ns));
}

void Timers::credit_acknowledged(Connection& connection, int segments) {
  if (segments <= 0 || connection.unearned_repeats == 0) return;
  // However short its answer was, so that a client that is back soon gets all of them.
  if (connection.retransmissions >= kRetransmissionsBeforeSilent) {
    silent_client_budgets_.on_acknowledged(connection.tuple.client, connection.block.mss,
                                           connection.block.mss);
    --segments;
  }
  connection.unearned_repeats -=
      std::min<int>(connection.unearned_repeats, ClientBudgets::kRepeatsEarned * segments);
}

void Timers::note_progress(Connection& connection) {
  delivery_clock_.on_progress(connection.tuple.client);
  connection.retransmissions = 0;
  connection.retransmit_at_ns = kNever;
}

void restart_retransmission_timer(Connection& connection) {
  connection.retransmissions = connection.backoff = 0;
  connection.retransmit_at_ns = kNever;
}

bool is_silent_download(const Connection& connection) {
  const bool is_silent = connection.retransmissions >= kRetransmissionsBeforeSilent ||
                         (connection.backoff >= kBackoffOfSilent &&
                          now_ns() >= connection.quiet_since_ns + kDownloadIsSilentAfterNs);
  return is_silent && connection.outstanding() > kMaxThinSegments * connection.block.mss;
}

void restart_silent_timer(Connection& connection) {
  connection.retransmissions = kRetransmissionsBeforeSilent;
  connection.unearned_repeats = kRetransmissionsBeforeSilent;
  connection.backoff = kBackoffAfterOutage;
  connection.retransmit_at_ns = kNever;
}

void Timers::note_delivery(const Connection& connection, int64_t sent_ns) {
  // The ACK of a repeat may be the first copy's.
  if (connection.retransmissions != 0) return;
  delivery_clock_.on_acknowledged(connection.tuple.client, sent_ns);
}

bool awaits_progress(const Connection& connection) {
  if (connection.orphaned()) return !connection.block.in_time_wait();
  return connection.tuning().user_timeout_ms != 0 && connection.outstanding() > 0;
}

void note_sign_of_life(Connection& connection) {
  connection.quiet_since_ns = now_ns();
  connection.unanswered_checks = 0;
}

void Timers::schedule_lifetime_check(Connection& connection) {
  lifetime_wheel_.remind_by(connection, next_check_ns(connection));
}

void Timers::fire(Stack& stack, bool backlog) {
  transmission_wheel_.advance([&](Connection& each) { check_transmission(each, backlog); });
  lifetime_wheel_.advance([&](Connection& each) { check_lifetime(each, backlog); });
  roll_call_.advance(stack, backlog);
}

int64_t Timers::next_ns() const {
  return std::min({transmission_wheel_.next_ns(), lifetime_wheel_.next_ns(), roll_call_.next_ns()});
}

}  // namespace abreast::guest::tcp
