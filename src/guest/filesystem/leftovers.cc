#include "guest/filesystem/leftovers.h"

#include <sys/stat.h>

#include <boost/container/map.hpp>
#include <boost/container/set.hpp>
#include <optional>

#include "base/digest.h"
#include "guest/core/clock.h"
#include "guest/core/immortal.h"
#include "guest/core/machine.h"
#include "guest/core/refusals.h"
#include "guest/filesystem/disk_listing.h"
#include "guest/filesystem/forgotten_names.h"
#include "guest/threads/scheduler.h"

namespace abreast::guest::leftovers {
namespace {

// A folder with more names than this on the disk may have as many, so a listing is always paid for.
constexpr size_t kRemovalsBeforeListing = 1024;
// Files' times are coarse, so one that is made just after a removal may seem older.
constexpr int64_t kFileTimesLagNs = 20 * kMillisecond;
// A removed file is known by its size, and so much of its beginning.
constexpr int64_t kKnownBytes = 1 << 20;

template <typename Value>
using ByPath = boost::container::map<Digest, Value, std::less<>,
                                     heap::Allocator<std::pair<const Digest, Value>>>;
using Paths = boost::container::set<Digest, std::less<>, heap::Allocator<Digest>>;

// The removals that have given way to listings.
constinit ForgottenNames forgotten;

Digest shape_of(std::string_view path) {
  return ForgottenNames::shape_of(digest_of(folder_of(path)), name_of(path));
}

// A name was free on one machine's disk, at a time of the day.
struct Vacancy {
  int64_t at_ns = 0;
  int64_t seen_by = 0;
  Digest shape{};
};

struct History {
  // The last that is known of.
  std::optional<Vacancy> vacancy_of(std::string_view text) {
    const Digest path = digest_of(text);
    if (auto found = removals.find(path); found != removals.end()) return found->second;
    if (listed.contains(path)) return std::nullopt;
    if (listed_by == 0) return emptied;
    const Digest shape = shape_of(text);
    const std::optional<int64_t> removed_ns = forgotten.removed_by_ns(path, shape);
    if (!removed_ns) return emptied;
    if (listed_by != this_guest())
      return Vacancy{std::min(*removed_ns, listed_at_ns), listed_by, shape};
    listed.insert(path);  // it has come to this disk since, however old it seems
    return std::nullopt;
  }

  ByPath<Vacancy> removals;
  size_t removals_since_listing = 0;
  Paths listed;
  int64_t listed_at_ns = 0;
  int64_t listed_by = 0;
  std::optional<Vacancy> emptied;  // of every name, if the server has removed the folder
};

Immortal<ByPath<History>> folders;

// For what the disk has at `path`. Gives the vacancy that makes it a leftover, if it is one. On the
// disk where the name was free, whatever has it now has come since.
std::optional<Vacancy> judge(History& history, const Path& path) {
  const std::optional<Vacancy> vacancy = history.vacancy_of(path.view());
  struct stat status {};
  if (!vacancy || kernel(SYS_lstat, path.for_kernel(), &status) != 0) return std::nullopt;
  const int64_t changed_at_ns = to_nanoseconds(status.st_ctim);
  if (vacancy->seen_by != this_guest())
    return changed_at_ns <= vacancy->at_ns ? vacancy : std::nullopt;
  // Its copies on other disks may seem as old as it does.
  if (changed_at_ns - kFileTimesLagNs < vacancy->at_ns)
    history.removals[digest_of(path.view())].at_ns = changed_at_ns - kFileTimesLagNs;
  return std::nullopt;
}

// Only the removals that hide something on this disk are kept as they are.
void replace_by_listing(std::string_view folder, History& history) {
  Paths listed;
  ByPath<Vacancy> hiding;
  list_disk(folder, [&](const Path& path, const dirent64&) {
    if (auto vacancy = judge(history, path)) {
      hiding.emplace(digest_of(path.view()), *vacancy);
    } else {
      listed.insert(digest_of(path.view()));
    }
    return true;
  });
  for (const auto& [path, vacancy] : history.removals)
    forgotten.add(path, vacancy.shape, vacancy.at_ns);
  history = {.removals = std::move(hiding),
             .listed = std::move(listed),
             .listed_at_ns = time_of_day_ns(),
             .listed_by = this_guest(),
             .emptied = history.emptied};
}

Digest digest_beginning(const Path& path, const struct stat& status, int64_t bytes) {
  Digest digest{};
  if (!S_ISREG(status.st_mode)) return digest;
  const long fd = kernel(SYS_open, path.for_kernel(), O_RDONLY | O_NONBLOCK | O_NOCTTY);
  const MutableBytes block = machine().file_block;
  const int64_t end = std::min(bytes, kKnownBytes);
  for (int64_t at = 0; at < end; at += std::ssize(block)) {
    const long count =
        kernel(SYS_pread64, fd, block.data(), std::min(std::ssize(block), end - at), at);
    digest = digest_of(block.first(std::max(count, 0L)), digest);
  }
  kernel(SYS_close, fd);
  return digest;
}

void note_vacancy(std::string_view path, int64_t at_ns, int64_t seen_by) {
  History& history = (*folders)[digest_of(folder_of(path))];
  history.removals[digest_of(path)] = {at_ns, seen_by, shape_of(path)};
  ++history.removals_since_listing;
}

}  // namespace

int64_t this_guest() { return machine().started_at_ns; }

int64_t born_at_ns(const Path& path) {
  struct statx status {};
  kernel(SYS_statx, AT_FDCWD, path.for_kernel(), AT_SYMLINK_NOFOLLOW, STATX_BTIME, &status);
  return (status.stx_mask & STATX_BTIME) != 0
             ? to_nanoseconds(timespec{status.stx_btime.tv_sec, status.stx_btime.tv_nsec})
             : 0;
}

RemovedFile::RemovedFile(const Path& path, const struct stat& status)
    : removed_at_ns_(time_of_day_ns()),
      removed_by_(this_guest()),
      takeovers_before_(takeovers().count),
      number_(status.st_ino),
      born_at_ns_(born_at_ns(path)),
      written_at_ns_(to_nanoseconds(status.st_mtim)),
      is_folder_(S_ISDIR(status.st_mode)),
      size_(status.st_size),
      beginning_(digest_beginning(path, status, size_)) {}

Finding RemovedFile::look(const Path& path, int64_t& bytes_read) const {
  struct stat status {};
  if (kernel(SYS_lstat, path.for_kernel(), &status) != 0) return Finding::kTheOld;
  const bool is_here = removed_by_ == this_guest();
  const int64_t written_at_ns = to_nanoseconds(status.st_mtim);
  const bool has_its_number = status.st_ino == number_;
  if (is_folder_) {
    const bool is_new = takeovers().count != takeovers_before_
                            ? born_at_ns(path) > takeovers().last_at_ns
                            : is_here && (!has_its_number || born_at_ns(path) != born_at_ns_);
    return is_new && !runs_as_backup() ? Finding::kTheSameAgain : Finding::kTheOld;
  }
  // A new file may be given the old one's number, and a copy keeps its time of writing.
  if (has_its_number && status.st_size == size_ && written_at_ns == written_at_ns_ &&
      born_at_ns(path) == born_at_ns_) {
    return Finding::kTheOld;
  }
  if (!is_here && to_nanoseconds(status.st_ctim) <= removed_at_ns_) return Finding::kTheOld;

  bytes_read += std::min(size_, kKnownBytes);
  if (status.st_size >= size_ && digest_beginning(path, status, size_) == beginning_) {
    // The same again is new only if it came to the disk of the machine that was then the primary.
    // A copy may keep its original's time of writing.
    const int64_t born_ns = born_at_ns(path);
    const int64_t came_at_ns =
        std::max(written_at_ns, born_ns != 0 ? born_ns : to_nanoseconds(status.st_ctim));
    const bool came_to_a_backup =
        runs_as_backup() ||
        (takeovers().count != takeovers_before_ ? came_at_ns <= takeovers().last_at_ns : !is_here);
    if (status.st_size == size_ && came_to_a_backup) return Finding::kTheOld;
    const bool is_the_same_file = is_here ? has_its_number && born_ns == born_at_ns_
                                          : born_ns != 0 && born_ns <= removed_at_ns_;
    if (is_the_same_file && size_ > 0) return Finding::kTheOldTouched;
    if (status.st_size == size_) return Finding::kTheSameAgain;
  }
  return Finding::kAnother;
}

bool RemovedFile::gives_way(const Path& path) const {
  int64_t bytes_read = 0;
  const Finding found = look(path, bytes_read);
  if (found == Finding::kTheOldTouched)
    refuse("open", "a removed file that another program has touched or added to stays hidden", 0);
  if (!is_later(found)) return false;
  // The twin can't know that it has come to this disk.
  if (found == Finding::kTheSameAgain && twin_runs_batch()) control().wants_checkpoint = 1;
  note_vacancy(path.view(), removed_at_ns_, this_guest());
  // It may seem older than the removal, and the server may not look at it before a failover.
  judge((*folders)[digest_of(folder_of(path.view()))], path);
  return true;
}

bool RemovedFile::was_replaced_here(const Path& path) const {
  struct stat status {};
  if (removed_by_ != this_guest() || runs_as_backup() || takeovers().count != takeovers_before_)
    return false;
  const long result = kernel(SYS_lstat, path.for_kernel(), &status);
  return result == -ENOENT ||
         (result == 0 && (status.st_ino != number_ || born_at_ns(path) != born_at_ns_));
}

std::optional<int64_t> RemovedFile::unsearched_change(const KeptPath& path) const {
  struct stat status {};
  if (kernel(SYS_lstat, path.for_kernel(), &status) != 0) return std::nullopt;
  const int64_t changed_at_ns = to_nanoseconds(status.st_ctim);
  if (changed_at_ns == searched_change_ns_ || changed_at_ns + kFileTimesLagNs < removed_at_ns_)
    return std::nullopt;
  return changed_at_ns;
}

void RemovedFile::note_searched(int64_t changed_at_ns) {
  // Until then a further change could leave the time as it is.
  if (changed_at_ns + kFileTimesLagNs < time_of_day_ns()) searched_change_ns_ = changed_at_ns;
}

void note_removal(std::string_view path) {
  note_vacancy(path, time_of_day_ns(), this_guest());
  History& history = (*folders)[digest_of(folder_of(path))];
  if (std::min(history.removals_since_listing, history.removals.size()) >
      std::max(kRemovalsBeforeListing, history.listed.size())) {
    replace_by_listing(folder_of(path), history);
  }
}

void note_emptying(std::string_view folder, bool showed_disk) {
  History& history = (*folders)[digest_of(folder)];
  // This disk may have leftovers that only an earlier emptying has hidden.
  const bool is_known_here =
      history.emptied ? history.emptied->seen_by == this_guest() : showed_disk;
  history.emptied = {time_of_day_ns(), is_known_here ? this_guest() : 0};
  for (auto& [path, vacancy] : history.removals) vacancy.at_ns = time_of_day_ns();
}

void note_making(std::string_view folder, int64_t at_ns) {
  (*folders)[digest_of(folder)].emptied = {at_ns, this_guest()};
}

bool include(const Path& path) {
  if (folders->empty() || path.view().empty()) return false;
  auto folder = folders->find(digest_of(folder_of(path.view())));
  return folder != folders->end() && judge(folder->second, path);
}

}  // namespace abreast::guest::leftovers
