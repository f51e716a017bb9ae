// How much all downloads together may have in flight, beyond what any connection may.
//
// What is in flight is written to the image anew in each round trip, passes through the pair's
// queues, and leaves again all at once after a failure. So the budget is gone whenever the pair has
// a backlog, and comes back slowly. See journal/bugs/760-downloads-kept-every-joiner-out.md.
#pragma once

#include <algorithm>

#include "guest/core/clock.h"
#include "guest/tcp/connection.h"

namespace abreast::guest::tcp {

class FlightBudget {
 public:
  // See wire::Batch::kBacklog.
  void note_backlog() { backlog_ns_ = now_ns(); }

  // Shares go by what the server has written, so that twins favour the same connections.
  size_t allowance(const Connection& connection) const {
    if (!connection.has_download) return kSendBufferBytes;
    const size_t share =
        connection.outstanding() * bytes() / std::max<size_t>(SendPool::lent_bytes(), 1);
    return std::clamp(share, kSendBufferBytes, connection.most_bytes_in_flight());
  }

 private:
  static constexpr int64_t kNsPerRegainedByte = 500;

  size_t bytes() const {
    if (backlog_ns_ == kNever) return SendPool::part_for_long_paths();
    return std::min<size_t>(SendPool::part_for_long_paths(),
                            (now_ns() - backlog_ns_) / kNsPerRegainedByte);
  }

  int64_t backlog_ns_ = kNever;
};

}  // namespace abreast::guest::tcp
