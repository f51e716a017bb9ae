// One worker's connections. It matches each answer with its request, and hands every finished
// exchange and every problem to the outbox. A connection that fails stays closed.
#pragma once

#include "load/clock_check.h"
#include "load/dialer.h"
#include "load/outstanding.h"
#include "load/shared.h"

namespace abreast::load {

class Connections {
 public:
  Connections(const Options& options, uint32_t worker, Outbox& outbox);

  // Connections are numbered from 0 in the order of add().
  uint32_t count() const { return connections_.size(); }
  bool is_open(uint32_t index) const { return connections_[index].state == State::kOpen; }
  bool all_failed() const { return failed_ == count(); }
  size_t outstanding() const { return outstanding_.size(); }
  uint64_t timeouts() const { return timeouts_; }

  // The phase of the exchanges that start from now on.
  void set_phase(Phase phase) { phase_ = phase; }

  // Starts to open one more connection.
  void add();
  // The connection must be open or have just been added. Nothing leaves until flush().
  void queue(uint32_t index, Exchange request, Time intended);
  // With `cut_at`, that share of the bytes leaves in a segment of its own, and the rest at once.
  void flush(uint32_t index, std::optional<double> cut_at = {});
  // The connection must be open. Once its requests are answered it closes and is opened anew.
  void redial(uint32_t index, bool by_reset);
  // The connection must be open, with nothing outstanding.
  void hang_up(uint32_t index);

  // Handles what happens first, waiting no later than `deadline`. No request that is queued from
  // now on may have been due before `floor`, or before now if that is earlier.
  void poll(Time deadline, Time floor = Time::max());

 private:
  static constexpr int kEventsPerWait = 32;

  enum class State : uint8_t { kClosed, kConnecting, kOpen, kDraining, kHangingUp };

  struct Connection {
    uint32_t number = 0;
    State state = State::kClosed;
    bool redialing = false;
    bool close_by_reset = false;
    uint32_t next_trace = 0;
    Call call;
    Outstanding::Queue waiting;
    std::string input;  // Part of an answer.
    std::string output;
  };

  void dial(Connection& connection);
  void start(Connection& connection, Exchange exchange);
  void finish(Connection& connection, Outcome outcome, Time now);
  void handle(Connection& connection, uint32_t events);
  void transmit(Connection& connection, size_t most_bytes = SIZE_MAX);
  void receive(Connection& connection, bool stream_has_ended);
  void take_answers(Connection& connection, std::string_view stream);
  void handle_end_of_stream(Connection& connection);
  void close_if_drained(Connection& connection);
  void give_up_overdue(Time now);
  void fail(Connection& connection, Failure failure, const std::string& reason);
  void fail_with_error(Connection& connection, int error);
  uint32_t index_of(uint32_t number) const { return number / options_.workers; }

  const Options& options_;
  uint32_t worker_;
  Outbox& outbox_;
  ClockCheck clock_check_{options_.clock_tolerance};
  Dialer dialer_;
  Descriptor epoll_;
  std::deque<Connection> connections_;
  Outstanding outstanding_;
  Phase phase_ = Phase::kOpening;
  uint32_t failed_ = 0;
  uint64_t timeouts_ = 0;
  std::array<char, 64 << 10> received_{};
};

}  // namespace abreast::load
