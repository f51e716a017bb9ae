// A connection has two kinds of timer. Those for transmission decide when packets are sent, and
// differ between twins. That for its lifetime decides when it is given up, which the server can
// see, so it depends only on what the twins agree on.
#pragma once

#include "guest/tcp/connection.h"

namespace abreast::guest::tcp {

// Starts or stops the retransmission and delayed-ACK timers, to suit what is outstanding.
void arm_transmission_timers(Connection& connection);
// The client has acknowledged so many whole segments, and each earns its connection two more
// repeats by timer. A byte now and then earns none. Call it before the timer is restarted.
void credit_acknowledged(Connection& connection, int segments);
// Something new has been acknowledged. The timer starts afresh when it is next armed.
void note_progress(Connection& connection);
// Also forgets the backoff: whatever kept the ACKs away, it was not a full network.
void restart_retransmission_timer(Connection& connection);
// Its client has acknowledged nothing for longer than any single failure lasts, and more than a few
// segments wait for it.
bool is_silent_download(const Connection& connection);
// Like restart_retransmission_timer(), but it still counts as silent.
void restart_silent_timer(Connection& connection);
// The segment that was being timed has been acknowledged. Call it before the timer is restarted.
void note_delivery(const Connection& connection, int64_t sent_ns);

// Whether only an ACK of something new is a sign of life.
bool awaits_progress(const Connection& connection);
void note_sign_of_life(Connection& connection);
void schedule_lifetime_check(Connection& connection);

// See RollCall.
void begin_roll_call();

// See wire::Batch::kBacklog.
void fire_timers(bool backlog);

}  // namespace abreast::guest::tcp
