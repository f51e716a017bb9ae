// One run of the server that will be rolled back, to see what becomes of it: with a signal, or as a
// control without. BuildTrial gives the guest the batches that this asks for.
//
// The server's clock is hurried. Each timer gets its turn for a second. Then a made-up client
// connects and hangs up, and copies come of requests that are waiting, since a server may heed a
// signal only when it next has work. Then the steps grow, until a server that drains its clients
// before it ends would have given up on them.
#pragma once

#include <optional>
#include <string>

#include "base/time.h"
#include "protocol/wire/guest_records.h"
#include "protocol/wire/tcp.h"

namespace abreast::replica {

class Rehearsal {
 public:
  struct Input {
    int64_t stamp_ns = 0;  // at least
    std::optional<wire::Order> order;
    std::vector<Buffer> packets;   // as records
    bool brings_requests = false;  // in their place
  };

  // `signal` is 0 for the control. No signal has had `id`.
  Rehearsal(uint8_t signal, uint64_t id, wire::Ipv4Address service)
      : signal_(signal), id_(id), service_(service) {}

  wire::Order first_order() const { return {.kind = wire::Order::kSignal, .signal = signal_}; }
  void on_output(const wire::Segment& segment);
  // Takes the end of the batch with that stamp, and gives the next, or nothing if the run is over.
  // `port` is one on which the server listens, or 0.
  std::optional<Input> next(const wire::Consumed& consumed, int64_t stamp_ns, uint16_t port,
                            bool must_end);
  void on_parked(int32_t exit_status) { exit_status_ = exit_status; }

  // The server has come to some harm, which it may have come to without the signal too.
  bool needs_control() const { return ended_after_ || is_deaf_ || has_dropped_client_; }
  // Of a control, which then need go no further.
  bool has_outlived(const Rehearsal& signalled) const {
    return signalled.ended_after_ && alive_after_ > *signalled.ended_after_;
  }
  // A sentence, or nothing if the signal has done no harm. `control` may be null.
  std::string harm_beyond(const Rehearsal* control) const;

 private:
  enum class Visit { kDue, kDialled, kAnswered, kConnected, kOver };

  std::vector<Buffer> visit(Duration lasted, uint16_t port);
  Buffer clients_record(uint8_t flags) const;

  const uint8_t signal_;
  const uint64_t id_;
  const wire::Ipv4Address service_;
  std::optional<int64_t> first_stamp_ns_;
  bool has_outlived_signal_ = false;  // for the first second, and has been idle since

  bool has_had_requests_ = false;
  Visit visit_ = Visit::kDue;
  Duration dialled_after_{};
  uint16_t port_ = 0;
  wire::Sequence servers_next_;

  // By the server's clock.
  Duration alive_after_{};
  std::optional<Duration> ended_after_;
  int32_t exit_status_ = 0;
  bool has_crashed_ = false;
  bool still_computes_ = false;
  bool is_deaf_ = false;
  bool has_greeted_client_ = false;
  bool has_dropped_client_ = false;
};

}  // namespace abreast::replica
