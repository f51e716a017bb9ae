// Measures a connection's round trip, one segment at a time, and says how long to wait for an ACK
// (RFC 6298).
//
// The connection must be in focus for all but the last.
#pragma once

#include "guest/tcp/connection.h"

namespace abreast::guest::tcp::round_trip {

inline constexpr int64_t kMinTimeoutNs = 200 * kMillisecond;

// A segment that takes up sequence numbers is leaving. Call it before SND.NXT moves.
void note_sent(Connection& connection, uint32_t sequence);
// What is in flight has waited for the pair, and says nothing of the path.
void note_failure(Connection& connection);
// Call it before the connection takes the ACK. Gives when the timed segment was sent, if this
// acknowledges it. An ACK that `has_waited` here gives no measure.
std::optional<int64_t> take_ack(Connection& connection, uint32_t acknowledgement, bool has_waited);
// Doubles the timeout, until a round trip has next been measured.
void back_off(Connection& connection);

// The mean, less what the ticks may have added to it. It can be negative.
int64_t least_ns(const Connection& connection);
// The timeout, without backoff.
int64_t timeout_ns(const Connection& connection);

}  // namespace abreast::guest::tcp::round_trip
