// What a replica's guest did, in the clients' sequence numbers. The rewriter makes these, and the
// comparator takes them from both replicas.
#pragma once

#include "protocol/wire/guest_records.h"
#include "protocol/wire/tcp.h"

namespace abreast::lockstep {

using wire::Incarnation;
using wire::Position;
using wire::Sequence;

// A segment's payload travels beside its report.
struct Report {
  enum class Kind : uint8_t {
    kSegment,
    kQuiet,   // where the connection stands; nothing that the client needs to hear
    kClosed,  // the guest has forgotten the connection
  };

  Incarnation incarnation = 0;  // 0 for a datagram, or a RST to a packet for no connection
  wire::Tuple tuple;
  wire::MacAddress next_hop{};
  Kind kind = Kind::kSegment;
  uint8_t flags = 0;
  Sequence sequence;
  Sequence ack;
  Sequence written_end;  // after all that the server has written, sent or not
  uint32_t window_bytes = 0;
  wire::SynOptions options;
  uint16_t client_mss = 0;
  uint8_t has_timestamps = 0;
  uint8_t is_drawn = 0;  // see wire::OutPacket::kDrawn
  uint32_t echo = 0;
  uint32_t batches_ahead = 0;  // see wire::OutPacket
  wire::SackBlocks sack;
  uint8_t window_shift = 0;
  uint8_t awaits_room = 0;  // see wire::OutPacket::kAwaitsRoom
  uint8_t unused[4] = {};

  bool has(uint8_t flag) const { return (flags & flag) != 0; }
  bool is_datagram() const { return flags == wire::kDatagramFlags; }
};

// Where released segments go. The source address, the IP ID and our timestamp are left for it to
// fill in.
class Outlet {
 public:
  virtual ~Outlet() = default;
  virtual void release(const wire::MacAddress& next_hop, const wire::Segment& segment) = 0;
  // The segment, or another that says as much, seems not to have arrived the first time.
  virtual void repeat(const wire::MacAddress& next_hop, const wire::Segment& segment) {
    release(next_hop, segment);
  }
  virtual bool has_room() const = 0;
};

// A segment towards the client of `tuple`, with only the addresses filled in.
inline wire::Segment segment_to(const wire::Tuple& tuple) {
  return {.destination = tuple.client,
          .source_port = tuple.service_port,
          .destination_port = tuple.client_port};
}

}  // namespace abreast::lockstep
