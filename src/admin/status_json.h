// The admin socket's answers. docs/configuration.md lists the fields.
#pragma once

#include "launch/guest_process.h"
#include "replica/status.h"

namespace abreast::admin {

// What the protocol itself doesn't know.
struct MachineStatus {
  std::string name;
  std::string service;  // empty while it is in a fleet's pool
  int guest_pid = 0;
  launch::Remarks remarks;
  uint64_t sweeps = 0;
  uint64_t fill_done_bytes = 0;
  uint64_t fill_total_bytes = 0;
  uint64_t images_equal = 0;
  uint64_t images_different = 0;
  uint64_t frames_not_received = 0;
  uint64_t frames_not_sent = 0;
};

std::string status_json(const replica::Status& status, const MachineStatus& machine);
// The status, and the distributions that are too long for a person to read there.
std::string measures_json(const replica::Status& status, const MachineStatus& machine);
std::string restoring_json(bool restoring);

}  // namespace abreast::admin
