// The segments that the backup has heard from clients, and that the primary has yet to stream to
// it. If the backup takes over, those are what never reached its guest, and it replays them.
//
// The two machines may hear different frames, in different orders, merged differently. So segments
// are matched by their place in each client's stream, and never by their order or their bytes.
//
// A replay is only a late copy of what a client sent, as any network may deliver. So a mistake
// here costs a duplicate, which the guest's TCP discards, or a wait for the client's own repeat.
#pragma once

#include <boost/unordered/unordered_flat_map.hpp>

#include "base/keyed_hasher.h"
#include "protocol/datapath/input_queue.h"
#include "protocol/wire/tcp.h"

namespace abreast::replica {

// How much of its client's stream a segment takes up, with a RST as one event. That is 0 for a bare
// ACK, which is not worth a replay: a new primary sends again whatever is unacknowledged.
uint32_t stream_length(const wire::Segment& segment);

class ReplayLog {
 public:
  // Clients choose the table's keys, so `hash_key` must be one that they can't guess.
  explicit ReplayLog(uint64_t hash_key) : runs_(0, KeyedHasher{hash_key}) {}

  // This machine has heard it. It is dropped if the log is full, as it would be by a port.
  void on_heard(const wire::MacAddress& next_hop, const wire::Packet& packet, Time arrived_at);
  // It has come from the primary, and the guest will get it. This may come before on_heard().
  void on_streamed(const wire::Segment& segment, Time now);
  // Forgets what has been streamed since, and what is too old. Call it in each round.
  void advance(Time now);

  // Adds all that was heard but neither streamed nor relayed to `queue`, in the order in which it
  // came, and without the client's own repeats. Says how many segments that was.
  size_t replay_into(InputQueue& queue, Time now);

  KeyedHasher hasher() const { return runs_.hash_function(); }
  size_t bytes() const { return log_.size(); }

 private:
  struct Span {
    wire::Tuple tuple;
    uint32_t start = 0;
    uint32_t length = 0;
    uint32_t is_reset = 0;

    bool operator==(const Span&) const = default;
  };
  // Each is followed in the log by its packet.
  struct Entry {
    int64_t arrived_ns = 0;
    Span span;
    uint32_t unused = 0;
    uint16_t packet_bytes = 0;
    wire::MacAddress next_hop{};
  };
  // What has been streamed is noted for each block of sequence numbers apart, which keeps the lives
  // of a tuple apart. A RST has the number of a byte that never comes, so it has a block to itself.
  struct Block {
    wire::Tuple tuple;
    uint64_t number = 0;

    bool operator==(const Block&) const = default;
  };
  // The latest stretch of a block that has come without a gap.
  struct Run {
    uint32_t start = 0;
    uint32_t end = 0;
    Time grew_at{};
  };
  using Runs = boost::unordered_flat_map<Block, Run, KeyedHasher>;

  // Calls `visit` with a block, a start and an end, for each part of the span.
  template <typename Visit>
  static void for_each_part(const Span& span, Visit visit);
  static Span span_of(const wire::Segment& segment);
  bool is_covered(const Span& span) const;
  bool is_wanted(const Entry& entry, Time now) const;
  void compact(Time now);

  Buffer log_;
  size_t entries_ = 0;
  size_t streamed_ = 0;  // segments, since the last compaction
  Time aged_at_ = Time::min();
  Runs runs_;
  // By a late segment, such as a slow relay, until the log has been compacted by age.
  Runs displaced_{0, runs_.hash_function()};
};

}  // namespace abreast::replica
