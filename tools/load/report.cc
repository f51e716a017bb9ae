#include "load/report.h"

#include "base/span.h"
#include <fmt/format.h>

#include <fstream>
#include <nlohmann/json.hpp>
#include <utility>

#include "base/error.h"

namespace abreast::load {
namespace {

double rounded_ms(Duration duration) { return std::round(to_milliseconds(duration) * 1000) / 1000; }

}  // namespace

Report::Percentiles::Percentiles(const FineHistogram& latencies)
    : p50(latencies.percentile(0.5)),
      p99(latencies.percentile(0.99)),
      p999(latencies.percentile(0.999)),
      max(latencies.max()) {}

nlohmann::ordered_json Report::Percentiles::json() const {
  return {{"p50_ms", rounded_ms(p50)},
          {"p99_ms", rounded_ms(p99)},
          {"p999_ms", rounded_ms(p999)},
          {"max_ms", rounded_ms(max)}};
}

Report::Report(const Options& options, WallClock clock, std::ostream& log, std::ostream& timeline)
    : options_(options),
      clock_(clock),
      log_(log),
      ledger_(options.first_card, options.cards, [this](const Problem& problem) { add(problem); }),
      timeline_(timeline, clock, options.histograms) {
  std::ifstream earlier(options.ledger_path);  // Without one, the cards are fresh.
  ledger_.restore(earlier);
}

void Report::add(const Exchange& exchange) {
  ledger_.add(exchange);
  timeline_.add(exchange);
  time(exchange);
  if (exchange.outcome == Outcome::kAnswered) count(exchange);
}

void Report::add(const Problem& problem) {
  if (++failures_[static_cast<size_t>(problem.failure)] > kMaxDescribedPerFailure) return;
  descriptions_.push_back(problem.description);
  log_ << "problem " + problem.description + "\n";
}

void Report::time(const Exchange& exchange) {
  Duration wait = exchange.answered - exchange.intended;
  longest_recent_wait_ = std::max(longest_recent_wait_, wait);
  if (exchange.phase < Phase::kMeasured) {
    longest_setup_stall_ = std::max(longest_setup_stall_, wait);
  } else if (wait > longest_stall_) {
    longest_stall_ = wait;
    longest_stall_began_ = exchange.intended;
  }
  if (!exchange.is_message() || exchange.phase == Phase::kOpening ||
      exchange.phase == Phase::kClosing)
    return;
  from_first_.add(wait);
  static std::map<int64_t, Duration> worst;
  const int64_t second = (exchange.intended - load_from_) / 1s;
  if (wait > worst[second]) {
    worst[second] = wait;
    trace::note("client", exchange.intended, exchange.answered, second, (exchange.sent - exchange.intended) / 1us);
  }
  if (options_.each_second) open_seconds_[(exchange.intended - load_from_) / 1s].add(wait);
  if (exchange.phase == Phase::kWarmUp) return;
  latencies_.add(wait);
  send_lags_.add(exchange.sent - exchange.intended);
}

void Report::count(const Exchange& exchange) {
  if (exchange.is_message()) ++answered_;
  if (exchange.hardware_code) ++hardware_answered_;
  if (exchange.kind == Kind::kConnect) ++connections_opened_;
  if (exchange.kind == Kind::kRedial || exchange.kind == Kind::kSamePortRedial) ++redials_;
  if (exchange.kind == Kind::kSamePortRedial) ++same_port_redials_;
  if (exchange.kind == Kind::kEcho && exchange.phase == Phase::kClosing) ++closing_echoes_;
}

void Report::settle(Time horizon) {
  ledger_.settle(horizon);
  timeline_.settle(horizon);
  while (!open_seconds_.empty() &&
         load_from_ + (open_seconds_.begin()->first + 1) * 1s <= horizon) {
    auto second = open_seconds_.extract(open_seconds_.begin());
    seconds_.emplace_back(second.key(), Percentiles(second.mapped()));
  }
}

std::string Report::take_progress() {
  return fmt::format(
      "answered={} connections={} wrong={} resets={} unanswered={} max_ms={:.3f} redials={}",
      answered_, connections_opened_, failures(Failure::kWrong), failures(Failure::kReset),
      failures(Failure::kUnanswered), to_milliseconds(std::exchange(longest_recent_wait_, 0s)),
      redials_);
}

nlohmann::ordered_json Report::finish(Time measured_from, Time measured_until) {
  settle(Time::max());
  ledger_.finish();
  if (!options_.ledger_path.empty()) {
    std::ofstream file(options_.ledger_path);
    ledger_.save(file);
    if (!file.flush()) or_throw(-1, "write " + options_.ledger_path);
  }
  if (closing_echoes_ != connections_opened_) {
    add({Failure::kUnanswered, fmt::format("only {} of {} connections answered the closing echo",
                                           closing_echoes_, connections_opened_)});
  }
  if (options_.max_stall_ms && to_milliseconds(longest_stall_) > *options_.max_stall_ms) {
    add({Failure::kStall, fmt::format("a stall of {} ms is over the limit of {} ms",
                                      rounded_ms(longest_stall_), *options_.max_stall_ms)});
  }

  double seconds = std::max(0.0, rounded_ms(measured_until - measured_from) / 1000);
  double rate = seconds > 0 ? static_cast<double>(latencies_.count()) / seconds : 0;
  nlohmann::ordered_json result{
      {"ok", descriptions_.empty()},
      {"seed", options_.seed},
      {"workers", options_.workers},
      {"wrong", failures(Failure::kWrong)},
      {"resets", failures(Failure::kReset)},
      {"unanswered", failures(Failure::kUnanswered)},
      {"connect_failures", failures(Failure::kConnect)},
      {"problems", descriptions_},
      {"answered", answered_},
      {"measured", latencies_.count()},
      {"hw_answered", hardware_answered_},
      {"rate", std::round(rate * 10) / 10},
      {"duration_s", seconds},
      {"measured_from_unix_ms", clock_.unix_ms(measured_from)},
      {"p50_ms", rounded_ms(latencies_.percentile(0.5))},
      {"p99_ms", rounded_ms(latencies_.percentile(0.99))},
      {"p999_ms", rounded_ms(latencies_.percentile(0.999))},
      {"max_ms", rounded_ms(latencies_.max())},
      {"from_first_request", Percentiles(from_first_).json()},
      {"longest_stall_ms", rounded_ms(longest_stall_)},
      {"longest_stall_unix_ms", clock_.unix_ms(longest_stall_began_)},
      {"longest_setup_stall_ms", rounded_ms(longest_setup_stall_)},
      {"send_lag_p99_ms", rounded_ms(send_lags_.percentile(0.99))},
      {"send_lag_max_ms", rounded_ms(send_lags_.max())},
      {"connections_opened", connections_opened_},
      {"redials", redials_},
      {"same_port_redials", same_port_redials_},
      {"closing_echoes", closing_echoes_},
      {"cards_touched", ledger_.cards_touched()},
      {"cards_verified", ledger_.cards_verified()},
  };
  if (options_.each_second) result["seconds"] = nlohmann::ordered_json::array();
  for (const auto& [number, percentiles] : seconds_) {
    result["seconds"].push_back({{"second", number}});
    result["seconds"].back().update(percentiles.json());
  }
  return result;
}

}  // namespace abreast::load
