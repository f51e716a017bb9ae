#include "load/options.h"

#include <arpa/inet.h>
#include <fmt/format.h>

#include <CLI/CLI.hpp>
#include <random>

#include "base/cores.h"
#include "base/error.h"

namespace abreast::load {
namespace {

constexpr uint16_t kDefaultPort = 8583;
constexpr uint32_t kConnectionsPerWorker = 15'000;
constexpr double kRequestsPerSecondPerWorker = 25'000;
constexpr uint64_t kSpareDescriptors = 32;
constexpr double kMaxSeconds = 1e8;

in_addr parse_address(const std::string& text) {
  in_addr address{};
  if (inet_pton(AF_INET, text.c_str(), &address) != 1) {
    throw Error("'" + text + "' is not an IPv4 address.");
  }
  return address;
}

template <typename Target>
CLI::Option* add_seconds(CLI::App& app, const char* name, Target& target, const char* help) {
  auto store = [&target](double seconds) { target = from_seconds(seconds); };
  return app.add_option_function<double>(name, store, help)->check(CLI::Range(0.0, kMaxSeconds));
}

void add_share(CLI::App& app, const char* name, double& share, const char* help) {
  app.add_option(name, share, help)->check(CLI::Range(0.0, 1.0));
}

void add_traffic_options(CLI::App& app, Options& options) {
  const CLI::Range rate(0.01, 1e8);
  const CLI::Range skew(0.0, 10.0);
  app.add_option("--cards", options.cards, "How many cards to use")
      ->required()
      ->check(CLI::Range(1U, UINT32_MAX - 1));
  app.add_option("--first-card", options.first_card, "The first of them");
  app.add_flag("--opening-inquiries", options.opening_inquiries, "The cards may have been used");
  app.add_option("--ledger", options.ledger_path,
                 "File that hands the cards' state from run to run");
  app.add_option("--connections", options.connections, "Connections opened before the load")
      ->check(CLI::Range(1, 10'000'000));
  app.add_option("--connect-rate", options.connects_per_second, "Connects a second")->check(rate);
  app.add_option("--rate", options.requests_per_second, "Requests a second")->check(rate);
  app.add_option("--rate-step", options.rate_step, "Raise the rate by this much, again and again")
      ->check(CLI::NonNegativeNumber);
  add_seconds(app, "--step-every", options.step_period, "Seconds between those steps")
      ->check(CLI::Range(0.001, kMaxSeconds));
  add_seconds(app, "--warm-up", options.warm_up, "Seconds of load that are not timed");
  add_seconds(app, "--duration", options.duration, "Seconds measured; 0: until a signal");
  app.add_option("--card-skew", options.card_skew, "Zipf exponent")->check(skew);
  app.add_option("--connection-skew", options.connection_skew, "Zipf exponent")->check(skew);
  app.add_option("--seed", options.seed, "Repeats an earlier run's choices");
  add_share(app, "--pipelined-share", options.pipelined_share, "Share sent four to a write");
  add_share(app, "--split-share", options.split_share, "Share of writes that are cut in two");
  add_share(app, "--large-share", options.large_share, "Share of requests of about 3 KB");
  app.add_option("--trickle", options.trickle_per_second, "Further connections a second")
      ->check(CLI::NonNegativeNumber);
  add_share(app, "--redial-share", options.redial_share, "Share of connections that redial");
  add_seconds(app, "--redial-every", options.redial_period, "Seconds between their redials")
      ->check(CLI::Range(0.001, kMaxSeconds));
  add_share(app, "--redial-rst-share", options.redial_reset_share, "Share of redials by RST");
}

void add_hardware_options(CLI::App& app, HardwareMix& mix) {
  add_share(app, "--hw-share", mix.share, "Share of requests with 48=HW");
  add_share(app, "--hw-calm-share", mix.calm_share, "Their share outside the span and bursts");
  add_seconds(app, "--hw-from", mix.from, "Second at which they start");
  add_seconds(app, "--hw-until", mix.until, "Second at which they stop");
  auto* on = add_seconds(app, "--hw-on", mix.on, "Seconds that a burst lasts");
  add_seconds(app, "--hw-off", mix.off, "Seconds between bursts")->needs(on);
  app.add_option("--hw-cards", mix.busiest_cards, "Put them on this many of the busiest cards");
}

void choose_workers(Options& options, uint64_t descriptor_limit) {
  uint32_t room =
      std::clamp<uint64_t>(descriptor_limit, 2 * kSpareDescriptors, UINT32_MAX) - kSpareDescriptors;
  options.max_connections_per_worker = room;
  if (options.workers == 0) {
    double for_connections = 1.0 * options.connections / std::min(kConnectionsPerWorker, room);
    double for_rate = options.requests_per_second / kRequestsPerSecondPerWorker;
    options.workers = std::ceil(std::max(for_connections, for_rate));
  }
  options.workers = std::min(options.workers, options.connections);
  if (uint64_t{options.workers} * room < options.connections) {
    throw Error(fmt::format("A worker can hold only {} connections: use more --workers.", room));
  }
}

}  // namespace

sockaddr_in parse_server(const std::string& text) {
  size_t colon = text.find(':');
  uint16_t port = kDefaultPort;
  if (colon != std::string::npos && !CLI::detail::lexical_cast(text.substr(colon + 1), port)) {
    throw Error("'" + text + "' does not end in a port.");
  }
  return {AF_INET, htons(port), parse_address(text.substr(0, colon))};
}

std::optional<Options> parse_options(int argc, const char* const* argv, uint64_t descriptor_limit) {
  Options options;
  options.seed = std::random_device()();
  std::string server = "127.0.0.1";
  std::vector<std::string> sources{"0.0.0.0"};
  std::optional<uint32_t> spin_us;

  CLI::App app(
      "Puts open-loop load on an authorizer and checks every answer. See docs/testing/load.md.");
  app.add_option("--server", server, "ADDRESS[:PORT]");
  app.add_option("--source", sources, "Source addresses, with commas between")->delimiter(',');
  add_traffic_options(app, options);
  add_hardware_options(app, options.hardware);
  app.add_option("--workers", options.workers, "Processes")->check(CLI::Range(1, 1000));
  app.add_option("--spin-us", spin_us, "Stop sleeping this long before a send");
  add_seconds(app, "--patience", options.patience, "Seconds until a request is given up");
  app.add_option("--max-stall-ms", options.max_stall_ms, "Fail if anything waits longer");
  add_seconds(app, "--clock-tolerance", options.clock_tolerance, "Seconds that field 7 may be off");
  app.add_option("--timeline", options.timeline_path, "CSV file of latency over time");
  app.add_flag("--histograms", options.histograms, "Give each of its rows a histogram");
  app.add_flag("--each-second", options.each_second, "Give each second's figures in the result");
  try {
    app.parse(argc, argv);
  } catch (const CLI::Success& help) {
    app.exit(help);
    return std::nullopt;
  } catch (const CLI::ParseError& error) {
    throw Error(std::string(error.what()) + ".");
  }

  options.server = parse_server(server);
  for (const std::string& source : sources) options.sources.push_back(parse_address(source));
  choose_workers(options, descriptor_limit);
  // Spinning is only worth it where it takes no core from the system under test.
  bool has_spare_cores = usable_cores() >= 2 * options.workers + 8;
  options.spin = std::chrono::microseconds(spin_us.value_or(has_spare_cores ? 100 : 0));
  return options;
}

}  // namespace abreast::load
