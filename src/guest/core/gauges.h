// How much the server uses of each limit in guest/limits.h, and where that limit stands.
//
// The gauges are in the image, so a limit that was raised outlives failovers and reaches a new
// backup. The code that owns a resource keeps `used`, and reads `limit` afresh at each check.
#pragma once

#include "guest/limits.h"
#include "protocol/wire/guest_records.h"

namespace abreast::guest {

inline Gauges gauges;

inline Gauge& gauge(Limit limit) { return gauges[limit]; }

// The pages of files that take memory. Their gauge also counts those that were only allocated.
inline uint64_t written_file_bytes = 0;
// How much of the image is not the server's memory: see memory_in_use().
uint64_t other_bytes();

// Takes the limits from this machine's settings. A twin's image replaces them.
void start_gauges();

void move_limit(const wire::Order& change);

// Counts that `call` failed at the limit, and tells the operator. Returns -error.
long refuse_at(Limit limit, const char* call, int error);

// Shows the gauges to the host. Called after each batch, and after a park.
void publish_gauges();

}  // namespace abreast::guest
