// A guest that keeps to protocol/wire/guest_records.h, with just enough TCP to notice a wrong
// offset.
//
// It echoes what it is sent, with two exceptions that make twins differ: a '?' comes back as the
// guest's own name, and a guest's own name doesn't come back at all.
#pragma once

#include <deque>
#include <map>

#include "protocol/wire/guest_records.h"
#include "support/packets.h"

namespace abreast::support {

class EchoGuest {
 public:
  struct Connection {
    wire::Incarnation incarnation = 0;
    wire::Sequence first;
    wire::Sequence expected;
    std::string sent;
    uint32_t acked = 0;
  };
  // All that a checkpoint copies.
  using Image = std::map<wire::Tuple, Connection>;

  // `seed` chooses its initial sequence numbers.
  EchoGuest(char name, uint32_t seed);

  // Takes batches until there are none, or it has parked.
  void run();

  Image image;
  std::deque<Buffer> inbox;
  std::deque<Buffer> outbox;
  size_t max_connections = 16;
  bool parked = true;
  bool aborts = true;           // a connection that sends "!"
  bool has_timestamps = false;  // on every connection
  bool timers_are_due = false;  // so the next batch repeats all that is unacknowledged
  uint8_t runaway_threads = 0;  // no checkpoint copies them
  uint8_t deadlocks = 0;        // nor these
  bool has_inner_waits = false;
  uint8_t may_hang_unseen = 0;  // with the next two, also its wire::Digests
  uint64_t paths = 0;
  uint64_t files = 0;
  bool has_paused_call = false;
  uint8_t setbacks = 0;  // until the next cut
  bool lacks_file = false;
  bool has_sole_file = false;
  int64_t next_timer_ns = INT64_MAX;
  std::vector<int> questions;    // the numbers of those that it was asked
  wire::FileAnswer file_answer;  // the latest batch's
  wire::Consumed cut_guard;      // the most that it may report

 private:
  Buffer take_record();
  void take_packet(const wire::InPacket& header, const wire::Segment& segment);
  void send(const wire::Tuple& tuple, uint8_t flags, size_t from, uint8_t record_flags = 0);

  char name_;
  uint32_t seed_;
};

}  // namespace abreast::support
