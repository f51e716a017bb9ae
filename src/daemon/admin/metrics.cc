#include "daemon/admin/metrics.h"

#include <prometheus/metric_family.h>
#include <prometheus/text_serializer.h>

#include <limits>
#include <map>

#include "protocol/environment/storage_status.h"
#include "protocol/membership/obstacle.h"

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
    {"not_accepting", "/not_accepting", "Whether the server has stopped taking new clients."},
    {"probe_failing", "/probe_failing", "Whether the server fails the operator's probe."},
    {"twin_rests", "/twin_rests", "Whether races have made every answer wait for a checkpoint."},
    {"congested", "/congested", "Whether clients are waiting for a network that is full."},
    {"epoch", "/epoch", "Rises with each failover, switchover and dropped backup."},
    {"record_lost", "/record_lost", "Whether the arbiter has lost the pair's record."},
    {"arbiter_silent_seconds", "/arbiter_silent_ms", "Since the arbiter last took a write."},
    {"longest_silence_seconds", "/longest_silence_ms", "Between two of the backup's answers."},
    {"connections", "/connections_tracked", "Connections that the primary tracks."},
    {"max_connections", "/max_connections", "The number beyond which connections are refused."},
    {"held_bytes", "/held_bytes", "Output that waits for the backup."},
    {"resync_done_bytes", "/resync_done_bytes", "How much of the guest a resync has copied."},
    {"resync_size_bytes", "/resync_total_bytes", "How much it has to copy in all."},
    {"fed_bytes_total", "/fed_bytes_total", "Sent to keep a spare warm."},
    {"stored_bytes", "/storage/stored_bytes", "What the store takes of this machine's disk."},
    {"written_bytes_total", "/storage/written_bytes_total", "Written to the store."},
    {"compactions_total", "/storage/compactions_total", "Whole images written to the store."},
    {"last_archive_timestamp_seconds", "/last_archive_unix_ms", "Of the last state saved here."},
    {"serves_alone", "/serves_alone", "Whether an operator lets one machine answer alone."},
    {"kept_bytes", "/keeping/stored_bytes", "What this machine keeps of another's commits."},
    {"kept_limit_bytes", "/keeping/limit_bytes", "The most that it may keep."},
    {"kept_written_bytes_total", "/keeping/written_bytes_total", "Written as a keeper."},
    {"miscompares_total", "/miscompares_total", "Times that the replicas' streams differed."},
    {"checkpoints_total", "/checkpoints_total", "Checkpoints that the backup confirmed."},
    {"forced_checkpoints_total", "/forced_checkpoints_total", "Those not periodic, nor joins."},
    {"resets_sent_total", "/resets_sent_total", "TCP resets sent, for whatever reason."},
    {"released_alone_bytes_total", "/released_alone_bytes_total",
     "Released while no other machine held them."},
    {"crash_recoveries_total", "/crash_recoveries_total", "Returns from the disk after a crash."},
    {"crashing_connections_total", "/crashing_connections_total", "Reset for crashing the server."},
    {"replayed_segments_total", "/replayed_segments_total", "Replayed on taking over."},
    {"malformed_packets_total", "/malformed_packets_total", "Frames dropped as unsound."},
    {"frames_not_received_total", "/frames_not_received_total", "Lost on their way in."},
    {"frames_not_sent_total", "/frames_not_sent_total", "Lost on their way out."},
    {"loop_busy_seconds_total", "/loop_busy_ms", "The main loop had traffic."},
    {"guest_busy_seconds_total", "/guest_busy_ms", "The guest had input."},
    {"sending_busy_seconds_total", "/sending_busy_ms", "Summed over the sending threads."},
    {"log_lines_dropped_total", "/log_lines_dropped_total", "Lines that the log didn't take."},
    {"guest_log_lines_dropped_total", "/guest_log_lines_dropped_total", "The server's, likewise."},
    {"capture_packets_dropped_total", "/capture_packets_dropped_total", "Left out of a capture."},
    {"images_verified_total", "/images_verified_total", "Whole images compared."},
    {"images_differed_total", "/images_differed_total", "Whole images that differed."},
    {"outdated_files", "/outdated_files", "That the server runs, and the disk has since replaced."},
    {"scrubbed_pages_total", "/scrubbed_pages_total", "Checked for writes that were missed."},
    {"missed_pages_total", "/missed_pages_total", "Found to have one, and repaired."},
    {"stray_searches_total", "/stray_searches_total", "Pauses that read all page tables."},
    {"patched_writes_total", "/patched_writes_total", "Noted by patched stores."},
    {"write_faults_total", "/write_faults_total", "The guest's page faults, as logged."},
    {"takeover_gap_seconds", "/takeover/gap_ms", "From the old primary's last sign until serving."},
    {"takeover_connections", "/takeover/connections", "Connections that this primary took over."},
    {"takeover_connections_heard", "/takeover/connections_heard", "Those that have sent since."},
    {"takeover_resets", "/takeover/resets", "TCP resets sent in the 5 s after the takeover."},
};

constexpr std::pair<const char*, const char*> kHistograms[] = {
    {"output_hold", "From the primary's server making a response until it could leave."},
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
    if (!measures.contains(pointer) || measures.at(pointer).is_null()) continue;
    const Json& value = measures.at(pointer);
    double number = value.is_boolean() ? value.get<bool>() : value.get<double>();
    families.add(name, help, field.ends_with("_ms") ? number / 1000 : number);
  }
}

ClientMetric& add_histogram(Families& families, const std::string& name, const char* help,
                            const Json& fields) {
  ClientMetric& metric = families.add(name + "_seconds", help, MetricType::Histogram);
  auto& histogram = metric.histogram;
  histogram.sample_sum = fields.at("sum_ms").get<double>() / 1000;
  for (uint64_t count : fields.at("counts")) {
    size_t bucket = histogram.bucket.size();
    histogram.sample_count += count;
    histogram.bucket.push_back(
        {histogram.sample_count,
         bucket < Histogram::kBounds
             ? std::chrono::duration<double>(Histogram::bound(bucket)).count()
             : std::numeric_limits<double>::infinity()});
  }
  return metric;
}

void add_histograms(Families& families, const Json& histograms) {
  for (const auto& [name, help] : kHistograms)
    add_histogram(families, name, help, histograms.at(name));
  // A fleet's agent may be newer than its replica.
  for (const Json waits = histograms.value("answer_wait", Json::object());
       const auto& [stage, fields] : waits.items()) {
    add_histogram(families, "answer_wait", "What responses waited for.", fields)
        .label.push_back({"stage", stage});
  }
}

void add_limits(Families& families, const Json& limits) {
  constexpr Plain kFigures[] = {
      {"limit_used", "used", "How much of a limit is in use, in bytes or as a count."},
      {"limit_size", "limit", "Where that limit stands."},
      {"limit_refusals_total", "refusals", "Calls and connections that were refused at it."}};
  for (const auto& [metric, field, help] : kFigures) {
    for (const auto& [name, gauge] : limits.items()) {
      families.add(metric, help, gauge.at(field).get<double>()).label.push_back({"limit", name});
    }
  }
}

void add_storage(Families& families, const Json& storage) {
  for (const char* state : replica::kDiskStateNames) {
    families.add("disk", "1 for the state of this machine's disk.", storage.at("state") == state)
        .label.push_back({"state", state});
  }
  families.add("counted_disks", "Disks that have all that clients were told.",
               storage.at("disks_that_count").size());
}

void add_seats(Families& families, const Json& measures) {
  for (const char* state : {"idle", "tail", "whole", "failing"}) {
    families
        .add("keeping", "1 for what this machine keeps of another's commits.",
             measures.at("keeping").at("state") == state)
        .label.push_back({"state", state});
  }
  const auto is_there = [](const Json& seat) { return seat.at("heard") && seat.at("counts"); };
  families.add("other_seats", "How many of the other two seats are heard, and have a vote.",
               std::ranges::count_if(measures.at("seats"), is_there));
}

void add_refused_calls(Families& families, const Json& refusals) {
  // One call may have been refused for several reasons. The guest's name for those that it has no
  // room to list is always given, so that an alert can tell a first refusal from a first scrape.
  std::map<std::string, double> counts{{"others", 0}};
  for (const Json& refusal : refusals)
    counts[refusal.at("call")] += refusal.at("count").get<double>();
  for (const auto& [call, count] : counts) {
    families.add("calls_refused_total", "Times that the server was refused a system call.", count)
        .label.push_back({"call", call});
  }
}

// A fleet's machine names all that it has files for, whichever it works for.
void add_configured(Families& families, const Json& measures) {
  for (const Json& service : measures.value("services", Json::array({measures.at("service")}))) {
    if (!service.is_string()) continue;
    auto& labels = families.add("configured", "1 for each service in the settings.", 1.0).label;
    std::erase_if(labels, [](const ClientMetric::Label& label) { return label.name == "service"; });
    labels.push_back({"service", service});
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

  for (const char* role :
       {"primary", "backup", "joining", "standby", "spare", "keeper", "waiting"}) {
    families.add("role", "1 for the role that this machine has.", measures.at("role") == role)
        .label.push_back({"role", role});
  }
  add_configured(families, measures);
  add_plain(families, measures);
  families.add("backup_deaf", "Whether a backup that is meant to hear the clients does not.",
               measures.value("backup_hears", Json()) == false);
  for (const char* state : {"warming", "warm"}) {
    families
        .add("spare", "1 for the state of the pair's spare, or of this one.",
             measures.value("spare", Json()) == state)
        .label.push_back({"state", state});
  }
  for (size_t index = 1; index < replica::kObstacleWords.size(); ++index) {
    const char* name = replica::kObstacleWords[index].name;
    families
        .add("obstacle", "1 for what keeps a pair that is in step from being protected.",
             measures.value("obstacle", Json()) == name)
        .label.push_back({"obstacle", name});
  }
  if (measures.contains("storage")) add_storage(families, measures.at("storage"));
  if (measures.contains("keeping")) add_seats(families, measures);
  families.add("refused_calls", "Kinds of system call that the server has been refused.",
               measures.at("refused_calls").size());
  // These counts come with the state, so a machine that joins would seem to leap from zero.
  if (measures.at("role") == "primary" || measures.at("role") == "backup") {
    add_refused_calls(families, measures.at("refused_calls"));
    add_limits(families, measures.value("limits", Json::object()));
    // A machine that was put out has noted that only when it woke.
    add_last_failover(families, *sample.events);
  }
  if (measures.contains("histograms")) add_histograms(families, measures.at("histograms"));
  return families.text();
}

}  // namespace abreast::admin
