// After a failure, one keepalive for each peer that the server has dialled and that has been silent
// since before it.
//
// A RST on its way in may have died with the primary. Nobody repeats one unasked, so the server
// would keep that link, and whatever waits on it, until its own keepalive.
//
// Clients are never called: only the side that opened a connection can break a silence safely. A
// NAT that has forgotten the connection learns it again from that side, and resets it for the
// other.
#pragma once

#include <cstdint>

#include "guest/core/clock.h"

namespace abreast::guest::tcp {

class Stack;

class RollCall {
 public:
  // One that is under way goes on from where it is, for a whole round.
  void begin(const Stack& stack);
  // No connection may be in focus. See wire::Batch::kBacklog.
  void advance(Stack& stack, bool backlog);
  int64_t next_ns() const { return buckets_left_ == 0 ? kNever : next_ns_; }

 private:
  int64_t began_ns_ = 0;
  int64_t next_ns_ = 0;
  size_t next_bucket_ = 0;
  size_t buckets_left_ = 0;
};

}  // namespace abreast::guest::tcp
