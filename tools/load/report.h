// Gathers what all workers saw into a verdict and its figures.
#pragma once

#include <nlohmann/json_fwd.hpp>

#include "load/ledger.h"
#include "load/options.h"
#include "load/timeline.h"

namespace abreast::load {

class Report {
 public:
  // The first few problems are written to `log` as they are found. All three must outlive it.
  Report(const Options& options, WallClock clock, std::ostream& log, std::ostream& timeline);
  Report(const Report&) = delete;

  // When the first request may be due. Call it before any of the load's is added.
  void begin_load(Time from) { load_from_ = from; }
  void add(const Exchange& exchange);
  void add(const Problem& problem);

  // Every exchange that was due before `horizon` has been added.
  void settle(Time horizon);

  uint64_t connections_opened() const { return connections_opened_; }

  // One line on the run so far, with the longest wait since the last such line.
  std::string take_progress();

  // Makes the last checks, and gives the result that docs/testing/load.md describes.
  nlohmann::ordered_json finish(Time measured_from, Time measured_until);

 private:
  static constexpr uint64_t kMaxDescribedPerFailure = 5;

  struct Percentiles {
    explicit Percentiles(const FineHistogram& latencies);
    nlohmann::ordered_json json() const;

    Duration p50, p99, p999, max;
  };

  void time(const Exchange& exchange);
  void count(const Exchange& exchange);
  uint64_t failures(Failure failure) const { return failures_[static_cast<size_t>(failure)]; }

  const Options& options_;
  WallClock clock_;
  std::ostream& log_;
  Ledger ledger_;
  Timeline timeline_;

  std::array<uint64_t, kFailureKinds> failures_{};
  std::vector<std::string> descriptions_;

  FineHistogram latencies_;
  FineHistogram send_lags_;
  Time load_from_;
  FineHistogram from_first_;                       // with the warm-up's
  std::map<int64_t, FineHistogram> open_seconds_;  // by number. At most those of one `patience`
  std::vector<std::pair<int64_t, Percentiles>> seconds_;
  Duration longest_stall_{};
  Time longest_stall_began_;
  Duration longest_setup_stall_{};
  Duration longest_recent_wait_{};

  uint64_t answered_ = 0;
  uint64_t hardware_answered_ = 0;
  uint64_t connections_opened_ = 0;
  uint64_t redials_ = 0;
  uint64_t same_port_redials_ = 0;
  uint64_t closing_echoes_ = 0;
};

}  // namespace abreast::load
