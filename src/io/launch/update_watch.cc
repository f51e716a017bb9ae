#include "io/launch/update_watch.h"

#include <fcntl.h>
#include <sys/stat.h>

#include "base/error.h"

namespace abreast::launch {

void UpdateWatch::add(std::filesystem::path path, const Digest& digest,
                      std::filesystem::path real_path) {
  const std::lock_guard lock(mutex_);
  files_.push_back({std::move(path), digest, std::move(real_path)});
}

std::vector<std::string> UpdateWatch::replaced() {
  const std::lock_guard lock(mutex_);
  std::vector<std::string> paths;
  for (Watched& file : files_) {
    struct stat status {};
    const bool exists = stat(file.path.c_str(), &status) == 0;
    const Version version = {static_cast<int64_t>(status.st_dev),
                             static_cast<int64_t>(status.st_ino), status.st_size,
                             status.st_ctim.tv_sec, status.st_ctim.tv_nsec};
    try {
      if (file.version != version) {
        const Descriptor opened(open(file.path.c_str(), O_RDONLY | O_CLOEXEC));
        file.is_replaced = !exists || GuestFile(file.path, opened).digest() != file.digest;
        file.version = version;
      }
    } catch (const Error&) {  // The next call tries again.
    }
    std::error_code unknown;
    const bool has_moved =
        !file.real_path.empty() && canonical(file.path, unknown) != file.real_path && !unknown;
    if (file.is_replaced || has_moved) paths.push_back(file.path);
  }
  return paths;
}

}  // namespace abreast::launch
