#include "daemon/admin/status_json.h"

#include <fmt/core.h>

#include <nlohmann/json.hpp>

#include "daemon/admin/limit_warning.h"
#include "daemon/admin/risks.h"
#include "protocol/link/own_versions.h"

namespace abreast::admin {
namespace {

using Json = nlohmann::ordered_json;

Json takeover_fields(const replica::Takeover& takeover) {
  return {{"epoch", takeover.epoch},
          {"gap_ms", to_milliseconds(takeover.gap)},
          {"connections", takeover.connections},
          {"connections_heard", takeover.connections_heard},
          {"resets", takeover.resets}};
}

Json storage_fields(const replica::StorageStatus& storage) {
  return {{"state", replica::kDiskStateNames[static_cast<size_t>(storage.state)]},
          {"note", storage.note},
          {"disks_that_count", storage.disks_that_count},
          {"saved_batch", storage.saved_batch},
          {"stored_bytes", storage.stored_bytes},
          {"written_bytes_total", storage.written_bytes},
          {"compacting", storage.is_compacting},
          {"compactions_total", storage.compactions}};
}

Json seat_fields(const replica::Status& status) {
  Json seats = Json::array();
  for (const replica::OtherSeat& seat : status.seats) {
    seats.push_back({{"name", seat.name},
                     {"address", seat.address},
                     {"runs_guest", seat.runs_guest},
                     {"heard", seat.is_heard},
                     {"counts", seat.counts}});
  }
  return seats;
}

Json keeping_fields(const MachineStatus& machine) {
  const store::KeeperStatus& keeping = machine.keeping;
  const char* state = !keeping.trouble.empty()     ? "failing"
                      : keeping.holding.is_empty() ? "idle"
                      : keeping.holding.is_whole   ? "whole"
                                                   : "tail";
  return {{"state", state},
          {"note", keeping.trouble},
          {"promised_epoch", keeping.promise ? Json(keeping.promise->term.epoch) : Json()},
          {"stored_bytes", keeping.stored_bytes},
          {"limit_bytes", machine.keeping_limit_bytes},
          {"written_bytes_total", keeping.written_bytes}};
}

Json name_of(replica::Warmth warmth) {
  if (warmth == replica::Warmth::kNone) return {};
  return warmth == replica::Warmth::kWarm ? "warm" : "warming";
}

Json histogram_fields(const Histogram& histogram) {
  return {{"counts", histogram.counts()}, {"sum_ms", to_milliseconds(histogram.sum())}};
}

// By stage, what `fields` makes of each.
template <typename Each, typename Fields>
Json by_stage(const std::array<Each, replica::Waits::kStages>& stages, Fields fields) {
  Json all;
  for (size_t stage = 0; stage < stages.size(); ++stage)
    all[replica::Waits::kNames[stage]] = fields(stages[stage]);
  return all;
}

Json percentile_fields(const replica::Waits::Lately& lately) {
  auto to_the_microsecond = [](Duration wait) { return static_cast<double>(wait / 1us) / 1000; };
  return {{"p50", to_the_microsecond(lately.p50)}, {"p99", to_the_microsecond(lately.p99)}};
}

template <typename Visit>
void for_each_gauge(const MachineStatus& machine, Visit visit) {
  for (guest::Limit limit : guest::kEveryLimit) {
    // It is 0 until a guest has started.
    if (machine.gauges[limit].limit != 0) visit(row_of(limit), machine.gauges[limit]);
  }
  constexpr guest::LimitRow kMachineMemory{.name = "machine_memory", .unit = guest::kMib};
  if (machine.machine_memory.limit != 0) visit(kMachineMemory, machine.machine_memory);
  constexpr guest::LimitRow kDisk{.name = "disk", .unit = guest::kMib};
  if (machine.disk.limit != 0) visit(kDisk, machine.disk);
}

// Its arguments and its environment may hold a password.
Json release_fields(const replica::Release& release) {
  if (release.id == 0) return {};
  return {{"id", fmt::format("{:016x}", release.id)},
          {"program", release.command.front()},
          {"cores", release.cores},
          {"max_processes", release.max_processes}};
}

Json limit_fields(const MachineStatus& machine) {
  Json limits = Json::object();
  for_each_gauge(machine, [&](const guest::LimitRow& row, const guest::Gauge& gauge) {
    limits[std::string(row.name)] = {{"used", gauge.used},
                                     {"limit", gauge.limit},
                                     {"given", std::max(gauge.given, gauge.limit)},
                                     {"unit", row.unit == guest::kMib ? "bytes" : "count"},
                                     {"refusals", gauge.refusals},
                                     {"setting", row.setting.empty() ? Json() : Json(row.setting)}};
  });
  return limits;
}

// Null if there is none. Only a primary's guest is sure to be running.
const char* describe_neglect(const replica::Status& status, const MachineStatus& machine) {
  if (status.role != "primary" || machine.neglect == guest::Neglect::kNone) return nullptr;
  return machine.neglect == guest::Neglect::kNotListening
             ? "The server has closed its last port, so it takes no new client. See its log."
             : "Clients have waited for seconds on a port from which the server accepts none. See "
               "its log, and the refused calls.";
}

std::vector<std::string> advice_of(const replica::Status& status, const MachineStatus& machine) {
  std::vector<std::string> advice = machine.remarks.advice;
  std::ranges::copy(machine.advice, std::back_inserter(advice));
  if (!machine.probe_failure.empty()) advice.push_back(machine.probe_failure);
  if (const char* neglect = describe_neglect(status, machine)) advice.emplace_back(neglect);
  if (const char* on_hearing = advice_on(status.hearing)) advice.emplace_back(on_hearing);
  for_each_gauge(machine, [&](const guest::LimitRow& row, const guest::Gauge& gauge) {
    if (nearness_of(gauge) != Nearness::kFar) advice.push_back(limit_warning(row, gauge));
  });
  return advice;
}

Json status_fields(const replica::Status& status, const MachineStatus& machine) {
  const std::optional<replica::Record>& record = status.record;
  std::vector<std::string> risks = risks_of(status);
  std::ranges::copy(machine.risks, std::back_inserter(risks));
  Json refused = Json::array();
  for (const auto& [call, reason, count] : machine.remarks.refusals) {
    refused.push_back({{"call", call}, {"reason", reason}, {"count", count}});
  }
  return Json{{"machine", machine.name},
              {"service", machine.service.empty() ? Json() : Json(machine.service)},
              {"role", status.role},
              {"serving", status.serving},
              {"protected", status.is_protected},
              {"obstacle", status.obstacle == replica::Obstacle::kNone
                               ? Json()
                               : Json(words_for(status.obstacle).name)},
              {"not_accepting", describe_neglect(status, machine) != nullptr},
              {"probe_failing", !machine.probe_failure.empty()},
              {"congested", status.congested},
              {"twin_rests", status.twin_rests},
              {"backup_hears", status.hearing == replica::Hearing::kNotAsked
                                   ? Json()
                                   : Json(status.hearing == replica::Hearing::kAll)},
              {"wants_backup", status.wants_backup},
              {"epoch", record ? record->epoch : 0},
              {"primary", record ? Json(record->primary.name) : Json()},
              {"backup", record && record->backup ? Json(record->backup->name) : Json()},
              {"standby", record && record->standby ? Json(record->standby->name) : Json()},
              {"spare", name_of(status.spare)},
              {"seats", seat_fields(status)},
              {"keeper", status.keeper.empty() ? Json() : Json(status.keeper)},
              {"serves_alone", record && record->serves_alone},
              {"keeping", keeping_fields(machine)},
              {"reason", record ? record->reason : ""},
              {"note", status.note},
              {"resync_done_bytes", machine.resync_done_bytes},
              {"resync_total_bytes", machine.resync_total_bytes},
              {"image_bytes", machine.image_bytes},
              {"fed_bytes_total", machine.fed_bytes},
              {"record_lost", status.record_lost},
              {"arbiter_silent_ms", to_milliseconds(status.arbiter_silent_for)},
              {"longest_silence_ms",
               status.longest_silence ? Json(to_milliseconds(*status.longest_silence)) : Json()},
              {"takeover", status.takeover ? takeover_fields(*status.takeover) : Json()},
              {"version", replica::own_versions().abreast},
              {"guest_pid", machine.guest_pid},
              {"kept_files", machine.kept_files},
              {"release", release_fields(machine.release)},
              {"outdated_files", machine.outdated_files},
              {"refused_calls", refused},
              {"limits", limit_fields(machine)},
              {"advice", advice_of(status, machine)},
              {"risks", risks},
              {"storage", storage_fields(status.storage)},
              {"last_archive_unix_ms", machine.last_archive_unix_ms},
              {"has_unsaved_order", status.has_unsaved_order},
              {"uses_input_log", status.uses_input_log},
              {"checkpoints_total", status.checkpoints},
              {"forced_checkpoints_total", status.forced_checkpoints},
              {"checkpoint_pause_ms_total", to_milliseconds(status.checkpoints_paused.sum())},
              {"checkpoint_wait_ms_total", to_milliseconds(status.checkpoints_waited.sum())},
              {"batched_protects_total", machine.batched_protects},
              {"miscompares_total", status.miscompares},
              {"connections_tracked", status.connections},
              {"max_connections", machine.gauges[guest::Limit::kConnections].limit},
              {"resets_sent_total", status.resets_sent},
              {"released_alone_bytes_total", status.released_alone_bytes},
              {"crash_recoveries_total", status.crash_recoveries},
              {"crashing_connections_total", status.crashing_connections},
              {"replayed_segments_total", status.replayed_segments},
              {"offsets_tracked", status.offsets},
              {"held_bytes", status.held_bytes},
              {"waits_ms", by_stage(status.waits.lately, percentile_fields)},
              {"malformed_packets_total", status.malformed_packets},
              {"frames_not_received_total", machine.frames_not_received},
              {"frames_not_sent_total", machine.frames_not_sent},
              {"loop_busy_ms", machine.loop_busy / 1ms},
              {"guest_busy_ms", machine.guest_busy / 1ms},
              {"sending_busy_ms", machine.sending_busy / 1ms},
              {"log_lines_dropped_total", machine.log_lines_dropped},
              {"guest_log_lines_dropped_total", machine.guest_log_lines_dropped},
              {"capture_packets_dropped_total", machine.capture_packets_dropped},
              {"scrubbed_pages_total", machine.scrubbed_pages},
              {"missed_pages_total", machine.missed_pages},
              {"stray_searches_total", machine.stray_searches},
              {"stray_watch", machine.stray_watch},
              {"patched_writes_total", machine.patched_writes},
              {"write_faults_total", machine.write_faults},
              {"images_verified_total", machine.images_equal + machine.images_different},
              {"images_differed_total", machine.images_different}};
}

}  // namespace

std::string status_json(const replica::Status& status, const MachineStatus& machine) {
  return status_fields(status, machine).dump();
}

std::string measures_json(const replica::Status& status, const MachineStatus& machine) {
  Json fields = status_fields(status, machine);
  fields["histograms"] = {{"output_hold", histogram_fields(status.waits.held)},
                          {"backup_lag", histogram_fields(status.backup_lag)},
                          {"checkpoint_pause", histogram_fields(status.checkpoints_paused)},
                          {"checkpoint_wait", histogram_fields(status.checkpoints_waited)},
                          {"answer_wait", by_stage(status.waits.ever, histogram_fields)}};
  return fields.dump();
}

std::string restoring_json(replica::Restoration restoration) {
  using enum replica::Restoration;
  if (restoration == kNoState) {
    return Json{{"error", "This replica never had the service's state."}}.dump();
  }
  return Json{{"restoring", restoration == kUnderWay},
              {"may_be_stale", restoration == kNeedsConfirmation}}
      .dump();
}

}  // namespace abreast::admin
