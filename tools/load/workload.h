// One worker's share of the traffic: when a request is due, on which connection, and what it asks.
// The same seed gives the same choices. No I/O.
#pragma once

#include "load/exchange.h"
#include "load/options.h"
#include "load/zipf.h"

namespace abreast::load {

class Workload {
 public:
  // Connections are dealt out to the workers in turn, the busiest first.
  Workload(const Options& options, uint32_t worker);

  uint32_t connections() const { return connections_; }

  // Requests that are due together, and share a write.
  struct Write {
    int requests = 1;
    std::optional<double> cut_at;  // This share of its bytes leaves by itself, before the rest.
  };
  static constexpr int kPipelined = 4;

  Write draw_write();
  Duration draw_gap(Duration elapsed = {});
  // `elapsed` counts from the start of the measured part, so it is negative in the warm-up.
  Exchange draw_request(Duration elapsed);

  // How often these are called depends on timing, so they don't disturb the choices above.
  uint32_t draw_connection() { return connection_picker_(side_random_); }
  bool draw_chance(double share) { return draw_fraction(side_random_) < share; }
  Exchange draw_extra_purchase() { return draw_purchase(side_random_); }

 private:
  bool hardware_is_on(Duration elapsed) const;
  Exchange draw_purchase(Random& random) const;
  uint64_t card_of_rank(uint64_t rank) const;

  const Options& options_;
  Random random_;
  Random side_random_;
  Random shape_random_;  // so that a seed gives the same requests, whatever their shapes
  Zipf card_ranks_;
  uint64_t card_stride_;
  uint32_t connections_;
  double requests_per_second_;
  std::discrete_distribution<uint32_t> connection_picker_;
};

}  // namespace abreast::load
