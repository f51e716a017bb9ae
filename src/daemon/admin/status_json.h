// The admin socket's answers. docs/configuration.md lists the fields.
#pragma once

#include "io/launch/guest_process.h"
#include "protocol/link/status.h"
#include "protocol/store/holding.h"

namespace abreast::admin {

// What the protocol itself doesn't know.
struct MachineStatus {
  std::string name;
  std::string service;  // empty while it is in a fleet's pool
  int guest_pid = 0;
  std::string kept_files;  // the name of the set that its guest was started from, if it is known
  replica::Release release;
  uint64_t outdated_files = 0;  // of the kept files, how many the disk has in another version
  launch::Remarks remarks;
  guest::Neglect neglect = guest::Neglect::kNone;
  std::string probe_failure;        // a sentence, or nothing
  std::vector<std::string> advice;  // of the machine's own, beside the guest's
  std::vector<std::string> risks;   // beside the service's
  guest::Gauges gauges{};
  guest::Gauge machine_memory;
  store::KeeperStatus keeping;
  uint64_t keeping_limit_bytes = 0;
  guest::Gauge disk;
  int64_t last_archive_unix_ms = 0;
  uint64_t batched_protects = 0;
  uint64_t resync_done_bytes = 0;
  uint64_t resync_total_bytes = 0;
  uint64_t image_bytes = 0;
  uint64_t fed_bytes = 0;
  uint64_t images_equal = 0;
  uint64_t images_different = 0;
  uint64_t scrubbed_pages = 0;
  uint64_t missed_pages = 0;
  uint64_t stray_searches = 0;
  std::string stray_watch;
  uint64_t patched_writes = 0;
  uint64_t write_faults = 0;
  uint64_t frames_not_received = 0;
  uint64_t frames_not_sent = 0;
  // Processor time can't show these, since idle threads spin.
  Duration loop_busy{};
  Duration guest_busy{};
  Duration sending_busy{};
  uint64_t log_lines_dropped = 0;
  uint64_t guest_log_lines_dropped = 0;
  uint64_t capture_packets_dropped = 0;
};

std::string status_json(const replica::Status& status, const MachineStatus& machine);
// The status, and the distributions that are too long for a person to read there.
std::string measures_json(const replica::Status& status, const MachineStatus& machine);
std::string restoring_json(replica::Restoration restoration);

}  // namespace abreast::admin
