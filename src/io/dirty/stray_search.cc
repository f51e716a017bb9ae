#include "io/dirty/stray_search.h"

#include <spdlog/spdlog.h>

namespace abreast::dirty {
namespace {

// One thread reads so many in a millisecond or two, which a helper can lose to the scheduler.
constexpr size_t kTablesWorthSharing = 2560;
constexpr int kTimesAsLongAsSlicing = 100;

}  // namespace

StraySearch::Found StraySearch::find(std::deque<WriteProtection>& cores) {
  const LockWatch::Sight sight = look(cores);
  must_search_ |= sight != LockWatch::Sight::kUndisturbed;
  if (!must_search_) return {std::vector<checkpoint::PageList>(cores.size())};
  const OwnLocks own;
  const bool is_watched = sight != LockWatch::Sight::kUnwatched;
  if (is_watched) std::ranges::for_each(cores, &WriteProtection::await_other_users);
  Found found{search(cores), is_watched};
  must_search_ = false;

  std::string watch = is_watched ? "on" : watch_.value().trouble();
  const std::lock_guard lock(report_mutex_);
  if (!is_watched && !watch.empty() && watch != report_.watch)
    spdlog::warn("{} Each checkpoint will read all of the guest's page tables.", watch);
  report_ = {report_.searches + 1, watch.empty() ? "off" : std::move(watch)};
  return found;
}

StraySearch::Report StraySearch::report() const {
  const std::lock_guard lock(report_mutex_);
  return report_;
}

LockWatch::Sight StraySearch::look(const std::deque<WriteProtection>& cores) {
  if (watch_) return watch_->look();
  std::vector<Space> spaces;
  spaces.reserve(cores.size());
  for (const WriteProtection& core : cores) spaces.push_back(core.space());
  watch_.emplace(std::move(spaces));
  return LockWatch::Sight::kUnwatched;
}

std::vector<checkpoint::PageList> StraySearch::search(std::deque<WriteProtection>& cores) {
  if (const Time now = Clock::now(); now >= slice_again_at_) {
    slices_ = cores.front().slices();
    slice_again_at_ = now + (Clock::now() - now) * kTimesAsLongAsSlicing;
  }
  std::vector<checkpoint::PageList> found(cores.size());
  std::mutex found_mutex;
  std::atomic<size_t> taken = 0;
  auto read_slices = [&](checkpoint::Share) {
    const OwnLocks own;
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
