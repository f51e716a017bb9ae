#pragma once

#include "base/histogram.h"
#include "replica/record.h"
#include "replica/takeover.h"

namespace abreast::replica {

// docs/configuration.md says what each means.
struct Status {
  std::string role;
  bool serving = false;
  bool is_protected = false;
  bool wants_backup = false;
  std::optional<Record> record;
  std::string note;
  bool record_lost = false;
  Duration arbiter_silent_for{};
  uint64_t checkpoints = 0;
  uint64_t forced_checkpoints = 0;
  Histogram checkpoints_paused;
  Histogram checkpoints_waited;
  Histogram output_held;
  Histogram backup_lag;
  std::optional<Takeover> takeover;
  uint64_t miscompares = 0;
  uint64_t connections = 0;
  uint64_t max_connections = 0;
  uint64_t resets_sent = 0;
  uint64_t offsets = 0;
  uint64_t held_bytes = 0;
  uint64_t malformed_packets = 0;
};

}  // namespace abreast::replica
