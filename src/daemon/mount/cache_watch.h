// Keeps what Linux has cached of a volume's files from staying stale.
//
// A touch of a private mapping is served from the page cache, and copy_file_range goes by the last
// known size, without any event for read_hook.h. Linux drops a file's pages when it learns of a new
// size or time. So a thread has it ask for the status of each cached file, while that is open.
// journal/bugs/671-sendfile-read-a-stale-volume.md
#pragma once

#include <atomic>
#include <condition_variable>
#include <filesystem>
#include <map>
#include <mutex>
#include <set>
#include <thread>

namespace abreast::daemon {

class CacheWatch {
 public:
  // The volume's requests must be answered until it is unmounted, or this is destroyed.
  explicit CacheWatch(std::filesystem::path volume) : volume_(std::move(volume)) {}

  void note_opened(uint64_t inode) { ++opens_[inode]; }
  void note_cached(uint64_t inode);
  void note_released(uint64_t inode);
  // As its requests show it.
  pid_t thread_id() const { return thread_id_; }

 private:
  void run(const std::stop_token& stop);
  // Gives none only once it is to stop.
  std::set<uint64_t> await_inodes(const std::stop_token& stop);

  const std::filesystem::path volume_;
  std::map<uint64_t, size_t> opens_;
  std::mutex mutex_;
  std::condition_variable_any changed_;
  std::set<uint64_t> cached_;
  std::atomic<pid_t> thread_id_ = -1;
  std::jthread thread_{[this](const std::stop_token& stop) { run(stop); }};
};

}  // namespace abreast::daemon
