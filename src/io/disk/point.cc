#include "io/disk/point.h"

#include <fmt/chrono.h>
#include <sys/stat.h>

#include <algorithm>
#include <fstream>

#include "base/sync.h"
#include "base/time.h"
#include "io/disk/abandoned.h"
#include "io/disk/whole_transfers.h"
#include "protocol/store/segment.h"

namespace abreast::disk {
namespace {

namespace fs = std::filesystem;

constexpr const char* kLabel = "point";
constexpr int kLabelsVersion = 1;
constexpr std::array kOccasions{"periodic", "recovery", "deploy", "signal", "restart", "rewind"};

// None if it isn't there, as when a point is removed under a reader.
std::vector<fs::path> paths_in(const fs::path& folder) {
  std::vector<fs::path> paths;
  std::error_code error;
  for (fs::directory_iterator each(folder, error), end; !error && each != end;
       each.increment(error)) {
    paths.push_back(*each);
  }
  if (error && error != std::errc::no_such_file_or_directory && error != std::errc::not_a_directory)
    throw Error("Cannot list " + folder.string() + ": " + error.message() + ".");
  return paths;
}

void add_sizes(const fs::path& folder, FileSizes& sizes) {
  for (const fs::path& path : paths_in(folder)) {
    struct stat facts {};
    if (lstat(path.c_str(), &facts) == 0 && S_ISREG(facts.st_mode))
      sizes[facts.st_ino] = facts.st_size;
  }
}

void make_folder(const fs::path& path) {
  if (mkdir(path.c_str(), S_IRWXU) < 0 && errno != EEXIST) or_throw(-1, "create " + path.string());
}

void sync(const fs::path& path) { or_throw(sync_to_disk(path) ? 0 : -1, "sync " + path.string()); }

}  // namespace

const char* name_of(Occasion occasion) { return kOccasions.at(static_cast<size_t>(occasion)); }

std::string time_text(int64_t unix_ns) {
  const Duration time(unix_ns);
  return fmt::format("{:%FT%T}.{:03}Z", fmt::gmtime(std::time_t{time / 1s}), time % 1s / 1ms);
}

std::string Point::name() const { return time_text(mark.unix_ns); }

std::optional<Point> PointsFolder::find(const std::string& name) const {
  std::ifstream label(path_ / name / kLabel);
  if (!label && errno != ENOENT && errno != ENOTDIR)
    or_throw(-1, "read " + (path_ / name).string());
  Point point;
  store::Position& position = point.mark.position;
  int version = 0;
  std::string occasion;
  if (!(label >> version >> point.lineage >> position.restoration >> position.epoch >>
        position.batch >> point.mark.stamp_ns >> point.mark.unix_ns >> point.taken_unix_ns >>
        occasion) ||
      point.name() != name) {
    return std::nullopt;
  }
  if (const auto* known = std::ranges::find(kOccasions, occasion); known != kOccasions.end())
    point.occasion = static_cast<Occasion>(known - kOccasions.begin());
  return point;
}

std::vector<Point> PointsFolder::list() const {
  std::vector<Point> points;
  for (const fs::path& folder : paths_in(path_)) {
    if (const std::optional<Point> point = find(folder.filename())) points.push_back(*point);
  }
  std::ranges::sort(points, {}, &Point::taken_unix_ns);
  return points;
}

FileSizes PointsFolder::files_of(const Point& point) const {
  FileSizes files;
  add_sizes(folder_of(point), files);
  return files;
}

FileSizes PointsFolder::files_of_all() const {
  FileSizes files;
  for (const fs::path& folder : paths_in(path_)) add_sizes(folder, files);
  return files;
}

FileSizes PointsFolder::files_of_store() const {
  FileSizes files;
  add_sizes(store_, files);
  add_sizes(store_ / kStagingFolder, files);
  return files;
}

void PointsFolder::link(const Point& point) const {
  const fs::path folder = folder_of(point);
  make_folder(path_);
  make_folder(folder);
  for (const fs::path& file : paths_in(store_)) {
    const auto name = store::SegmentName::parse(file.filename());
    if (!name || name->lineage != point.lineage) continue;
    // A point that was being taken or removed may have left some.
    if (::link(file.c_str(), (folder / file.filename()).c_str()) < 0 && errno != EEXIST)
      or_throw(-1, "link " + file.string());
  }
  if (paths_in(folder).empty()) throw Error("The store's files have been removed.");
}

void PointsFolder::publish(const Point& point) const {
  const fs::path folder = folder_of(point);
  const fs::path draft = folder / "draft";
  const store::Position& position = point.mark.position;
  const std::string text =
      fmt::format("{} {} {} {} {} {} {} {} {}\n", kLabelsVersion, point.lineage,
                  position.restoration, position.epoch, position.batch, point.mark.stamp_ns,
                  point.mark.unix_ns, point.taken_unix_ns, name_of(point.occasion));
  const Descriptor file(
      or_throw(open(draft.c_str(), O_WRONLY | O_CREAT | O_TRUNC | O_CLOEXEC, 0600),
               "create " + draft.string()));
  write_all(file.get(), Buffer(text.begin(), text.end()), draft);
  for (const fs::path& each : {folder, path_, store_}) sync(each);
  or_throw(replace_on_disk(draft, folder / kLabel) ? 0 : -1, "write " + folder.string());
}

// Or a power cut might bring it back without its files.
void PointsFolder::withdraw(const Point& point) const {
  const fs::path label = folder_of(point) / kLabel;
  or_throw(unlink(label.c_str()), "remove " + label.string());
  sync_to_disk(label.parent_path());
}

bool PointsFolder::remove_a_leftover() const {
  for (const fs::path& folder : paths_in(path_)) {
    if (find(folder.filename())) continue;
    const std::vector<fs::path> files = paths_in(folder);
    const fs::path& path = files.empty() ? folder : files.front();
    or_throw(std::remove(path.c_str()), "remove " + path.string());
    return true;
  }
  return false;
}

}  // namespace abreast::disk
