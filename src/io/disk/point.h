// Restore points as they lie on a disk: see docs/internals/store-format.md.
//
// A point is a commit, and a second name for each segment that its lineage had then. The store
// neither changes nor reuses what such a file has, so nothing is copied.
#pragma once

#include <sys/types.h>

#include <filesystem>
#include <vector>

#include "protocol/store/state.h"

namespace abreast::disk {

// What came next. Of several for one commit, the point has the last of these.
enum class Occasion : uint8_t { kPeriodic, kRecovery, kDeploy, kSignal, kRestart, kRewind };
const char* name_of(Occasion occasion);

struct Point {
  // The time of its state, as time_text() gives it.
  std::string name() const;

  uint64_t lineage = 0;
  store::Mark mark;
  Occasion occasion = Occasion::kPeriodic;
  int64_t taken_unix_ns = 0;
};

// Such as 2027-01-08T14:07:00.123Z.
std::string time_text(int64_t unix_ns);

using FileSizes = std::map<ino_t, uint64_t>;

// The points of one store. Any process may read them, and only the store's own changes them. All of
// these throw Error if the disk fails.
class PointsFolder {
 public:
  explicit PointsFolder(const std::filesystem::path& store)
      : store_(store), path_(store / "points") {}

  std::filesystem::path folder_of(const Point& point) const { return path_ / point.name(); }
  // The one that was taken first comes first.
  std::vector<Point> list() const;
  std::optional<Point> find(const std::string& name) const;
  FileSizes files_of(const Point& point) const;
  FileSizes files_of_all() const;  // whether or not they are listed
  FileSizes files_of_store() const;

  // The store must remove no segment meanwhile.
  void link(const Point& point) const;
  // Only then is it listed. It also replaces what an earlier call has said.
  void publish(const Point& point) const;
  // Leaves its files for remove_a_leftover().
  void withdraw(const Point& point) const;
  // Removes one file of a point that isn't listed. Says whether there was any.
  bool remove_a_leftover() const;

 private:
  std::filesystem::path store_;
  std::filesystem::path path_;
};

}  // namespace abreast::disk
