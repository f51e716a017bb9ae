#include "load/timeline.h"

#include <fmt/format.h>

namespace abreast::load {

Timeline::Timeline(std::ostream& output, WallClock clock, bool with_histograms)
    : output_(output), clock_(clock), with_histograms_(with_histograms) {
  output_ << "unix_ms,count,p50_ms,p99_ms,max_ms,connect_max_ms,answers,histogram\n";
}

void Timeline::add(const Exchange& exchange) {
  if (exchange.phase != Phase::kMeasured) return;
  Row& row = open_rows_[clock_.unix_ms(exchange.intended) / kRowMs];
  Duration wait = exchange.answered - exchange.intended;
  if (exchange.is_message()) {
    row.latencies.add(wait);
    if (exchange.outcome == Outcome::kAnswered) {
      ++open_rows_[clock_.unix_ms(exchange.answered) / kRowMs].answers;
    }
  } else {
    row.longest_connect = std::max(row.longest_connect, wait);
  }
}

void Timeline::settle(Time horizon) {
  int64_t first_open = horizon == Time::max() ? INT64_MAX : clock_.unix_ms(horizon) / kRowMs;
  while (!open_rows_.empty() && open_rows_.begin()->first < first_open) {
    auto row = open_rows_.extract(open_rows_.begin());
    while (last_written_row_ >= 0 && last_written_row_ + 1 < row.key()) {
      write_row(last_written_row_ + 1, {});
    }
    write_row(row.key(), row.mapped());
  }
  output_.flush();
}

void Timeline::write_row(int64_t number, const Row& row) {
  output_ << fmt::format("{},{},{:.3f},{:.3f},{:.3f},{:.3f},{},", number * kRowMs,
                         row.latencies.count(), to_milliseconds(row.latencies.percentile(0.5)),
                         to_milliseconds(row.latencies.percentile(0.99)),
                         to_milliseconds(row.latencies.max()), to_milliseconds(row.longest_connect),
                         row.answers);
  if (with_histograms_) {
    row.latencies.for_each_bucket([&](Duration top, uint64_t count) {
      output_ << fmt::format("{:.3f}:{} ", to_milliseconds(top), count);
    });
  }
  output_ << '\n';
  last_written_row_ = number;
}

}  // namespace abreast::load
