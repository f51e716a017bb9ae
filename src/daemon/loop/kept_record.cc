#include "daemon/loop/kept_record.h"

#include <pthread.h>
#include <spdlog/spdlog.h>

#include <fstream>
#include <utility>

#include "base/sync.h"

namespace abreast::daemon {

config::Path kept_records_folder() { return state_folder() / "records"; }

config::Path kept_record_file(const config::Config& config) {
  return kept_records_folder() / config.service.name;
}

std::string read_kept_record(const config::Path& file) {
  std::string text;
  std::getline(std::ifstream(file), text);
  return text;
}

void KeptRecord::keep(std::string text) {
  const std::lock_guard lock(mutex_);
  unwritten_ = std::move(text);
  changed_.notify_one();
}

void KeptRecord::run(const std::stop_token& stop) {
  pthread_setname_np(pthread_self(), "abreast-record");
  std::unique_lock lock(mutex_);
  while (changed_.wait(lock, stop, [this] { return unwritten_.has_value(); })) {
    const std::string text = std::exchange(unwritten_, std::nullopt).value_or("");
    lock.unlock();
    write(text);
    lock.lock();
  }
}

void KeptRecord::write(const std::string& text) const {
  const config::Path draft = config::Path(file_).concat(".new");
  std::error_code error;
  std::filesystem::create_directories(file_.parent_path(), error);
  const bool is_kept = std::ofstream(draft) << text << std::endl && sync_to_disk(draft) &&
                       rename(draft.c_str(), file_.c_str()) == 0 &&
                       sync_to_disk(file_.parent_path());
  if (!is_kept) spdlog::warn("Cannot keep the record in {}.", file_.string());
}

}  // namespace abreast::daemon
