// How `abreast save` tells the status of an archive: by a file in this machine's state folder.
#pragma once

#include <fstream>

#include "config/config.h"

namespace abreast::daemon {

inline config::Path last_archive_file() { return config::state_folder() / "last-archive"; }

// The time of its state, or 0 if there has been none.
inline int64_t last_archive_unix_ms() {
  int64_t unix_ms = 0;
  std::ifstream(last_archive_file()) >> unix_ms;
  return unix_ms;
}

// A failure only raises an alert. The replica is another user, and must be able to read it.
inline void note_archive(int64_t unix_ms) {
  std::ofstream(last_archive_file()) << unix_ms << '\n';
  std::error_code ignored;
  permissions(last_archive_file(), std::filesystem::perms{0644}, ignored);
}

}  // namespace abreast::daemon
