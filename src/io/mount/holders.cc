#include "io/mount/holders.h"

#include <fcntl.h>
#include <fmt/core.h>
#include <sys/stat.h>

#include <fstream>
#include <map>
#include <optional>
#include <tuple>

#include "base/error.h"
#include "io/mount/mount_table.h"

namespace abreast::io {
namespace {

namespace fs = std::filesystem;

// Paths would miss a hard link, a bind mount and another namespace.
struct Inode {
  uint32_t major = 0;
  uint32_t minor = 0;
  uint64_t number = 0;
  bool is_folder = false;

  bool operator<(const Inode& other) const {
    return std::tie(major, minor, number) < std::tie(other.major, other.minor, other.number);
  }
};
using Inodes = std::map<Inode, fs::path>;

// It may be of the very mount that the caller has yet to serve.
std::optional<Inode> inode_at(const fs::path& path, int flags) {
  struct statx status {};
  if (statx(AT_FDCWD, path.c_str(), flags | AT_STATX_DONT_SYNC, STATX_TYPE | STATX_INO, &status) !=
          0 ||
      !(S_ISREG(status.stx_mode) || S_ISDIR(status.stx_mode)))
    return std::nullopt;
  return Inode{status.stx_dev_major, status.stx_dev_minor, status.stx_ino,
               S_ISDIR(status.stx_mode)};
}

Inodes inodes_in(const fs::path& folder) {
  Inodes inodes;
  if (const auto inode = inode_at(folder, 0)) inodes[*inode] = folder;
  std::error_code failure;
  for (fs::recursive_directory_iterator each(folder, failure), end; !failure && each != end;
       each.increment(failure)) {
    if (const auto inode = inode_at(*each, AT_SYMLINK_NOFOLLOW)) inodes[*inode] = *each;
  }
  if (failure) throw Error(fmt::format("Cannot read {}: {}.", folder.string(), failure.message()));
  return inodes;
}

// To its folders, its open files and its shared mappings. It may end at any time.
std::vector<fs::path> links_of(const fs::path& process) {
  std::vector<fs::path> links{process / "cwd", process / "root"};
  std::error_code gone;
  for (fs::directory_iterator each(process / "fd", gone), end; !gone && each != end;
       each.increment(gone))
    links.push_back(*each);
  std::ifstream maps(process / "maps");
  uint64_t begin = 0, end = 0;
  char dash = 0;
  for (std::string mode, rest;
       std::getline(maps >> std::hex >> begin >> dash >> end >> mode, rest);) {
    if (mode.ends_with('s'))
      links.push_back(process / fmt::format("map_files/{:x}-{:x}", begin, end));
  }
  return links;
}

// Such a link's own mode says whether the file was opened for writing.
const fs::path* held_by(const fs::path& link, const Inodes& inodes) {
  const std::optional<Inode> inode = inode_at(link, 0);
  const auto found = inode ? inodes.find(*inode) : inodes.end();
  if (found == inodes.end()) return nullptr;
  std::error_code gone;
  const bool may_write = found->first.is_folder || (fs::symlink_status(link, gone).permissions() &
                                                    fs::perms::owner_write) != fs::perms::none;
  const bool is_meant =
      fs::read_symlink(link, gone).string().starts_with(std::string(kCoveredFolders) + '/');
  return may_write && !is_meant && !gone ? &found->second : nullptr;
}

std::string program_of(pid_t pid) {
  std::string name;
  std::getline(std::ifstream(fmt::format("/proc/{}/comm", pid)), name);
  return name;
}

pid_t parent_of(pid_t pid) {
  std::ifstream status(fmt::format("/proc/{}/status", pid));
  for (std::string line; std::getline(status, line);) {
    if (line.starts_with("PPid:")) return std::stoi(line.substr(line.find(':') + 1));
  }
  return 0;
}

// A guest is among them: its working folder may be the disk's, but its calls go to the image.
bool is_abreasts(pid_t pid) {
  while (pid != 0 && program_of(pid) != "abreast") pid = parent_of(pid);
  return pid != 0;
}

}  // namespace

std::vector<Holder> holders_of(const fs::path& folder) {
  const Inodes inodes = inodes_in(folder);
  std::vector<Holder> holders;
  // It is read as it goes, so that a child is met if its parent ends meanwhile.
  for (const fs::path& process : fs::directory_iterator("/proc")) {
    const pid_t pid = std::atoi(process.filename().c_str());
    if (pid == 0) continue;
    for (const fs::path& link : links_of(process)) {
      const fs::path* held = held_by(link, inodes);
      if (held == nullptr) continue;
      if (!is_abreasts(pid)) holders.push_back({pid, program_of(pid), *held});
      break;
    }
  }
  return holders;
}

}  // namespace abreast::io
