#include "guest/filesystem/bind_mounts.h"

#include <fcntl.h>
#include <poll.h>
#include <sys/stat.h>

#include <algorithm>

namespace abreast::guest::bind_mounts {
namespace {

constexpr size_t kMaxMounts = 4096;

// The file system's folder `root` shows at `point`. See proc_pid_mountinfo(5).
struct Mount {
  std::string_view device;
  std::string_view root;
  std::string_view point;
};

// Needed only while the table is read, and too large for a call's stack.
struct Scratch {
  std::array<char, 4 << 20> text;
  std::array<Mount, kMaxMounts> mounts;
};

// Takes a field off `line`, and undoes its escapes, such as \040, where it lies.
std::string_view take_field(std::span<char>& line) {
  size_t length = 0;
  size_t at = 0;
  while (at < line.size() && line[at] != ' ') {
    char letter = line[at++];
    if (letter == '\\' && at + 3 <= line.size()) {
      letter = 0;
      for (char digit : line.subspan(at, 3)) letter = static_cast<char>(letter * 8 + digit - '0');
      at += 3;
    }
    line[length++] = letter;
  }
  const std::string_view field(line.data(), length);
  line = line.subspan(std::min(at + 1, line.size()));
  return field == "/" ? std::string_view("") : field;
}

std::span<Mount> read_mounts(int fd, Scratch& scratch) {
  size_t bytes = 0;
  for (long more = 1; more > 0; bytes += std::max(more, 0L)) {
    more = kernel(SYS_pread64, fd, scratch.text.data() + bytes, scratch.text.size() - bytes, bytes);
  }
  size_t count = 0;
  for (std::span<char> rest(scratch.text.data(), bytes); !rest.empty() && count < kMaxMounts;) {
    std::span<char> line(rest.begin(), std::ranges::find(rest, '\n'));
    rest = rest.subspan(std::min(line.size() + 1, rest.size()));
    take_field(line);  // its number, and its parent's
    take_field(line);
    const Mount mount{take_field(line), take_field(line), take_field(line)};
    if (!is_report(mount.point)) scratch.mounts[count++] = mount;
  }
  return std::span(scratch.mounts).first(count);
}

void add_pair(const Path& from, const Path& to) {
  Machine::BindMounts& table = machine().bind_mounts;
  if (table.bytes + from.view().size() + to.view().size() + 2 > table.pairs.size()) return;
  for (std::string_view path : {from.view(), to.view()}) {
    table.bytes += path.copy(&table.pairs[table.bytes], path.size());
    table.pairs[table.bytes++] = 0;
  }
}

bool is_same_file(const struct stat& first, const struct stat& second) {
  return first.st_dev == second.st_dev && first.st_ino == second.st_ino;
}

// If `outer` shows the root of `inner` too.
void pair_up(const Mount& outer, const Mount& inner) {
  const bool has_one_root = inner.root == outer.root;
  if (outer.device != inner.device || (!has_one_root && !is_inside(inner.root, outer.root))) return;
  std::string_view rest = inner.root;
  rest.remove_prefix(outer.root.size());
  Path first;
  Path second;
  std::array<struct stat, 2> found{};
  if (!first.append(outer.point) || !first.append(rest) || !second.append(inner.point) ||
      first.view() == second.view() || kernel(SYS_lstat, first.for_kernel(), &found.front()) != 0 ||
      kernel(SYS_lstat, second.for_kernel(), &found.back()) != 0 ||
      !is_same_file(found.front(), found.back())) {
    return;
  }
  add_pair(first, second);
  if (!has_one_root) add_pair(second, first);  // or else they come again the other way round
}

}  // namespace

void refresh() {
  Machine::BindMounts& table = machine().bind_mounts;
  if (table.fd == 0) {
    table.fd = static_cast<int>(kernel(SYS_open, "/proc/self/mountinfo", O_RDONLY | O_CLOEXEC));
  } else if (pollfd change{table.fd, POLLPRI}; kernel(SYS_poll, &change, 1, 0) <= 0) {
    return;
  }
  const long address = kernel(SYS_mmap, nullptr, sizeof(Scratch), kReadWrite,
                              MAP_PRIVATE | MAP_ANONYMOUS | MAP_NORESERVE, -1, 0);
  if (address < 0) return;
  const std::span mounts = read_mounts(table.fd, *reinterpret_cast<Scratch*>(address));
  table.bytes = 0;
  for (const Mount& outer : mounts) {
    for (const Mount& inner : mounts) pair_up(outer, inner);
  }
  kernel(SYS_munmap, address, sizeof(Scratch));
}

bool coincide(const Path& first, const Path& second) {
  std::array<Path, 2> paths{first, second};
  while (true) {
    std::array<struct stat, 2> found{};
    const bool has_first = kernel(SYS_lstat, paths.front().for_kernel(), &found.front()) == 0;
    const bool has_second = kernel(SYS_lstat, paths.back().for_kernel(), &found.back()) == 0;
    if (has_first || has_second) return is_same_file(found.front(), found.back());
    if (paths.front().view().empty()) return false;
    for (Path& path : paths) path.cut_to(folder_of(path.view()).size());
  }
}

}  // namespace abreast::guest::bind_mounts
