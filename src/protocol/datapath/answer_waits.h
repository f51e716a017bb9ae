// Times what the primary's answers wait for, from their requests' arrival until they may leave.
// It only measures: nothing in the protocol depends on it. An answer costs it one addition, and
// the rest is done for each batch.
//
// The stages overlap, so each is charged only with the time by which it outlasts those before it.
// An answer's stages therefore add up to its total. See journal/timing-what-answers-wait-for.md.
#pragma once

#include <deque>
#include <vector>

#include "base/fine_histogram.h"
#include "protocol/link/waits.h"

namespace abreast::replica {

class AnswerWaits {
 public:
  // "Lately" is the last one to two of these in which answers left.
  static constexpr Duration kPeriod = 2s;
  // With more batches than this waiting, only some further ones are timed, and stand for the rest.
  static constexpr size_t kMostTimedExactly = 4096;

  // `arrived_at` is when the oldest of the batch's packets reached this machine.
  void on_input(uint64_t batch, Time arrived_at) { arrivals_.push_back({batch, arrived_at}); }
  void on_answer(Time now) {
    if (answers_++ == 0) answered_at_ = now;
  }
  void on_consumed(uint64_t batch, Time now);

  // The backup's report. So many of the answers through that batch differ, and need a checkpoint.
  void on_compared(uint64_t batch, uint32_t miscompares, Time now);
  // The backup holds a checkpoint of that batch, or a lone primary has captured one.
  void on_checkpoint(uint64_t batch, Time now);

  struct Gate {
    uint64_t open_through = 0;      // a batch, as far as the disks go
    bool needs_checkpoint = false;  // or else the input log will do
    bool needs_twin = false;        // or else the primary releases by itself
  };
  // For each turn of the loop.
  void on_gate(const Gate& gate, Time now);

  // Once an answer has waited for a whole period, `lately` tells of those that still wait.
  Waits waits(Time now) const;
  size_t batches_waiting() const;

 private:
  using Stage = Waits::Stage;
  using Latencies = std::vector<FineHistogram>;  // by stage

  struct Arrival {
    uint64_t batch;
    Time at;
  };
  // The answers of one batch.
  struct Sample {
    void charge(Stage stage, Time until);

    uint64_t batch;
    uint32_t answers;
    Time charged_until;
    std::array<Duration, Waits::kStages> waited{};
  };
  using Queue = std::deque<Sample>;

  static Latencies no_latencies();
  static void add(const Sample& sample, Latencies& latencies);
  template <typename Visit>
  void for_each_queue(Visit visit) const;
  Duration longest_wait(Time now) const;
  void pass_on(const Sample& sample, bool has_checkpoint, Time now);
  void finish(const Sample& sample, Time now);

  std::deque<Arrival> arrivals_;  // of the batches that the guest has yet to finish
  uint32_t answers_ = 0;          // that are in no sample yet
  Time answered_at_;              // the first of the present batch's
  Time sampled_at_;
  Gate gate_;
  Queue for_twin_;
  Queue miscompared_;
  Queue for_checkpoint_;
  Queue for_disks_;

  Waits waits_;
  Time period_ends_at_;
  Latencies this_period_ = no_latencies();
  Latencies last_two_periods_ = no_latencies();
};

}  // namespace abreast::replica
