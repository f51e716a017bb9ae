// Makes a frame of TCP or UDP suit an MTU that is lower than the one it was made for.
#pragma once

#include <vector>

#include "base/bytes.h"

namespace abreast::wire {

// The frames to send in its place: its payload cut to fit, and a SYN's MSS lowered so that the
// peer's will too. UDP is fragmented. Gives none if it is neither, or suits as it is.
std::vector<Buffer> resegment(Bytes frame, size_t mtu_bytes);

}  // namespace abreast::wire
