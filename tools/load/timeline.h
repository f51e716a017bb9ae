// Latency over time, as CSV with a row for each 100 ms of the wall clock.
#pragma once

#include <map>
#include <ostream>

#include "base/fine_histogram.h"
#include "load/exchange.h"

namespace abreast::load {

// Turns the monotonic clock's times into the wall clock's.
struct WallClock {
  Duration offset{};

  static WallClock current() {
    return {std::chrono::system_clock::now().time_since_epoch() - Clock::now().time_since_epoch()};
  }
  int64_t unix_ms(Time time) const { return (time.time_since_epoch() + offset) / 1ms; }
};

class Timeline {
 public:
  // `output` must outlive it.
  Timeline(std::ostream& output, WallClock clock, bool with_histograms);

  // Takes any finished exchange. One that was lost counts with the time that it had waited.
  void add(const Exchange& exchange);

  // Writes the rows that are complete, given that all that was due before `horizon` was added.
  void settle(Time horizon);

 private:
  static constexpr int64_t kRowMs = 100;

  struct Row {
    FineHistogram latencies;
    Duration longest_connect{};
    uint64_t answers = 0;  // Those that came in this row, whenever they were due.
  };

  void write_row(int64_t number, const Row& row);

  std::ostream& output_;
  WallClock clock_;
  bool with_histograms_;
  std::map<int64_t, Row> open_rows_;  // At most those of one `patience`.
  int64_t last_written_row_ = -1;
};

}  // namespace abreast::load
