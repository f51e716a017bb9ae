// Takes a store's restore points, and removes those that are too old or have no room.
//
// All that touches the disk is done by a thread of its own. The store's thread only names the
// commit. The last state of an ended lineage is listed, whatever the settings, for as long as the
// store keeps it as the service's second copy.
// journal/a-restore-point-is-a-second-name.md
#pragma once

#include <atomic>
#include <condition_variable>
#include <deque>
#include <mutex>
#include <thread>

#include "base/time.h"
#include "io/disk/point.h"
#include "protocol/store/saved_state.h"

namespace abreast::disk {

struct PointRules {
  Duration every{};
  Duration greatest_age{};               // with none, no point is kept
  std::optional<uint64_t> budget_bytes;  // or else a share of the disk
};

class PointTaker {
 public:
  PointTaker(const std::filesystem::path& store, const PointRules& rules);

  // For any thread. None of these waits.

  // The point has nothing that the store is given from now on.
  void ask(Occasion occasion) { asked_ = occasion; }
  void set_most_stored_bytes(uint64_t bytes) { most_stored_bytes_ = bytes; }
  // What the points alone keep on the disk, and would give up for the store.
  uint64_t own_bytes() const { return own_bytes_; }

  // For the store's thread.

  void note(const store::SavedState& state);
  // Between any two of the store's steps.
  void heed_asking();
  // Before the store removes a file. It waits only while a point's segments are being linked, and
  // until that of an ended lineage would outlast a power cut.
  void await_links();

 private:
  static constexpr size_t kMostUnlinked = 64;

  void order(const store::SavedState& state, Occasion occasion);
  void run(const std::stop_token& stop);
  void take_ordered();
  void publish(Point point) const;
  void prune();
  uint64_t room(const FileSizes& of_store) const;
  void warn(const std::string& sentence);

  const std::filesystem::path store_;
  const PointsFolder folder_{store_};
  const PointRules rules_;
  std::atomic<Occasion> asked_ = Occasion::kPeriodic;  // which nobody asks for
  std::atomic<uint64_t> most_stored_bytes_ = 0;
  std::atomic<uint64_t> own_bytes_ = 0;

  // The store's thread's alone.
  std::optional<store::SavedState> last_;
  Time periodic_at_;

  std::mutex mutex_;
  std::condition_variable_any changed_;
  std::deque<Point> unlinked_;

  bool has_warned_ = false;  // since a point was last kept
  std::jthread thread_;
};

}  // namespace abreast::disk
