// Connections beside the bulk one, so that each hand of a crew can encrypt and send a part of a
// large delta, or receive and decrypt it. One thread can't do that for much over 500 MB/s.
//
// A lane has no meaning of its own. A message on the bulk connection says which lanes hold its
// parts.
#pragma once

#include <poll.h>

#include <bitset>

#include "memory/crew.h"
#include "net/peer_link.h"

namespace abreast::mirror {

using LaneSet = std::bitset<net::kLanes>;

class Lanes {
 public:
  // The crew must outlive it.
  Lanes(std::vector<net::TlsStream> streams, memory::Crew& crew)
      : streams_(std::move(streams)), crew_(crew) {}

  // Different threads may do this at once, each for its own lane.
  void queue(size_t lane, Bytes part);
  // As TlsStream's, for all the lanes. Throws Error if one is broken, as does receive().
  void flush();
  void flush_each_within(size_t window_bytes);
  size_t count_wanting_write() const;
  uint64_t sent_bytes() const;
  size_t unsent_bytes() const;
  size_t undelivered_bytes();

  // The next part is on its way in each of these.
  void await(LaneSet lanes);
  // Gives those parts, once they have all come. They are valid until the next await().
  std::optional<std::vector<Bytes>> receive();

  std::vector<net::TlsStream> release() { return std::move(streams_); }

  // What flush() or receive() is waiting for.
  void add_waits(std::vector<pollfd>& waits) const;

 private:
  template <typename Job>
  void on_each_lane(size_t bytes, Job job);
  bool lacks(size_t lane) const { return awaited_[lane] && !parts_[lane]; }

  std::vector<net::TlsStream> streams_;
  memory::Crew& crew_;
  std::array<bool, net::kLanes> in_use_{};  // saves asking the kernel about idle ones
  LaneSet awaited_;
  std::array<std::optional<Bytes>, net::kLanes> parts_;
};

}  // namespace abreast::mirror
