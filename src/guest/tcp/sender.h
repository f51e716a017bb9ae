// Decides what is sent, and sent again. lwIP is given data only when it can send it at once, cut to
// fit the windows exactly, so its own queue holds nothing but retransmissions.
#pragma once

#include "guest/tcp/connection.h"

namespace abreast::guest::tcp {

inline constexpr uint32_t kInitialWindowSegments = 10;

// Has flush() visit the connection.
void flush_later(Connection& connection);
// See wire::Batch::kResend.
void resend_everything(bool reports_idle);
// When that was last done, which is when the last failure ended.
int64_t last_resend_ns();
// See wire::Batch::kRevived.
void reset_everything();

// The rest need the connection in focus.

// Replaces lwIP's defaults, whenever it has sent or taken a SYN.
void tune_new_pcb(Connection& connection);
// Sends all that the client's window and the congestion window allow.
void transmit(Connection& connection);
// Takes everything in flight for lost, so that it is sent again.
void rewind(Connection& connection);
// For when nothing was acknowledged in time: resends the first segment, or probes a shut window.
void retransmit(Connection& connection);

}  // namespace abreast::guest::tcp
