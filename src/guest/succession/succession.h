// The runtime as the server's service manager: it passes on an operator's signals, ends the server
// for a deploy, and starts the next build with what the last one left.
#pragma once

#include "guest/state_records.h"
#include "protocol/wire/guest_records.h"

namespace abreast::guest::succession {

void obey(const wire::Order& order);
void note_ready();
// Call before each batch's output is flushed.
void advance();
int64_t next_timer_ns();
// Fills Control::bequest if the server has ended. Call after a park too.
void publish();

// For a parked guest. Unless it leaves_pages_in_place(), it writes only what outlasts a restart:
// the limits, and the store without its connections.
void bequeath(state::Writer& writer);
// These two are for a guest that has taken no batch: the first for each block, then the second.
void inherit(Bytes block);
void start_server(char** environment);

}  // namespace abreast::guest::succession
