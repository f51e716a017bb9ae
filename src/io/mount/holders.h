// A mount covers a folder only for those who come by its path afterwards. Linux can't take away
// what a program holds of it already, but shows that in /proc.
#pragma once

#include <sys/types.h>

#include <filesystem>
#include <string>
#include <vector>

namespace abreast::io {

struct Holder {
  pid_t pid = 0;
  std::string program;
  std::filesystem::path path;  // of what it holds
};

// The programs that can change what is in `folder` without its path: by a file that is open or
// mapped for writing, or by a folder that is open, or is their working one or their root.
// Abreast's own processes never do, and whoever came by way of kCoveredFolders means to, so those
// are left out. No file system is asked that could keep this waiting. Throws Error.
std::vector<Holder> holders_of(const std::filesystem::path& folder);

}  // namespace abreast::io
