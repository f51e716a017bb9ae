#pragma once

#include "base/histogram.h"
#include "protocol/environment/environment.h"
#include "protocol/environment/storage_status.h"
#include "protocol/health/hearing.h"
#include "protocol/link/takeover.h"
#include "protocol/link/waits.h"
#include "protocol/membership/obstacle.h"
#include "protocol/membership/record.h"
#include "protocol/seats/seats.h"

namespace abreast::replica {

// docs/configuration.md says what each means.
enum class Restoration { kNotNeeded, kUnderWay, kNeedsConfirmation, kNoState };

struct Status {
  std::string role;
  bool serving = false;
  bool is_protected = false;
  Obstacle obstacle = Obstacle::kNone;
  bool congested = false;
  bool twin_rests = false;
  Hearing hearing = Hearing::kNotAsked;
  bool wants_backup = false;
  Warmth spare = Warmth::kNone;  // the pair's, or on a spare its own
  std::optional<Record> record;
  std::vector<OtherSeat> seats;
  std::string note;
  bool has_unsaved_order = false;  // of an operator's
  bool uses_input_log = false;     // on the primary: answers wait for that, and for no checkpoint
  std::string keeper;              // likewise: the machine that keeps its commits just now, if any
  bool record_lost = false;
  Duration arbiter_silent_for{};
  std::optional<Duration> longest_silence;
  uint64_t checkpoints = 0;
  uint64_t forced_checkpoints = 0;
  Histogram checkpoints_paused;
  Histogram checkpoints_waited;
  Waits waits;
  Histogram backup_lag;
  std::optional<Takeover> takeover;
  uint64_t miscompares = 0;
  uint64_t connections = 0;
  uint64_t resets_sent = 0;
  uint64_t replayed_segments = 0;
  uint64_t crash_recoveries = 0;
  uint64_t crashing_connections = 0;
  uint64_t released_alone_bytes = 0;
  uint64_t offsets = 0;
  uint64_t held_bytes = 0;
  uint64_t malformed_packets = 0;
  StorageStatus storage;
};

}  // namespace abreast::replica
