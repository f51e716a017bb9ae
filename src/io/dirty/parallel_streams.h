// Connections beside the bulk one, so that each worker of a pool can encrypt and send a part of a
// large delta, or receive and decrypt it. One thread can't do that for much over 500 MB/s.
//
// A stream has no meaning of its own. A message on the bulk connection says which streams hold its
// parts.
#pragma once

#include <poll.h>

#include "io/link/peer_link.h"
#include "protocol/checkpoint/image_link.h"

namespace abreast::dirty {

using checkpoint::StreamSet;

class ParallelStreams {
 public:
  // The pool must outlive it.
  ParallelStreams(std::vector<io::TlsStream> streams, checkpoint::WorkerPool& pool)
      : streams_(std::move(streams)), pool_(pool) {}

  // Different threads may do this at once, each for its own stream.
  void queue(size_t index, Bytes part);
  // As TlsStream's, for all the streams. Throws Error if one is broken, as does receive().
  void flush();
  void flush_each_within(size_t window_bytes);
  size_t count_wanting_write() const;
  uint64_t sent_bytes() const;
  size_t unsent_bytes() const;
  size_t undelivered_bytes();

  // The next part is on its way in each of these.
  void await(StreamSet streams);
  // Gives those parts, once they have all come. They are valid until the next await().
  std::optional<std::vector<Bytes>> receive();

  const std::vector<io::TlsStream>& streams() const { return streams_; }
  std::vector<io::TlsStream> release() { return std::move(streams_); }

  // What receive() is waiting for, and flush() too if `for_room`.
  void add_waits(std::vector<pollfd>& waits, bool for_room) const;

 private:
  template <typename Job>
  void on_each_stream(size_t bytes, Job job);
  bool lacks(size_t index) const { return awaited_[index] && !parts_[index]; }

  std::vector<io::TlsStream> streams_;
  checkpoint::WorkerPool& pool_;
  std::array<bool, io::kParallelStreams> in_use_{};  // saves asking the kernel about idle ones
  StreamSet awaited_;
  std::array<std::optional<Bytes>, io::kParallelStreams> parts_;
};

}  // namespace abreast::dirty
