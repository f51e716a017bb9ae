// One process's part in a run: connect, ask for the cards' state, put on load, and close.
#pragma once

#include <functional>

#include "load/connections.h"
#include "load/workload.h"

namespace abreast::load {

class Worker {
 public:
  Worker(const Options& options, uint32_t number, const Shared& shared);

  // Takes each step when the supervisor orders it. Throws Error if it can't carry on.
  void run();

 private:
  // Something that is due at even intervals.
  struct Metronome {
    Metronome(Time start, double per_second);
    bool take_beat(Time now);

    Duration interval{};
    Time next = Time::max();
  };

  void take_step(Step step, void (Worker::*work)());
  void connect();
  void open();
  void put_on_load();
  void close();

  // Returns false if it found no open connection.
  bool send(const Workload::Write& write, Time intended, Time measured_from);
  void trickle();
  void mark_touched(const Exchange& request);
  void inquire_of_cards(bool only_touched);
  void for_each_open_connection(const std::function<void(uint32_t)>& action);
  void at_pace(double total_per_second, const std::function<bool()>& start_one,
               const std::function<void()>& flush = {});
  void await_answers();
  bool told_to_stop() const { return Clock::now() >= shared_.orders.load_until.load(); }

  const Options& options_;
  uint32_t number_;
  const Shared& shared_;
  Outbox outbox_;
  Workload workload_;
  Connections connections_;
  uint64_t timeouts_before_step_ = 0;
};

}  // namespace abreast::load
