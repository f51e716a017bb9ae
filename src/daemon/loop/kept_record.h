// The last record that this machine has seen, on its disk. If the machine loses its state, and etcd
// is then restored from a snapshot, nothing else can tell a stale replica that it is stale.
#pragma once

#include <condition_variable>
#include <mutex>
#include <thread>

#include "config/config.h"

namespace abreast::daemon {

using config::state_folder;
config::Path kept_records_folder();
config::Path kept_record_file(const config::Config& config);
// Empty if there is none, or the file fails its checksum.
std::string read_kept_record(const config::Path& file);

// It is written and synced on a thread of its own, so that no takeover waits for a disk.
// A write that fails is repeated.
class KeptRecord {
 public:
  explicit KeptRecord(config::Path file) : file_(std::move(file)) {}

  std::string read() const { return read_kept_record(file_); }
  void keep(std::string text);

 private:
  void run(const std::stop_token& stop);
  bool write(const std::string& text) const;

  const config::Path file_;
  std::mutex mutex_;
  std::condition_variable_any changed_;
  std::optional<std::string> unwritten_;
  std::jthread thread_{[this](const std::stop_token& stop) { run(stop); }};
};

}  // namespace abreast::daemon
