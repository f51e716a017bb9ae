#include "admin/metrics.h"

#include <prometheus/metric_family.h>
#include <prometheus/text_serializer.h>

#include <limits>

namespace abreast::admin {
namespace {

using Json = nlohmann::json;
using prometheus::ClientMetric;
using prometheus::MetricType;

// A counter if its name ends in _total. A field in ms becomes seconds.
struct Plain {
  std::string_view name;
  std::string_view field;
  const char* help;
};

constexpr Plain kPlain[] = {
    {"serving", "/serving", "Whether this is the primary, and may answer clients."},
    {"protected", "/protected", "Whether this is one of a pair that would survive a failure."},
    {"epoch", "/epoch", "Rises with each failover, switchover and dropped backup."},
    {"record_lost", "/record_lost", "Whether the arbiter has lost the pair's record."},
    {"arbiter_silent_seconds", "/arbiter_silent_ms", "Since the arbiter last took a write."},
    {"connections", "/connections_tracked", "Connections that the primary tracks."},
    {"max_connections", "/max_connections", "The number beyond which connections are refused."},
    {"held_bytes", "/held_bytes", "Output that waits for the backup."},
    {"fill_done_bytes", "/fill_done_bytes", "How much of a new backup has been filled."},
    {"fill_size_bytes", "/fill_total_bytes", "How much a new backup needs."},
    {"miscompares_total", "/miscompares_total", "Times that the replicas' streams differed."},
    {"checkpoints_total", "/checkpoints_total", "Checkpoints that the backup confirmed."},
    {"forced_checkpoints_total", "/forced_checkpoints_total", "Those not periodic, nor joins."},
    {"resets_sent_total", "/resets_sent_total", "TCP resets sent, for whatever reason."},
    {"malformed_packets_total", "/malformed_packets_total", "Frames dropped as unsound."},
    {"frames_not_received_total", "/frames_not_received_total", "Lost on their way in."},
    {"frames_not_sent_total", "/frames_not_sent_total", "Lost on their way out."},
    {"images_verified_total", "/images_verified_total", "Whole images compared."},
    {"images_differed_total", "/images_differed_total", "Whole images that differed."},
    {"takeover_gap_seconds", "/takeover/gap_ms", "From the old primary's last sign until serving."},
    {"takeover_connections", "/takeover/connections", "Connections that this primary took over."},
    {"takeover_connections_heard", "/takeover/connections_heard", "Those that have sent since."},
    {"takeover_resets", "/takeover/resets", "TCP resets sent in the 5 s after the takeover."},
};

constexpr std::pair<const char*, const char*> kHistograms[] = {
    {"output_hold", "From the primary's server making a response until it left."},
    {"backup_lag", "How much later than the primary the backup finished a batch of input."},
    {"checkpoint_pause", "From a checkpoint's cut until the primary's server ran again."},
    {"checkpoint_wait", "From a checkpoint's cut until the backup confirmed it."},
};

class Families {
 public:
  explicit Families(const Json& measures) {
    for (const char* name : {"machine", "service"}) {
      if (measures.contains(name) && measures.at(name).is_string()) {
        labels_.push_back({name, measures.at(name)});
      }
    }
  }

  // Another of the same name as the last joins its family.
  ClientMetric& add(std::string_view short_name, const char* help, MetricType type) {
    std::string name = "abreast_" + std::string(short_name);
    if (families_.empty() || families_.back().name != name) families_.push_back({name, help, type});
    return families_.back().metric.emplace_back(ClientMetric{.label = labels_});
  }

  ClientMetric& add(std::string_view name, const char* help, double value) {
    bool counts = name.ends_with("_total");
    ClientMetric& metric = add(name, help, counts ? MetricType::Counter : MetricType::Gauge);
    (counts ? metric.counter.value : metric.gauge.value) = value;
    return metric;
  }

  std::string text() const { return prometheus::TextSerializer().Serialize(families_); }

 private:
  std::vector<ClientMetric::Label> labels_;
  std::vector<prometheus::MetricFamily> families_;
};

void add_plain(Families& families, const Json& measures) {
  for (const auto& [name, field, help] : kPlain) {
    Json::json_pointer pointer{std::string(field)};
    if (!measures.contains(pointer)) continue;
    const Json& value = measures.at(pointer);
    double number = value.is_boolean() ? value.get<bool>() : value.get<double>();
    families.add(name, help, field.ends_with("_ms") ? number / 1000 : number);
  }
}

void add_histograms(Families& families, const Json& histograms) {
  for (const auto& [name, help] : kHistograms) {
    auto& histogram =
        families.add(std::string(name) + "_seconds", help, MetricType::Histogram).histogram;
    histogram.sample_sum = histograms.at(name).at("sum_ms").get<double>() / 1000;
    for (uint64_t count : histograms.at(name).at("counts")) {
      size_t bucket = histogram.bucket.size();
      histogram.sample_count += count;
      histogram.bucket.push_back(
          {histogram.sample_count,
           bucket < Histogram::kBounds
               ? std::chrono::duration<double>(Histogram::bound(bucket)).count()
               : std::numeric_limits<double>::infinity()});
    }
  }
}

void add_last_failover(Families& families, const Json& events) {
  auto last = std::find_if(events.rbegin(), events.rend(),
                           [](const Json& event) { return event.at("kind") == "failover"; });
  if (last == events.rend()) return;
  families.add("last_failover_timestamp_seconds", "When a backup last replaced a failed primary.",
               last->at("unix_ms").get<double>() / 1000);
}

}  // namespace

std::string metrics_text(const Sample& sample) {
  const Json& measures = sample.measures;
  Families families(measures);
  bool live = sample.is_live();
  families.add("build_info", "This program's version.", 1.0)
      .label.push_back({"version", ABREAST_VERSION});
  families.add("live", "Whether the main loop answers. If not, the rest is left out.", live);
  if (!live) return families.text();

  for (const char* role : {"primary", "backup", "joining", "spare", "waiting"}) {
    families.add("role", "1 for the role that this machine has.", measures.at("role") == role)
        .label.push_back({"role", role});
  }
  add_plain(families, measures);
  families.add("refused_calls", "Kinds of system call that the server has been refused.",
               measures.at("refused_calls").size());
  add_last_failover(families, *sample.events);
  if (measures.contains("histograms")) add_histograms(families, measures.at("histograms"));
  return families.text();
}

}  // namespace abreast::admin
