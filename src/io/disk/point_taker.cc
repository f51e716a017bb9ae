#include "io/disk/point_taker.h"

#include <pthread.h>
#include <spdlog/spdlog.h>

#include <algorithm>

#include "base/error.h"
#include "io/disk/abandoned.h"

namespace abreast::disk {
namespace {

namespace fs = std::filesystem;
using Kind = store::SavedState::Kind;

constexpr Duration kLookEvery = 2s;
// So a server that keeps crashing, or is often signalled, pushes out no other points.
constexpr size_t kMostOfOneOccasion = 300;
constexpr uint64_t kUsualBudgetIsOneIn = 4;  // parts of the disk
constexpr uint64_t kLeftFreeIsOneIn = 20;    // likewise, for other programs
// A rewind writes a second store beside the first. So does a spare that was a replica.
constexpr uint64_t kStoresWithRoom = 2;
// A commit's sync may wait while a file's blocks are freed.
constexpr Duration kRestAfterRemoval = 10ms;

uint64_t bytes_of_all(const FileSizes& files) {
  uint64_t bytes = 0;
  for (const auto& [file, size] : files) bytes += size;
  return bytes;
}

uint64_t bytes_beyond(const FileSizes& files, const FileSizes& others) {
  uint64_t bytes = 0;
  for (const auto& [file, size] : files) bytes += others.contains(file) ? 0 : size;
  return bytes;
}

}  // namespace

PointTaker::PointTaker(const fs::path& store, const PointRules& rules)
    : store_(store),
      rules_(rules),
      periodic_at_(Clock::now() + rules.every),
      thread_([this](const std::stop_token& stop) { run(stop); }) {}

void PointTaker::note(const store::SavedState& state) {
  last_ = state;
  if (state.kind == Kind::kFound) return order(state, Occasion::kRecovery);
  if (state.kind == Kind::kEnded) {
    last_.reset();
    return order(state, Occasion::kRewind);
  }
  if (Clock::now() < periodic_at_) return;
  periodic_at_ = Clock::now() + rules_.every;
  order(state, Occasion::kPeriodic);
}

void PointTaker::heed_asking() {
  if (asked_ == Occasion::kPeriodic) return;
  const Occasion occasion = asked_.exchange(Occasion::kPeriodic);
  // A spare has no part in a deploy, but may load what it has found for a restart.
  if (last_ && (last_->kind == Kind::kSynced || occasion == Occasion::kRestart))
    order(*last_, occasion);
}

void PointTaker::order(const store::SavedState& state, Occasion occasion) {
  if (rules_.greatest_age == Duration{} && occasion != Occasion::kRewind) return;
  const std::lock_guard lock(mutex_);
  if (unlinked_.size() == kMostUnlinked) return;
  unlinked_.push_back({state.lineage, state.mark, occasion, wall_clock().count()});
  changed_.notify_all();
}

void PointTaker::await_links() {
  std::unique_lock lock(mutex_);
  changed_.wait(lock, [&] { return unlinked_.empty(); });
}

// What has been ordered is taken even as the process ends.
void PointTaker::run(const std::stop_token& stop) {
  pthread_setname_np(pthread_self(), "points");
  for (Duration rest = kLookEvery;;) {
    std::unique_lock lock(mutex_);
    const bool is_ordered = changed_.wait_for(lock, stop, rest, [&] { return !unlinked_.empty(); });
    lock.unlock();
    if (!is_ordered && stop.stop_requested()) return;
    try {
      if (is_ordered) take_ordered();
      if (is_ordered || rest == kLookEvery) prune();
      rest = folder_.remove_a_leftover() ? kRestAfterRemoval : kLookEvery;
    } catch (const Error& error) {
      warn(error.what());
      rest = kLookEvery;
    }
  }
}

// All are linked before any is synced, since the store may be waiting. But an ended lineage may be
// about to have no other names, and a folder without a label would be removed after a power cut.
void PointTaker::take_ordered() {
  std::vector<Point> linked;
  for (std::unique_lock lock(mutex_); !unlinked_.empty(); changed_.notify_all()) {
    const Point point = unlinked_.front();
    lock.unlock();
    try {
      if (!folder_.find(point.name())) folder_.link(point);
      point.occasion == Occasion::kRewind ? publish(point) : linked.push_back(point);
    } catch (const Error& error) {
      warn(error.what());
    }
    lock.lock();
    unlinked_.pop_front();
  }
  for (const Point& point : linked) publish(point);
}

void PointTaker::publish(Point point) const {
  if (const std::optional<Point> same = folder_.find(point.name())) {
    if (same->occasion >= point.occasion) return;
    point = {same->lineage, same->mark, point.occasion, point.taken_unix_ns};
  }
  folder_.publish(point);
}

// The newest are kept. Their files count in full, as if the store had given them all up already, so
// it has its room however soon it does that.
void PointTaker::prune() {
  clear_up_staging(store_);
  std::vector<Point> points = folder_.list();
  std::ranges::reverse(points);
  if (points.empty()) return own_bytes_.store(0);
  const FileSizes of_store = folder_.files_of_store();
  const uint64_t room_bytes = room(of_store);
  FileSizes kept;
  uint64_t kept_bytes = 0;
  std::map<Occasion, size_t> counts;
  for (const Point& point : points) {
    FileSizes files = folder_.files_of(point);
    const uint64_t with_it = kept_bytes + bytes_beyond(files, kept);
    const bool is_copy =
        point.occasion == Occasion::kRewind && bytes_beyond(files, of_store) < bytes_of_all(files);
    const bool is_old = wall_clock() - Duration(point.taken_unix_ns) >= rules_.greatest_age;
    if (!is_copy &&
        (is_old || with_it > room_bytes || ++counts[point.occasion] > kMostOfOneOccasion)) {
      if (!is_old && kept.empty()) warn("The disk or storage.points_mib has no room for it.");
      folder_.withdraw(point);
      continue;
    }
    if (kept.empty()) has_warned_ = false;
    kept.merge(files);
    kept_bytes = with_it;
  }
  own_bytes_ = bytes_beyond(kept, of_store);
}

uint64_t PointTaker::room(const FileSizes& of_store) const {
  std::error_code error;
  const fs::space_info disk = fs::space(store_, error);
  if (error) throw Error("Cannot look at " + store_.string() + ": " + error.message() + ".");
  const uint64_t ours =
      disk.available + bytes_of_all(of_store) + bytes_beyond(folder_.files_of_all(), of_store);
  const uint64_t needed = kStoresWithRoom * most_stored_bytes_ + disk.capacity / kLeftFreeIsOneIn;
  return std::min(rules_.budget_bytes.value_or(disk.capacity / kUsualBudgetIsOneIn),
                  ours - std::min(ours, needed));
}

void PointTaker::warn(const std::string& sentence) {
  if (!std::exchange(has_warned_, true))
    spdlog::warn("The latest restore point cannot be kept. {}", sentence);
}

}  // namespace abreast::disk
