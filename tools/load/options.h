// The command line, which docs/testing/load.md describes.
#pragma once

#include <netinet/in.h>

#include <optional>
#include <string>
#include <vector>

#include "base/time.h"

namespace abreast::load {

// Which requests are purchases with 48=HW. Times count from the start of the measured part.
struct HardwareMix {
  double share = 0;
  std::optional<Duration> from;
  std::optional<Duration> until;
  Duration on{};
  Duration off{};
  uint64_t busiest_cards = 0;  // 0: any card.
  double calm_share = 0;       // On any card, whenever the times above switch `share` off.
};

struct Options {
  sockaddr_in server{};
  std::vector<in_addr> sources;  // Never empty.
  uint64_t first_card = 0;
  uint32_t cards = 0;
  bool opening_inquiries = false;
  std::string ledger_path;
  uint32_t connections = 100;
  double connects_per_second = 10'000;
  double requests_per_second = 1000;
  double rate_step = 0;  // Added to the rate after each `step_period` of the measured part.
  Duration step_period = 3s;
  Duration warm_up = 1s;
  Duration duration = 10s;  // 0: until a signal.
  double card_skew = 0.99;
  double connection_skew = 0.8;
  uint64_t seed = 0;
  HardwareMix hardware;
  double pipelined_share = 0;
  double split_share = 0;
  double large_share = 0;
  double trickle_per_second = 0;
  double redial_share = 0;
  Duration redial_period = 2s;
  double redial_reset_share = 0.5;
  uint32_t workers = 0;
  uint32_t max_connections_per_worker = 0;
  Duration spin{};
  Duration patience = 30s;
  std::optional<double> max_stall_ms;
  Duration clock_tolerance = 2s;
  std::string timeline_path;
  bool histograms = false;
  bool each_second = false;
};

// Gives nothing if only help was asked for. Throws Error on bad usage. `descriptor_limit` is how
// many files a process may open.
std::optional<Options> parse_options(int argc, const char* const* argv, uint64_t descriptor_limit);

// ADDRESS[:PORT]. Throws Error if it is not that.
sockaddr_in parse_server(const std::string& text);

inline Duration from_seconds(double seconds) {
  return std::chrono::duration_cast<Duration>(std::chrono::duration<double>(seconds));
}

inline double to_seconds(Duration duration) { return to_milliseconds(duration) / 1000; }

}  // namespace abreast::load
