#include "guest/filesystem/leftovers.h"

#include <sys/stat.h>

#include <boost/container/map.hpp>
#include <boost/container/set.hpp>
#include <optional>

#include "base/digest.h"
#include "guest/core/clock.h"
#include "guest/core/immortal.h"
#include "guest/filesystem/disk_listing.h"

namespace abreast::guest::leftovers {
namespace {

// A folder with more names than this on the disk may have as many, so a listing is always paid for.
constexpr size_t kRemovalsBeforeListing = 1024;
// Files' times are coarse, and one that is made just after a listing must not seem older.
constexpr int64_t kListingMarginNs = kSecond;

template <typename Value>
using ByPath = boost::container::map<Digest, Value, std::less<>,
                                     heap::Allocator<std::pair<const Digest, Value>>>;
using Paths = boost::container::set<Digest, std::less<>, heap::Allocator<Digest>>;

// All times are of the day.
struct History {
  // The last time at which the name is known to have been free.
  std::optional<int64_t> last_free_ns(const Digest& path) const {
    if (auto found = removed_at_ns.find(path); found != removed_at_ns.end()) return found->second;
    return listed.contains(path) ? std::nullopt : listed_at_ns;
  }

  ByPath<int64_t> removed_at_ns;  // since the listing
  Paths listed;
  std::optional<int64_t> listed_at_ns;
};

Immortal<ByPath<History>> folders;

// A folder that can't be listed loses its latest removals.
void replace_by_listing(std::string_view folder, History& history) {
  Paths listed;
  long failure = list_disk(folder, [&](const Path& path, const dirent64&) {
    if (!include(path)) listed.insert(digest_of(path.view()));
  });
  history.removed_at_ns.clear();
  if (failure != 0) return;
  history.listed.swap(listed);
  history.listed_at_ns = time_of_day_ns() - kListingMarginNs;
}

}  // namespace

void note_removal(std::string_view path) {
  History& history = (*folders)[digest_of(folder_of(path))];
  history.removed_at_ns[digest_of(path)] = time_of_day_ns();
  if (history.removed_at_ns.size() > std::max(kRemovalsBeforeListing, history.listed.size())) {
    replace_by_listing(folder_of(path), history);
  }
}

bool include(const Path& path) {
  if (folders->empty() || path.view().empty()) return false;
  auto folder = folders->find(digest_of(folder_of(path.view())));
  if (folder == folders->end()) return false;
  const std::optional<int64_t> free_ns = folder->second.last_free_ns(digest_of(path.view()));
  struct stat status {};
  return free_ns && kernel(SYS_lstat, path.for_kernel(), &status) == 0 &&
         to_nanoseconds(status.st_ctim) <= *free_ns;
}

}  // namespace abreast::guest::leftovers
