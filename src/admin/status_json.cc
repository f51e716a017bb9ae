#include "admin/status_json.h"

#include <nlohmann/json.hpp>

namespace abreast::admin {

using Json = nlohmann::ordered_json;

std::string status_json(const replica::Status& status, const MachineStatus& machine) {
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
              {"guest_pid", machine.guest_pid},
              {"refused_calls", refused},
              {"advice", machine.remarks.advice},
              {"checkpoints_total", status.checkpoints},
              {"forced_checkpoints_total", status.forced_checkpoints},
              {"checkpoint_pause_ms_total", to_milliseconds(status.checkpoints_paused)},
              {"checkpoint_wait_ms_total", to_milliseconds(status.checkpoints_waited)},
              {"sweeps_total", machine.sweeps},
              {"miscompares_total", status.miscompares},
              {"connections_tracked", status.connections},
              {"offsets_tracked", status.offsets},
              {"held_bytes", status.held_bytes},
              {"malformed_packets_total", status.malformed_packets},
              {"frames_not_received_total", machine.frames_not_received},
              {"frames_not_sent_total", machine.frames_not_sent},
              {"images_verified_total", machine.images_equal + machine.images_different},
              {"images_differed_total", machine.images_different}}
      .dump();
}

std::string restoring_json(bool restoring) { return Json{{"restoring", restoring}}.dump(); }

std::string error_json(const std::string& sentence) { return Json{{"error", sentence}}.dump(); }

}  // namespace abreast::admin
