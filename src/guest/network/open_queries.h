// The DNS queries that still await their answers.
//
// A change of the pair loses the datagrams that are on their way, and libc's resolver would wait
// for 5 s before it asked again. To repeat a query is harmless, so the runtime does that at once,
// as it does for TCP. journal/udp-leaves-at-most-once.md has the alternatives.
#pragma once

#include "base/bytes.h"
#include "protocol/wire/address.h"

namespace abreast::guest::open_queries {

// These two ignore what is not DNS. The first says whether it was.
bool note_sent(const wire::Tuple& tuple, Bytes payload);
void note_received(const wire::Tuple& tuple, Bytes payload);
void forget_port(uint16_t own_port);

// See wire::Batch::kResend.
void ask_again();

}  // namespace abreast::guest::open_queries
