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

// A Bloom filter. With a million paths in it, it takes one other in 150 for one of them.
class PathFilter {
 public:
  void add(const Digest& path) { words_[word_of(path)] |= bits_of(path); }
  bool may_have(const Digest& path) const {
    return (words_[word_of(path)] & bits_of(path)) == bits_of(path);
  }

 private:
  static constexpr size_t kWords = 1 << 18;

  static size_t word_of(const Digest& path) {
    return (path[0] | path[1] << 8 | path[2] << 16) % kWords;
  }
  static uint64_t bits_of(const Digest& path) {
    uint64_t bits = 0;
    for (uint8_t byte : std::span(path).last(5)) bits |= uint64_t{1} << byte % 64;
    return bits;
  }

  std::array<uint64_t, kWords> words_{};
};

// The removals that have given way to listings.
constinit PathFilter forgotten;

// All times are of the day.
struct History {
  // The last time at which the name is known to have been free.
  std::optional<int64_t> last_free_ns(const Digest& path) {
    if (auto found = removed_at_ns.find(path); found != removed_at_ns.end()) return found->second;
    if (!forgotten.may_have(path) || listed.contains(path)) return std::nullopt;
    if (listed_by != machine().started_at_ns) return listed_at_ns;
    listed.insert(path);  // it has come to this disk since, however old it seems
    return std::nullopt;
  }

  ByPath<int64_t> removed_at_ns;
  size_t removals_since_listing = 0;
  Paths listed;
  std::optional<int64_t> listed_at_ns;
  int64_t listed_by = 0;  // a guest, known by when it started
};

Immortal<ByPath<History>> folders;

// For what the disk has at `path`. Gives the time before which it is a leftover, if it is one.
std::optional<int64_t> judge(History& history, const Path& path) {
  const std::optional<int64_t> free_ns = history.last_free_ns(digest_of(path.view()));
  struct stat status {};
  const bool is_older = free_ns && kernel(SYS_lstat, path.for_kernel(), &status) == 0 &&
                        to_nanoseconds(status.st_ctim) <= *free_ns;
  return is_older ? free_ns : std::nullopt;
}

// Only the removals that hide something on this disk are kept as they are.
void replace_by_listing(std::string_view folder, History& history) {
  Paths listed;
  ByPath<int64_t> hiding;
  list_disk(folder, [&](const Path& path, const dirent64&) {
    if (auto free_ns = judge(history, path)) {
      hiding.emplace(digest_of(path.view()), *free_ns);
    } else {
      listed.insert(digest_of(path.view()));
    }
  });
  for (const auto& removal : history.removed_at_ns) forgotten.add(removal.first);
  history = {.removed_at_ns = std::move(hiding),
             .listed = std::move(listed),
             .listed_at_ns = time_of_day_ns() - kListingMarginNs,
             .listed_by = machine().started_at_ns};
}

}  // namespace

void note_removal(std::string_view path) {
  History& history = (*folders)[digest_of(folder_of(path))];
  history.removed_at_ns[digest_of(path)] = time_of_day_ns();
  ++history.removals_since_listing;
  if (std::min(history.removals_since_listing, history.removed_at_ns.size()) >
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
