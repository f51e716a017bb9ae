// Finds each segment's connection, and checks the segment (RFC 5961) before that takes it. One that
// fails the checks changes nothing.
#pragma once

#include "base/bytes.h"
#include "protocol/wire/guest_records.h"

namespace abreast::guest::tcp {

class Stack;

// `hash` is the table's, of the packet's tuple.
void receive(Stack& stack, const wire::InPacket& record, Bytes packet, uint64_t hash);

}  // namespace abreast::guest::tcp
