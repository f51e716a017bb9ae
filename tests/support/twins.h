// The production comparator behind two production rewriters, with the test speaking for both
// guests.
//
// Places in a stream are counted from its first byte, so that a test reads the same whatever the
// sequence numbers are. What is released comes back as lines: "SYN", "0:APPROVE", "7:FIN", "7:RST",
// and "ACK 10" for a segment that carries nothing else.
#pragma once

#include <map>

#include "protocol/lockstep/comparator.h"
#include "protocol/lockstep/rewriter.h"
#include "support/packets.h"

namespace abreast::support {

using lockstep::kBackup;
using lockstep::kPrimary;
using lockstep::Side;
using Lines = std::vector<std::string>;

// One incarnation of a connection, and the initial sequence numbers of all who take part.
struct Flow {
  wire::Incarnation incarnation = 1;
  wire::Tuple tuple{kClientAddress, 40000, kServicePort};
  wire::Sequence client{7000};
  wire::Sequence on_wire{500000};
  std::array<wire::Sequence, 2> guest{{{1000000}, {3000000000}}};
};

// The nth of any number of flows that have nothing in common.
Flow nth_flow(uint32_t n);

// A segment that a guest sends.
struct Sent {
  int64_t at = 0;
  std::string text;
  uint8_t flags = 0;
  uint32_t acked = 0;  // how many of the client's bytes it holds
  uint16_t window = 10000;
  uint32_t unsent = 0;  // written by the server, and to follow this
  bool quiet = false;
  uint16_t mss = 1460;
  bool dials = false;            // so has no ACK
  std::optional<uint32_t> echo;  // if the client has timestamps
  uint32_t batches_ahead = 0;
  wire::SackBlocks sack;
  bool drawn = false;
  uint8_t window_shift = 0;  // `window` is in bytes all the same
};
inline const Sent kDial{.at = -1, .flags = wire::kSyn, .dials = true};
inline const Sent kSynAck{.at = -1, .flags = wire::kSyn};

class Twins : private lockstep::Outlet {
 public:
  struct Released {
    wire::Tuple tuple;
    wire::Sequence sequence;
    int64_t at = 0;
    std::string text;
    uint8_t flags = 0;
    uint32_t acked = 0;
    uint16_t window = 0;
    std::optional<wire::Timestamps> timestamps;
    wire::SackBlocks sack;
  };

  explicit Twins(size_t max_connections = 65536);

  void send(Side side, const Flow& flow, const Sent& sent);
  void both_send(const Flow& flow, const Sent& sent);
  // Takes any packet at all from a guest.
  void send_packet(Side side, const wire::OutPacket& header, Bytes packet);
  void close(Side side, const Flow& flow);
  // Both guests answer the client's SYN, and the answer is released.
  Flow open(const Flow& flow = {});

  void end_batch(Side side);
  void end_batch();
  // Ends the batch and lets `time` pass, with both guests level and idle.
  void wait(Duration time);
  // The backup becomes a copy of the primary.
  void checkpoint(lockstep::Comparator::Mode from_now_on = lockstep::Comparator::Mode::kCompare);

  // What leaves now, and what has left since the last call.
  std::vector<Released> release_segments();
  Lines release();
  const Released& last() const { return last_; }

  // A client's ACK of `count` bytes as a guest is given it, counted from that guest's first byte.
  // Nothing if it is not passed on as this flow's.
  std::optional<uint32_t> translated_ack(Side side, const Flow& flow, uint32_t count);

  lockstep::Comparator& comparator() { return comparator_; }
  lockstep::Rewriter& rewriter(Side side) { return rewriters_[side]; }
  void set_room(bool room) { room_frames_ = room ? SIZE_MAX : 0; }
  // For so many in each release().
  void set_room_for(size_t frames) { room_frames_ = frames; }

 private:
  void release(const wire::MacAddress& next_hop, const wire::Segment& segment) override;
  bool has_room() const override { return released_.size() < room_frames_; }
  lockstep::Rewriter make_rewriter();
  wire::Sequence first_of(Side side, const Flow& flow) const;

  wire::Incarnation speaking_ = 0;
  std::map<wire::Incarnation, Flow> flows_;  // with the guests' numbers as checkpoints left them
  std::map<wire::Tuple, Flow> latest_;
  std::array<lockstep::Rewriter, 2> rewriters_;
  lockstep::Comparator comparator_;
  std::array<uint64_t, 2> batches_{};
  std::vector<Released> released_;
  Released last_;
  Time now_{1s};
  size_t room_frames_ = SIZE_MAX;
};

}  // namespace abreast::support
