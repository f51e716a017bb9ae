// Turns segments into records for the host.
#pragma once

#include "guest/tcp/connection.h"

namespace abreast::guest::tcp {

// While one of these lives, repeats are the guest's own idea. Any other repeat was drawn by its
// client, and is dropped unless ClientBudgets has room for it. A timer then makes up for it.
class UnaskedRepeats {
 public:
  UnaskedRepeats();
  ~UnaskedRepeats();
  UnaskedRepeats(const UnaskedRepeats&) = delete;
  UnaskedRepeats& operator=(const UnaskedRepeats&) = delete;
};

// A whole segment, as lwIP made it.
void send_segment(Connection& connection, MutableBytes segment);
// The next segment leaves as two, the first with `bytes` of its payload.
void cut_next_segment(size_t bytes);

// An empty segment that lwIP doesn't hear of, and that changes nothing in the connection. One that
// is dialling has nothing to acknowledge, and sends none.
enum class EmptySegment { kAck, kQuietAck, kKeepalive };
void send_empty_segment(Connection& connection, EmptySegment kind);

// Answers a segment for no connection. Without `acknowledgement`, the RST has no ACK flag.
void send_stray_reset(const wire::Tuple& tuple, const wire::MacAddress& next_hop, uint32_t sequence,
                      std::optional<uint32_t> acknowledgement);
// See wire::OutPacket::kStray.
void send_reset_beside(const Connection& dialling, const wire::MacAddress& next_hop,
                       uint32_t sequence);

}  // namespace abreast::guest::tcp
