#include "admin/status_json.h"

#include <nlohmann/json.hpp>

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

Json histogram_fields(const Histogram& histogram) {
  return {{"counts", histogram.counts()}, {"sum_ms", to_milliseconds(histogram.sum())}};
}

Json status_fields(const replica::Status& status, const MachineStatus& machine) {
  const std::optional<replica::Record>& record = status.record;
  Json refused = Json::array();
  for (const auto& [call, reason] : machine.remarks.refusals) {
    refused.push_back({{"call", call}, {"reason", reason}});
  }
  return Json{{"machine", machine.name},
              {"service", machine.service.empty() ? Json() : Json(machine.service)},
              {"role", status.role},
              {"serving", status.serving},
              {"protected", status.is_protected},
              {"wants_backup", status.wants_backup},
              {"epoch", record ? record->epoch : 0},
              {"primary", record ? Json(record->primary.name) : Json()},
              {"backup", record && record->backup ? Json(record->backup->name) : Json()},
              {"reason", record ? record->reason : ""},
              {"note", status.note},
              {"fill_done_bytes", machine.fill_done_bytes},
              {"fill_total_bytes", machine.fill_total_bytes},
              {"record_lost", status.record_lost},
              {"arbiter_silent_ms", to_milliseconds(status.arbiter_silent_for)},
              {"takeover", status.takeover ? takeover_fields(*status.takeover) : Json()},
              {"guest_pid", machine.guest_pid},
              {"refused_calls", refused},
              {"advice", machine.remarks.advice},
              {"checkpoints_total", status.checkpoints},
              {"forced_checkpoints_total", status.forced_checkpoints},
              {"checkpoint_pause_ms_total", to_milliseconds(status.checkpoints_paused.sum())},
              {"checkpoint_wait_ms_total", to_milliseconds(status.checkpoints_waited.sum())},
              {"sweeps_total", machine.sweeps},
              {"miscompares_total", status.miscompares},
              {"connections_tracked", status.connections},
              {"max_connections", status.max_connections},
              {"resets_sent_total", status.resets_sent},
              {"offsets_tracked", status.offsets},
              {"held_bytes", status.held_bytes},
              {"malformed_packets_total", status.malformed_packets},
              {"frames_not_received_total", machine.frames_not_received},
              {"frames_not_sent_total", machine.frames_not_sent},
              {"images_verified_total", machine.images_equal + machine.images_different},
              {"images_differed_total", machine.images_different}};
}

}  // namespace

std::string status_json(const replica::Status& status, const MachineStatus& machine) {
  return status_fields(status, machine).dump();
}

std::string measures_json(const replica::Status& status, const MachineStatus& machine) {
  Json fields = status_fields(status, machine);
  fields["histograms"] = {{"output_hold", histogram_fields(status.output_held)},
                          {"backup_lag", histogram_fields(status.backup_lag)},
                          {"checkpoint_pause", histogram_fields(status.checkpoints_paused)},
                          {"checkpoint_wait", histogram_fields(status.checkpoints_waited)}};
  return fields.dump();
}

std::string restoring_json(bool restoring) { return Json{{"restoring", restoring}}.dump(); }

}  // namespace abreast::admin
