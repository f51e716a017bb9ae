// The image's link for real: the bulk connection, and the parallel streams beside it.
#pragma once

#include "io/dirty/parallel_streams.h"
#include "io/link/idle_watch.h"

namespace abreast::dirty {

class TlsImageLink final : public checkpoint::ImageLink {
 public:
  // The pool must outlive it.
  TlsImageLink(io::TlsStream main, std::vector<io::TlsStream> parallel,
               checkpoint::WorkerPool& pool)
      : main_(std::move(main)), parallel_(std::move(parallel), pool) {}

  void send(std::initializer_list<Bytes> message) override { main_.send(message); }
  void send_in_parallel(size_t stream, Bytes part) override { parallel_.queue(stream, part); }
  void flush(std::optional<size_t> window_bytes) override;

  uint64_t sent_bytes() const override { return main_.sent_bytes() + parallel_.sent_bytes(); }
  size_t unsent_bytes() const override { return main_.unsent_bytes() + parallel_.unsent_bytes(); }
  size_t undelivered_bytes() override {
    return main_.undelivered_bytes() + parallel_.undelivered_bytes();
  }
  size_t bytes_in_flight() override;
  bool would_await_window(size_t bytes) override;
  Duration least_round_trip() const override;

  std::optional<Bytes> receive() override;
  void await_parts(StreamSet streams) override { parallel_.await(streams); }
  std::optional<std::vector<Bytes>> receive_parts() override { return parallel_.receive(); }

  // Throws Error if a connection has been reset or cut, which an idle one would not show.
  void check_connections(Time now);
  // What to poll for the awaited parts, and for these two.
  void add_waits(std::vector<pollfd>& waits, bool for_message, bool for_room) const;

 private:
  io::TlsStream main_;
  ParallelStreams parallel_;
  io::IdleWatch idle_watch_;
};

}  // namespace abreast::dirty
