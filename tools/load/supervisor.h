// The first process of a run. It starts the workers, leads them through the steps, and checks what
// they report, so that the checking costs the workers no time.
#pragma once

#include <fstream>

#include "load/report.h"
#include "load/shared.h"

namespace abreast::load {

// One to a process: it handles SIGINT and SIGTERM.
class Supervisor {
 public:
  explicit Supervisor(const Options& options);

  // Prints progress and the result, and returns whether every check held. Throws Error if a worker
  // could not carry on. Workers never outlive this process.
  bool run();

 private:
  void start_worker(uint32_t number);
  void lead(Step step);
  void gather();
  void show_progress(Time now);
  void reap_workers(int wait_options);
  Time measured_from() const { return shared_.orders.load_from.load() + options_.warm_up; }

  const Options& options_;
  Shared shared_;
  WallClock clock_ = WallClock::current();
  std::ofstream timeline_;
  Report report_;
  std::vector<RingReader<Channel::kRingBytes>> readers_;
  Time next_progress_ = Time::max();
  bool measuring_ = false;
};

}  // namespace abreast::load
