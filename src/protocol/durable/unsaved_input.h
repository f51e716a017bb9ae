// The input that a guest has had since the last state that is on disk. See CrashTrial.
#pragma once

#include <deque>
#include <vector>

#include "base/bytes.h"
#include "base/time.h"
#include "protocol/wire/guest_records.h"
#include "protocol/wire/tcp.h"

namespace abreast::replica {

struct UnsavedPacket {
  static constexpr uint64_t kNotGiven = UINT64_MAX;

  wire::MacAddress next_hop{};
  Buffer bytes;
  size_t sender = 0;           // a number for its connection, or for its flow of datagrams
  uint64_t batch = kNotGiven;  // in which the latest guest had it

  wire::Segment segment() const {
    return wire::parse_packet(bytes).value_or(wire::Packet{}).segment;
  }
  wire::Tuple tuple() const {
    const wire::Segment sent = segment();
    return {sent.source, sent.source_port, sent.destination_port};
  }
};
// Each sender's are together, and in their order.
using UnsavedPackets = std::vector<UnsavedPacket>;

class UnsavedInput {
 public:
  void add(uint64_t number, Bytes batch);
  void on_consumed(const wire::Consumed& consumed);
  void drop_through(uint64_t batch);
  bool empty() const { return batches_.empty(); }
  // From the first of it to the latest batch of any kind, by the guest's clock.
  Duration span() const;

  struct Suspects {
    UnsavedPackets likely;  // all from those who sent in the batch in which the guest began to die
    UnsavedPackets others;
  };
  Suspects suspects() const;

 private:
  std::deque<std::pair<uint64_t, Buffer>> batches_;  // by their numbers; each has packets
  size_t bytes_ = 0;
  int64_t latest_stamp_ns_ = 0;
  uint64_t sound_through_ = 0;  // the last batch that ended with no fault's handler running
};

}  // namespace abreast::replica
