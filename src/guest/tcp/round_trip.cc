#include "guest/tcp/round_trip.h"

#include <cstdlib>
#include <utility>

// The estimate is kept where lwIP would keep its own, in ticks: `sa` is eight times the mean, and
// `sv` four times the deviation.
namespace abreast::guest::tcp::round_trip {
namespace {

constexpr int kTicksPerSecond = kSecond / kLwipTickNs;
constexpr int kLongestTicks = 40 * kTicksPerSecond;  // eight times that fits `sa`
// The ACK of a repeated segment may be for any copy, so the time since the first is only an upper
// bound. A short one does no harm. A long one may be an outage, and the backoff stands in for it.
constexpr int kLongestUpperBoundTicks = kTicksPerSecond;
// But a handshake is the only chance to learn of a long path before a whole window is sent.
constexpr int kLongestHandshakeTicks = 3 * kTicksPerSecond;
constexpr int kMostBackoff = 15;

void take_sample(Connection& connection, int ticks, bool is_upper_bound) {
  tcp_pcb& pcb = connection.pcb;
  connection.backoff = 0;
  if (connection.has_round_trip) {
    const int error = ticks - pcb.sa / 8;
    pcb.sa = static_cast<int16_t>(pcb.sa + error);
    pcb.sv = static_cast<int16_t>(pcb.sv + std::abs(error) - pcb.sv / 4);
  } else {
    // A bound serves only until there is a measure, which then takes its place.
    pcb.sa = static_cast<int16_t>(8 * ticks);
    pcb.sv = static_cast<int16_t>(is_upper_bound ? ticks / 2 : 2 * ticks);
    connection.has_round_trip = !is_upper_bound;
  }
}

}  // namespace

void note_sent(Connection& connection, uint32_t sequence, bool is_repeat) {
  tcp_pcb& pcb = connection.pcb;
  const bool lwip_times_it = pcb.rttest == tcp_ticks && pcb.rtseq == sequence;
  if (is_repeat) {
    connection.timed_segment_was_repeated = true;
    if (lwip_times_it) pcb.rttest = 0;
  } else if (lwip_times_it) {
    connection.timed_segment_was_repeated = connection.timed_segment_met_failure = false;
  }
}

void note_failure(Connection& connection) { connection.timed_segment_met_failure = true; }

std::optional<int64_t> take_ack(Connection& connection, uint32_t acknowledgement, bool has_waited) {
  tcp_pcb& pcb = connection.pcb;
  if (pcb.rttest == 0 || !precedes(pcb.rtseq, acknowledgement)) return std::nullopt;
  const uint32_t ticks = tcp_ticks - std::exchange(pcb.rttest, 0);
  // A timer that is overdue was held back, or the whole guest was.
  const bool is_upper_bound =
      connection.timed_segment_was_repeated || has_waited || now_ns() > connection.retransmit_at_ns;
  const bool is_handshake = pcb.state == SYN_SENT || pcb.state == SYN_RCVD;
  const uint32_t longest = !is_upper_bound ? kLongestTicks
                           : is_handshake  ? kLongestHandshakeTicks
                                           : kLongestUpperBoundTicks;
  if (ticks <= longest && (is_handshake || !connection.timed_segment_met_failure))
    take_sample(connection, static_cast<int>(ticks), is_upper_bound);
  return now_ns() - ticks * kLwipTickNs;
}

void back_off(Connection& connection) {
  if (connection.backoff < kMostBackoff) ++connection.backoff;
}

int64_t timeout_ns(const Connection& connection) {
  const tcp_pcb& pcb = connection.pcb;
  return pcb.sa / 8 * kLwipTickNs + std::max(kMinTimeoutNs, pcb.sv * kLwipTickNs);
}

}  // namespace abreast::guest::tcp::round_trip
