#include "daemon/admin/trend.h"

#include <fmt/format.h>

#include <cmath>
#include <numeric>

#include "protocol/link/waits.h"

namespace abreast::admin {
namespace {

using Json = nlohmann::json;

// Four samples apart, whatever their jitter.
constexpr Duration kLeastBetweenPoints = 900ms;

uint64_t total(const Histogram::Counts& counts) {
  return std::accumulate(counts.begin(), counts.end(), uint64_t{0});
}

// Counts start again from 0 when a machine becomes the primary.
uint64_t growth(uint64_t before, uint64_t now) { return now >= before ? now - before : now; }

Histogram::Counts growth(const Json& before, const Json& now, const std::string& path) {
  const Json::json_pointer pointer("/histograms/" + path + "/counts");
  const Histogram::Counts old = before.value(pointer, Histogram::Counts{});
  Histogram::Counts counts = now.value(pointer, Histogram::Counts{});
  if (!std::ranges::equal(counts, old, std::greater_equal())) return counts;
  for (size_t bucket = 0; bucket < counts.size(); ++bucket) counts[bucket] -= old[bucket];
  return counts;
}

Json rounded(std::optional<double> value) {
  return value ? Json(std::round(*value * 1000) / 1000) : Json();
}

}  // namespace

std::optional<double> quantile_ms(const Histogram::Counts& counts, double share) {
  if (total(counts) == 0) return std::nullopt;
  double rank = share * total(counts);
  double lower_ms = 0;
  for (size_t bucket = 0; bucket < Histogram::kBounds; ++bucket) {
    double upper_ms = to_milliseconds(Histogram::bound(bucket));
    if (rank <= counts[bucket]) return lower_ms + (upper_ms - lower_ms) * rank / counts[bucket];
    rank -= counts[bucket];
    lower_ms = upper_ms;
  }
  return lower_ms;
}

bool Trend::add(const Json& measures, Time now, Duration wall) {
  if (!measures.contains("histograms")) return false;
  bool is_primary = measures.at("role") == "primary";
  most_held_bytes_ = std::max<uint64_t>(most_held_bytes_, measures.at("held_bytes"));
  if (is_primary && now < before_at_ + kLeastBetweenPoints) return false;
  Json before = std::exchange(before_, measures);
  double seconds = to_milliseconds(now - std::exchange(before_at_, now)) / 1000;
  if (!is_primary || before.is_null()) return false;

  uint64_t miscompares = growth(before.at("miscompares_total"), measures.at("miscompares_total"));
  Json point{
      {"unix_ms", wall / 1ms},
      {"responses_per_s", std::round(total(growth(before, measures, "output_hold")) / seconds)},
      {"miscompares_per_s", rounded(miscompares / seconds)},
      {"held_bytes", std::exchange(most_held_bytes_, 0)}};
  auto add_quantiles = [&](const std::string& name, const std::string& path) {
    Histogram::Counts counts = growth(before, measures, path);
    point[name + "_p50_ms"] = rounded(quantile_ms(counts, 0.5));
    point[name + "_p99_ms"] = rounded(quantile_ms(counts, 0.99));
  };
  for (const char* name : {"output_hold", "backup_lag", "checkpoint_pause"})
    add_quantiles(name, name);
  for (const std::string stage : replica::Waits::kNames)
    add_quantiles(stage + "_wait", "answer_wait/" + stage);
  points_.push_back(point.dump());
  if (points_.size() > kMaxPoints) points_.pop_front();
  return true;
}

std::string Trend::json() const { return fmt::format("[{}]", fmt::join(points_, ",")); }

}  // namespace abreast::admin
