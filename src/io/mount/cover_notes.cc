#include "io/mount/cover_notes.h"

#include <spdlog/spdlog.h>
#include <sys/stat.h>

#include <algorithm>
#include <fstream>

#include "base/digest.h"
#include "base/error.h"
#include "base/sync.h"

namespace abreast::io {
namespace {

namespace fs = std::filesystem;

constexpr const char* kLastMount = "mounted";

Duration duration_of(const timespec& time) {
  return std::chrono::seconds(time.tv_sec) + Duration(time.tv_nsec);
}

Duration time_by(clockid_t clock) {
  timespec time{};
  clock_gettime(clock, &time);
  return duration_of(time);
}

// Files are stamped by this clock, which lags the exact one.
Duration files_time() { return time_by(CLOCK_REALTIME_COARSE); }

std::string this_boot() {
  std::string id = "unknown";
  std::ifstream("/proc/sys/kernel/random/boot_id") >> id;
  return id;
}

// Unlike the time of the last write, this one moves with `mv` and `cp -p` too.
std::vector<fs::path> files_changed_since(const fs::path& folder, Duration since) {
  std::vector<fs::path> files;
  std::error_code failure;
  for (fs::recursive_directory_iterator each(folder, failure), end; !failure && each != end;
       each.increment(failure)) {
    struct stat status {};
    if (lstat(each->path().c_str(), &status) == 0 &&
        (S_ISREG(status.st_mode) || S_ISLNK(status.st_mode)) &&
        duration_of(status.st_ctim) >= since)
      files.push_back(each->path());
  }
  if (failure) throw Error(fmt::format("Cannot read {}: {}.", folder.string(), failure.message()));
  std::ranges::sort(files);
  return files;
}

std::string name_for(const fs::path& volume) {
  return fmt::format("{:02x}", fmt::join(digest_of(volume.string()), ""));
}

}  // namespace

std::optional<CoverNotes::Note> CoverNotes::latest(const Path& volume) const {
  const Path replicas = replicas_folder_ / name_for(volume);
  const Path mounts = mounts_folder_ / name_for(volume);
  std::error_code absent;  // which gives the earliest time
  return read(fs::last_write_time(replicas, absent) > fs::last_write_time(mounts, absent) ? replicas
                                                                                          : mounts);
}

std::optional<CoverNotes::Note> CoverNotes::read(const Path& file) {
  std::ifstream words(file);
  int64_t ns = 0;
  if (!(words >> ns)) return std::nullopt;
  Note note{Duration(ns)};
  words >> note.boot;
  return note;
}

void CoverNotes::write(const Path& file, const Note& note) {
  const Path draft = Path(file).concat(fmt::format(".{}", gettid()));
  std::error_code failure;
  fs::create_directories(file.parent_path(), failure);
  const bool is_written =
      (std::ofstream(draft) << note.at.count() << ' ' << note.boot << std::flush).good() &&
      replace_on_disk(draft, file);
  if (is_written) return;
  fs::remove(draft, failure);
  spdlog::warn("Cannot write {}, which says since when a volume has been mounted.", file.string());
}

void CoverNotes::note_filling(const Path& volume, bool is_from_here, bool is_covered) const {
  if (!is_from_here && (is_covered || awaits_look(volume))) return;
  // A mount that has refused may have done so for a holder, who writes on after the fill.
  const bool is_shut = is_covered && !awaits_look(volume);
  write(replicas_folder_ / name_for(volume), {files_time(), is_shut ? this_boot() : ""});
}

bool CoverNotes::awaits_look(const Path& volume) const {
  const std::optional<Note> note = latest(volume);
  return note && note->boot.empty();
}

std::optional<Duration> CoverNotes::open_since(const Path& volume, bool was_covered) const {
  const std::optional<Note> note = latest(volume);
  if (note && note->boot.empty()) return note->at;
  if (was_covered) return std::nullopt;
  if (!note) {  // This machine has not seen it filled, which was after its last mount, if any.
    const std::optional<Note> last = read(mounts_folder_ / kLastMount);
    return last ? std::optional(last->at) : std::nullopt;
  }
  // Within one boot only an operator uncovers it, to change what the next `create` starts from.
  if (note->boot == this_boot()) return std::nullopt;
  return std::max(note->at, files_time() - time_by(CLOCK_BOOTTIME));
}

// Holders are sought first, since one may write and then end.
CoverNotes::LeftOut CoverNotes::left_out(const Path& volume, const Path& disk,
                                         bool was_covered) const {
  const Path note = mounts_folder_ / name_for(volume);
  const std::optional<Duration> since = open_since(volume, was_covered);
  const Duration began = files_time();
  if (since) write(note, {*since});  // The folder is covered by now, whatever follows.
  LeftOut found{.holders = holders_of(disk)};
  if (since) found.files = files_changed_since(disk, *since);
  if (found.empty()) {
    write(note, {files_time(), this_boot()});
  } else if (!since) {
    write(note, {began});
  }
  return found;
}

void CoverNotes::note_mounted() const {
  write(mounts_folder_ / kLastMount, {files_time(), this_boot()});
}

}  // namespace abreast::io
