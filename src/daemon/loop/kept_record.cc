#include "daemon/loop/kept_record.h"

#include <pthread.h>
#include <spdlog/spdlog.h>

#include <fstream>
#include <utility>

#include "base/digest.h"
#include "base/sync.h"
#include "io/launch/guest_files.h"

namespace abreast::daemon {

constexpr Duration kRetryAfter = 1s;

// It is the file's second line, which 0.1.0 neither writes nor reads.
static std::string checksum_of(const std::string& text) { return launch::hex_of(digest_of(text)); }

config::Path kept_records_folder() { return state_folder() / "records"; }

config::Path kept_record_file(const config::Config& config) {
  return kept_records_folder() / config.service.name;
}

std::string read_kept_record(const config::Path& file) {
  std::string text;
  std::string checksum;
  std::ifstream lines(file);
  std::getline(std::getline(lines, text), checksum);
  return checksum.empty() || checksum == checksum_of(text) ? text : "";
}

void KeptRecord::keep(std::string text) {
  const std::lock_guard lock(mutex_);
  unwritten_ = std::move(text);
  changed_.notify_one();
}

void KeptRecord::run(const std::stop_token& stop) {
  pthread_setname_np(pthread_self(), "abreast-record");
  std::unique_lock lock(mutex_);
  bool was_kept = true;
  while (changed_.wait(lock, stop, [this] { return unwritten_.has_value(); })) {
    const std::string text = std::exchange(unwritten_, std::nullopt).value_or("");
    lock.unlock();
    const bool is_kept = write(text);
    if (std::exchange(was_kept, is_kept) && !is_kept)
      spdlog::warn("Cannot keep the record in {}.", file_.string());
    lock.lock();
    if (is_kept || stop.stop_requested()) continue;
    if (!unwritten_) unwritten_ = text;
    changed_.wait_for(lock, stop, kRetryAfter, [&] { return unwritten_ != text; });
  }
}

bool KeptRecord::write(const std::string& text) const {
  const config::Path draft = config::Path(file_).concat(".new");
  std::error_code error;
  const config::Path folder = file_.parent_path();
  if (std::filesystem::create_directories(folder, error)) sync_to_disk(folder.parent_path());
  return std::ofstream(draft) << text << '\n'
                              << checksum_of(text) << std::endl &&
         replace_on_disk(draft, file_);
}

}  // namespace abreast::daemon
