// Notices that the disk no longer has the files which a running guest was started from.
#pragma once

#include <filesystem>
#include <mutex>

#include "io/launch/guest_files.h"

namespace abreast::launch {

// Any thread may use it.
class UpdateWatch {
 public:
  // With `real_path`, an equal file that links lead to at another path counts as different.
  void add(std::filesystem::path path, const Digest& digest, std::filesystem::path real_path);
  // Those that are gone or different. It reads only those that have changed since the last call.
  std::vector<std::string> replaced();

 private:
  using Version = std::array<int64_t, 5>;  // all zeros for a file that is gone

  struct Watched {
    std::filesystem::path path;
    Digest digest;
    std::filesystem::path real_path;
    std::optional<Version> version;
    bool is_replaced = false;
  };

  std::mutex mutex_;
  std::vector<Watched> files_;
};

}  // namespace abreast::launch
