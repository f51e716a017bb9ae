#include "guest/filesystem/leftovers.h"

#include <sys/stat.h>

#include <boost/container/map.hpp>
#include <boost/container/set.hpp>
#include <optional>

#include "base/digest.h"
#include "guest/core/clock.h"
#include "guest/core/immortal.h"
#include "guest/filesystem/disk_listing.h"
#include "guest/filesystem/disk_origin.h"
#include "guest/filesystem/forgotten_names.h"

namespace abreast::guest::leftovers {
namespace {

// A folder with more names than this on the disk may have as many, so a listing is always paid for.
constexpr size_t kRemovalsBeforeListing = 1024;
// Files' times are coarse, and one that is made just after a removal must not seem older.
constexpr int64_t kFileTimesLagNs = 20 * kMillisecond;
// A file is put on the machines in turn, and the server may have removed the first copy by then.
constexpr int64_t kCopiesArriveWithinNs = 2 * kSecond;

template <typename Value>
using ByPath = boost::container::map<Digest, Value, std::less<>,
                                     heap::Allocator<std::pair<const Digest, Value>>>;
using Paths = boost::container::set<Digest, std::less<>, heap::Allocator<Digest>>;

// The removals that have given way to listings.
constinit ForgottenNames forgotten;

// A guest is known by when it started.
int64_t this_guest() { return machine().started_at_ns; }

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
    if (listed_by == 0 || listed.contains(path)) return std::nullopt;
    const Digest shape = shape_of(text);
    const std::optional<int64_t> removed_ns = forgotten.removed_by_ns(path, shape);
    if (!removed_ns) return std::nullopt;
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
};

Immortal<ByPath<History>> folders;

// For what the disk has at `path`. Gives the vacancy that makes it a leftover, if it is one. On the
// disk where the name was free, whatever has it now has come since.
std::optional<Vacancy> judge(History& history, const Path& path) {
  const std::optional<Vacancy> vacancy = history.vacancy_of(path.view());
  struct stat status {};
  const bool is_older = vacancy && vacancy->seen_by != this_guest() &&
                        kernel(SYS_lstat, path.for_kernel(), &status) == 0 &&
                        to_nanoseconds(status.st_ctim) <= vacancy->at_ns - kFileTimesLagNs;
  return is_older ? vacancy : std::nullopt;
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
  });
  for (const auto& [path, vacancy] : history.removals)
    forgotten.add(path, vacancy.shape, vacancy.at_ns);
  history = {.removals = std::move(hiding),
             .listed = std::move(listed),
             .listed_at_ns = time_of_day_ns(),
             .listed_by = this_guest()};
}

// Of one file on one machine, until it is written to.
Digest identity_of(const struct stat& status) {
  return digest_of(bytes_of(std::array<int64_t, 3>{
      static_cast<int64_t>(status.st_ino), status.st_size, to_nanoseconds(status.st_mtim)}));
}

void note_vacancy(std::string_view path, int64_t at_ns, int64_t seen_by) {
  History& history = (*folders)[digest_of(folder_of(path))];
  history.removals[digest_of(path)] = {at_ns, seen_by, shape_of(path)};
  ++history.removals_since_listing;
}

}  // namespace

RemovedFile::RemovedFile(const Path& path, const struct stat& status)
    : removed_at_ns_(time_of_day_ns()),
      removed_by_(this_guest()),
      identity_(identity_of(status)),
      contents_(DiskOrigin::describe_contents(path, status)) {}

bool RemovedFile::has_given_way(const Path& path) const {
  struct stat status {};
  if (kernel(SYS_lstat, path.for_kernel(), &status) != 0 || identity_of(status) == identity_)
    return false;
  if (removed_by_ != this_guest()) {
    if (to_nanoseconds(status.st_ctim) <= removed_at_ns_ - kFileTimesLagNs) return false;
    if (to_nanoseconds(status.st_mtim) <= removed_at_ns_ + kCopiesArriveWithinNs &&
        DiskOrigin::describe_contents(path, status) == contents_) {
      return false;
    }
  }
  note_vacancy(path.view(), removed_at_ns_, this_guest());
  return true;
}

void note_removal(std::string_view path) {
  note_vacancy(path, time_of_day_ns(), this_guest());
  History& history = (*folders)[digest_of(folder_of(path))];
  if (std::min(history.removals_since_listing, history.removals.size()) >
      std::max(kRemovalsBeforeListing, history.listed.size())) {
    replace_by_listing(folder_of(path), history);
  }
}

bool include(const Path& path) {
  if (folders->empty() || path.view().empty()) return false;
  auto folder = folders->find(digest_of(folder_of(path.view())));
  return folder != folders->end() && judge(folder->second, path);
}

}  // namespace abreast::guest::leftovers
