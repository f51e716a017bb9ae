// TCP, as the scheduler sees it. The protocol is lwIP's. The table of connections, the buffers and
// the timers are ours, since lwIP's own cost time for every connection on every packet and tick.
#pragma once

#include "base/bytes.h"
#include "wire/guest_records.h"

namespace abreast::guest::tcp {

// Call once entropy has been seeded.
void start();

bool is_listening();

void receive(const wire::InPacket& record, Bytes packet);
// Sends what can be sent on every connection that has changed since the last call.
void flush();
// See wire::Batch::kResend.
void resend_everything();

// See wire::Batch::kBacklog.
void fire_timers(bool backlog);
int64_t next_timer_ns();

// More than TCP is likely to need of the heap during the next batch. The same in both twins.
size_t memory_estimate_bytes();

}  // namespace abreast::guest::tcp
