// Checks each segment from a client (RFC 5961), trims it to what we can hold, and only then lets
// lwIP see it. A segment that fails the checks changes nothing.
#pragma once

#include "base/bytes.h"
#include "protocol/wire/guest_records.h"

namespace abreast::guest::tcp {

class Stack;

void receive(Stack& stack, const wire::InPacket& record, Bytes packet);

}  // namespace abreast::guest::tcp
