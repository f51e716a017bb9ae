#include "io/launch/volumes.h"

#include <dirent.h>
#include <fcntl.h>
#include <sys/socket.h>

#include <algorithm>
#include <csignal>
#include <functional>
#include <map>
#include <thread>

#include "base/error.h"
#include "guest/control.h"
#include "guest/volume_stream.h"

namespace abreast::launch {
namespace {

namespace fs = std::filesystem;
using guest::VolumeRecord;
using Kind = VolumeRecord::Kind;

constexpr int kMaxLinksFollowed = 40;

bool is_within(const fs::path& path, const fs::path& folder) {
  return std::ranges::mismatch(folder, path).in1 == folder.end();
}

// By readlink() alone, and without looking inside any of `volumes`.
fs::path resolve(const fs::path& given, const std::vector<Volume>& volumes, int& links_left) {
  fs::path path = "/";
  for (const fs::path& name : absolute(given).relative_path()) {
    if (name.empty() || name == ".") continue;
    path = name == ".." ? path.parent_path() : path / name;
    auto covers = [&](const Volume& volume) { return is_within(path, volume.path); };
    if (std::ranges::any_of(volumes, covers)) continue;
    std::array<char, PATH_MAX> target{};
    if (readlink(path.c_str(), target.data(), target.size() - 1) < 0) continue;
    if (--links_left < 0) throw Error("The path " + given.string() + " has too many links.");
    path = resolve(path.parent_path() / target.data(), volumes, links_left);
  }
  return path;
}

fs::path resolve(const fs::path& given, const std::vector<Volume>& volumes) {
  int links_left = kMaxLinksFollowed;
  return resolve(given, volumes, links_left);
}

// Goes through what the disk has in a volume, folders first and in the order of the names. It
// follows no link there, since this process can read more than those who may have made one.
class Walk {
 public:
  // `file` is open if it is a regular one. `text` is as a record's bytes.
  using Visit = std::function<void(Kind kind, const std::string& path, const struct stat& status,
                                   std::string_view text, const Descriptor& file)>;

  explicit Walk(Visit visit) : visit_(std::move(visit)) {}

  // False if the disk has nothing there.
  bool through(const Volume& volume) {
    const Descriptor root(open(volume.disk.c_str(), O_RDONLY | O_DIRECTORY | O_CLOEXEC));
    if (!root && errno == ENOENT) return false;
    struct stat status {};
    check(root ? fstat(root.get(), &status) : -1, volume.path);
    visit_(Kind::kVolume, volume.path, status, {}, {});
    enter(root, volume.path);
    return true;
  }

  static long check(long result, const std::string& path) {
    return or_throw(result, "read " + path + " for guest.volumes");
  }

  uint64_t left_out = 0;

 private:
  void enter(const Descriptor& folder, const std::string& path) {
    const std::unique_ptr<DIR, int (*)(DIR*)> listing(
        fdopendir(fcntl(folder.get(), F_DUPFD_CLOEXEC, 0)), closedir);
    check(listing ? 0 : -1, path);
    std::vector<std::string> names;
    while (const dirent* record = (errno = 0, readdir(listing.get()))) {
      const std::string_view name = record->d_name;
      if (name != "." && name != "..") names.emplace_back(name);
    }
    check(errno == 0 ? 0 : -1, path);
    std::ranges::sort(names);
    for (const std::string& name : names) take(folder, name.c_str(), fs::path(path) / name);
  }

  void take(const Descriptor& folder, const char* name, const std::string& path) {
    if (path.size() >= PATH_MAX) throw Error("A path in guest.volumes is too long: " + path + ".");
    struct stat status {};
    check(fstatat(folder.get(), name, &status, AT_SYMLINK_NOFOLLOW), path);
    Descriptor file;
    std::array<char, PATH_MAX> target;
    size_t target_bytes = 0;
    if (S_ISLNK(status.st_mode)) {
      target_bytes = check(readlinkat(folder.get(), name, target.data(), target.size()), path);
    } else if (S_ISREG(status.st_mode) || S_ISDIR(status.st_mode)) {
      file = Descriptor(openat(folder.get(), name, O_NOFOLLOW | O_NONBLOCK | O_NOCTTY | O_CLOEXEC));
      check(file ? fstat(file.get(), &status) : -1, path);
    } else {
      ++left_out;
      return;
    }
    if (!S_ISDIR(status.st_mode) && status.st_nlink > 1) {
      const auto [first, is_new] = linked_.try_emplace({status.st_dev, status.st_ino}, path);
      if (!is_new) return visit_(Kind::kHardLink, path, status, first->second, {});
    }
    visit_(Kind::kName, path, status, {target.data(), target_bytes}, file);
    if (S_ISDIR(status.st_mode)) enter(file, path);
  }

  Visit visit_;
  std::map<std::pair<dev_t, ino_t>, std::string> linked_;  // the first path of each
};

// Calls `visit(from, to)` for each stretch of a regular file that is no hole.
void for_each_stretch(const Descriptor& file, const std::string& path, int64_t size,
                      const std::function<void(int64_t, int64_t)>& visit) {
  for (int64_t to = 0; to < size;) {
    const int64_t from = lseek(file.get(), to, SEEK_DATA);
    if ((from < 0 && errno == ENXIO) || Walk::check(from, path) >= size) return;
    to = std::min(Walk::check(lseek(file.get(), from, SEEK_HOLE), path), size);
    visit(from, to);
  }
}

class Sender {
 public:
  Sender(Descriptor socket, User owner) : socket_(std::move(socket)), owner_(owner) {}

  void serve(const std::vector<Volume>& volumes) {
    if (char asked = 0; TEMP_FAILURE_RETRY(recv(socket_.get(), &asked, 1, 0)) != 1) return;
    try {
      for (const Volume& volume : volumes) send_volume(volume);
      add({.kind = Kind::kEnd});
    } catch (const Error& error) {
      std::string_view reason = error.what();
      if (reason.ends_with('.')) reason.remove_suffix(1);
      add({.kind = Kind::kFailure}, {}, "its volumes can't be filled. " + std::string(reason));
    }
    flush();
  }

 private:
  void send_volume(const Volume& volume) {
    Walk walk([&](Kind kind, const std::string& path, const struct stat& status,
                  std::string_view text, const Descriptor& file) {
      if (has_gone_) throw Error("The guest has ended.");
      add({.kind = kind, .status = status}, path, text);
      if (kind != Kind::kName || !S_ISREG(status.st_mode)) return;
      for_each_stretch(file, path, status.st_size,
                       [&](int64_t from, int64_t to) { send_data(file, path, from, to); });
    });
    if (walk.through(volume)) return;
    VolumeRecord empty{.kind = Kind::kVolume};
    empty.status.st_mode = S_IFDIR | S_IRWXU;
    empty.status.st_uid = owner_.id;
    empty.status.st_gid = owner_.group;
    clock_gettime(CLOCK_REALTIME, &empty.status.st_mtim);
    empty.status.st_atim = empty.status.st_ctim = empty.status.st_mtim;
    add(empty, volume.path.native());
  }

  void send_data(const Descriptor& file, const std::string& path, int64_t from, int64_t to) {
    while (from < to && !has_gone_) {
      const size_t wanted = std::min<size_t>(block_.size(), to - from);
      const size_t count = Walk::check(pread(file.get(), block_.data(), wanted, from), path);
      if (count == 0) throw Error("Another program cut " + path + " short while it was read.");
      add({.kind = Kind::kData, .offset = from}, {}, {block_.data(), count});
      from += static_cast<int64_t>(count);
    }
  }

  void add(VolumeRecord record, std::string_view path = {}, std::string_view bytes = {}) {
    record.path_bytes = path.size();
    record.bytes = bytes.size();
    unsent_.append(reinterpret_cast<const char*>(&record), sizeof record)
        .append(path)
        .append(bytes);
    if (unsent_.size() >= VolumeRecord::kMaxBytes) flush();
  }

  void flush() {
    for (std::string_view left = unsent_; !left.empty() && !has_gone_;) {
      const ssize_t count = send(socket_.get(), left.data(), left.size(), MSG_NOSIGNAL);
      has_gone_ = count < 0 && errno != EINTR;
      left.remove_prefix(std::max<ssize_t>(count, 0));
    }
    unsent_.clear();
  }

  Descriptor socket_;
  User owner_;
  std::string block_ = std::string(VolumeRecord::kMaxBytes, 0);
  std::string unsent_;
  bool has_gone_ = false;  // the guest
};

}  // namespace

fs::path real_volume_path(const fs::path& path) { return resolve(path, {}); }

VolumeLayout lay_out(const std::vector<Volume>& volumes, const fs::path& folder,
                     const std::vector<fs::path>& logs) {
  if (volumes.size() > guest::kMaxVolumes) throw Error("The list guest.volumes is too long.");
  VolumeLayout layout;
  for (const Volume& volume : volumes) {
    const fs::path path = resolve(volume.path, layout.volumes);
    if (path == "/" || path == "/dev" || is_within(path, "/proc") || is_within(path, "/sys"))
      throw Error(path.string() + " can't be one of guest.volumes.");
    for (const Volume& other : layout.volumes) {
      if (!is_within(path, other.path) && !is_within(other.path, path)) continue;
      throw Error("Of guest.volumes, " + other.path.string() + " and " + path.string() +
                  " overlap. Name only the outer one.");
    }
    layout.volumes.push_back({path, volume.disk});
  }
  layout.folder = resolve(folder.empty() ? "/proc/self/cwd" : folder, layout.volumes);
  for (const Volume& volume : layout.volumes) {
    layout.is_folder_in_volume |= is_within(layout.folder, volume.path);
    for (const fs::path& log : logs) {
      if (!is_within(resolve(log, layout.volumes), volume.path)) continue;
      throw Error(log.string() + " can't be one of guest.logs, since it is in the volume " +
                  volume.path.string() + ". Move it out, or leave it to the volume.");
    }
  }
  return layout;
}

void refuse_if_in_volume(const std::string& program, const VolumeLayout& layout) {
  if (program.find('/') == std::string::npos) return;
  for (const Volume& volume : layout.volumes) {
    if (!is_within(resolve(program, layout.volumes), volume.path)) continue;
    throw Error("The guest's program " + program + " can't be in the volume " +
                volume.path.string() + ". Move it out, or name only the folder of its data.");
  }
}

bool has_names(const Volume& volume) {
  std::error_code ignored;
  return fs::directory_iterator(volume.disk, ignored) != fs::directory_iterator();
}

VolumeSurvey survey(const Volume& volume) {
  constexpr int64_t kPage = guest::kPageBytes;
  VolumeSurvey found;
  Walk walk([&](Kind kind, const std::string& path, const struct stat& status, std::string_view,
                const Descriptor& file) {
    if (status.st_mtim.tv_sec > found.last_written.tv_sec) found.last_written = status.st_mtim;
    if (kind != Kind::kVolume) ++found.names;
    if (kind == Kind::kName && S_ISLNK(status.st_mode)) found.bytes += kPage;
    if (kind != Kind::kName || !S_ISREG(status.st_mode)) return;
    for_each_stretch(file, path, status.st_size, [&](int64_t from, int64_t to) {
      found.bytes += ((to + kPage - 1) / kPage - from / kPage) * kPage;
    });
  });
  walk.through(volume);
  found.left_out = walk.left_out;
  return found;
}

Descriptor offer(std::vector<Volume> volumes, User owner) {
  if (volumes.empty()) return {};
  std::array<int, 2> ends{};
  or_throw(socketpair(AF_UNIX, SOCK_STREAM | SOCK_CLOEXEC, 0, ends.data()), "create a socket");
  Descriptor guests_end(ends[0]);
  // Nobody waits for it, since its disk may be stuck.
  std::thread([socket = Descriptor(ends[1]), volumes = std::move(volumes), owner]() mutable {
    pthread_setname_np(pthread_self(), "abreast-volumes");
    sigset_t all;
    sigfillset(&all);
    pthread_sigmask(SIG_SETMASK, &all, nullptr);
    Sender(std::move(socket), owner).serve(volumes);
  }).detach();
  return guests_end;
}

}  // namespace abreast::launch
