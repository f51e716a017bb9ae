#include "io/dirty/stray_search.h"

#include <mutex>

namespace abreast::dirty {
namespace {

// One thread reads so many in a millisecond or two, which a helper can lose to the scheduler.
constexpr size_t kTablesWorthSharing = 2560;
constexpr int kTimesAsLongAsSlicing = 100;

}  // namespace

std::vector<checkpoint::PageList> StraySearch::find_unprotected(
    std::deque<WriteProtection>& cores) {
  if (const Time now = Clock::now(); now >= slice_again_at_) {
    slices_ = cores.front().slices();
    slice_again_at_ = now + (Clock::now() - now) * kTimesAsLongAsSlicing;
  }
  std::vector<checkpoint::PageList> found(cores.size());
  std::mutex found_mutex;
  std::atomic<size_t> taken = 0;
  auto read_slices = [&](checkpoint::Share) {
    for (size_t job = taken++; job < slices_.extents.size() * cores.size(); job = taken++) {
      const size_t core = job % cores.size();
      checkpoint::PageList pages;
      cores[core].find_unprotected(slices_.extents[job / cores.size()], pages);
      const std::lock_guard lock(found_mutex);
      found[core].insert(found[core].end(), pages.begin(), pages.end());
    }
  };
  if (const size_t tables = slices_.page_tables * cores.size(); tables > kTablesWorthSharing) {
    if (!pool_) pool_.emplace(/*spin=*/1us);
    pool_->run(tables, read_slices);
  } else {
    read_slices({});
  }
  std::ranges::for_each(cores, &WriteProtection::check_guest_outlasted_scan);
  return found;
}

}  // namespace abreast::dirty
