// Files whose blocks have all been written, for new segments to overwrite.
//
// A sync of a file that has grown must also commit the file system's journal, which takes about as
// long again. journal/a-store-overwrites-its-files.md has the figures.
#pragma once

#include <condition_variable>
#include <deque>
#include <map>
#include <mutex>
#include <optional>
#include <string>
#include <thread>
#include <vector>

namespace abreast::disk {

// For one thread, which never waits for the one that this has of its own. Nothing here throws: a
// blank that can't be made costs only time.
class Blanks {
 public:
  // `folder` must stay open. It takes up those of `files` that an earlier process left as blanks.
  Blanks(int folder, const std::vector<std::string>& files);

  // As Disk::keep_blanks().
  void keep(uint64_t new_blank_bytes, uint64_t most_bytes);
  uint64_t ready_bytes() const;
  // The name of the largest, which is now the caller's.
  std::optional<std::string> take();
  // A name that no file has.
  static std::string new_name();
  static bool is_blank(const std::string& name);
  // A file has been given such a name. It is removed if a reader has locked it.
  void adopt(const std::string& name);

 private:
  void run(const std::stop_token& stop);
  bool has_too_many() const { return ready_bytes_ > most_bytes_; }
  bool has_too_few() const { return ready_bytes_ < new_blank_bytes_; }
  // These two give the blank's size, or 0 if it is of no use.
  uint64_t reuse(const std::string& name) const;
  uint64_t fill(const std::string& name, uint64_t bytes, const std::stop_token& stop) const;

  const int folder_;
  mutable std::mutex mutex_;
  std::condition_variable_any changed_;
  std::deque<std::string> adopted_;
  std::multimap<uint64_t, std::string> ready_;  // by size
  uint64_t ready_bytes_ = 0;
  uint64_t new_blank_bytes_ = 0;
  uint64_t most_bytes_ = UINT64_MAX;
  std::jthread thread_;
};

}  // namespace abreast::disk
