#include "guest/tcp/round_trip.h"

#include <cstdlib>

namespace abreast::guest::tcp::round_trip {
namespace {

constexpr int kTicksPerSecond = kSecond / kTickNs;
constexpr int kLongestTicks = 40 * kTicksPerSecond;  // eight times that fits 16 bits
// The ACK of a repeated segment may be for any copy, so the time since the first is only an upper
// bound. A short one does no harm. A long one may be an outage, and the backoff stands in for it.
constexpr int kLongestUpperBoundTicks = kTicksPerSecond;
// But a handshake is the only chance to learn of a long path before a whole window is sent.
constexpr int kLongestHandshakeTicks = 3 * kTicksPerSecond;
constexpr int kMostBackoff = 15;

uint32_t now_ticks() { return now_ns() / kTickNs; }

void take_sample(Connection& connection, int ticks, bool is_upper_bound) {
  auto& [means, deviations] = connection.block.round_trip;
  connection.backoff = 0;
  if (connection.has_round_trip) {
    const int error = ticks - means / 8;
    means += error;
    deviations += std::abs(error) - deviations / 4;
  } else {
    // A bound serves only until there is a measure, which then takes its place.
    means = 8 * ticks;
    deviations = is_upper_bound ? ticks / 2 : 2 * ticks;
    connection.has_round_trip = !is_upper_bound;
  }
}

}  // namespace

void note_sent(Connection& connection, uint32_t sequence) {
  ControlBlock& block = connection.block;
  if (precedes(sequence, block.sent_end)) {
    connection.timed_segment_was_repeated = true;
  } else if (!block.is_timing) {
    block.is_timing = true;
    block.timed = {sequence, now_ticks()};
    connection.timed_segment_was_repeated = connection.timed_segment_met_failure = false;
  }
}

void note_failure(Connection& connection) { connection.timed_segment_met_failure = true; }

std::optional<int64_t> take_ack(Connection& connection, uint32_t acknowledgement, bool has_waited) {
  const auto timed = connection.block.timed_segment();
  if (!timed || !precedes(timed->sequence, acknowledgement)) return std::nullopt;
  connection.block.is_timing = false;
  const uint32_t ticks = now_ticks() - timed->sent_tick;
  // A timer that is overdue was held back, or the whole guest was.
  const bool is_upper_bound =
      connection.timed_segment_was_repeated || has_waited || now_ns() > connection.retransmit_at_ns;
  const bool is_handshake = connection.block.in_handshake();
  const uint32_t longest = !is_upper_bound ? kLongestTicks
                           : is_handshake  ? kLongestHandshakeTicks
                                           : kLongestUpperBoundTicks;
  if (ticks <= longest && (is_handshake || !connection.timed_segment_met_failure))
    take_sample(connection, static_cast<int>(ticks), is_upper_bound);
  return now_ns() - ticks * kTickNs;
}

void back_off(Connection& connection) {
  if (connection.backoff < kMostBackoff) ++connection.backoff;
}

int64_t least_ns(const Connection& connection) {
  return (connection.block.round_trip.eight_means / 8 - 1) * kTickNs;
}

int64_t timeout_ns(const Connection& connection) {
  const auto [means, deviations] = connection.block.round_trip;
  return means / 8 * kTickNs + std::max(kMinTimeoutNs, deviations * kTickNs);
}

}  // namespace abreast::guest::tcp::round_trip
