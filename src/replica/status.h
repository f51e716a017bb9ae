#pragma once

#include "base/time.h"
#include "replica/record.h"

namespace abreast::replica {

// docs/configuration.md says what each means.
struct Status {
  std::string role;
  bool serving = false;
  bool is_protected = false;
  bool wants_backup = false;
  std::optional<Record> record;
  std::string note;
  uint64_t checkpoints = 0;
  uint64_t forced_checkpoints = 0;
  Duration checkpoints_paused{};
  Duration checkpoints_waited{};
  uint64_t miscompares = 0;
  uint64_t connections = 0;
  uint64_t offsets = 0;
  uint64_t held_bytes = 0;
  uint64_t malformed_packets = 0;
};

}  // namespace abreast::replica
