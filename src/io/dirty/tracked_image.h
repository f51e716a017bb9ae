// A real guest's image, its shadow, and the best way that this kernel has to track its writes.
#pragma once

#include <deque>
#include <optional>
#include <thread>

#include "config/config.h"
#include "io/dirty/populator.h"
#include "io/dirty/scrubber.h"
#include "io/dirty/write_log.h"
#include "protocol/checkpoint/tracker.h"

namespace abreast::dirty {

// For one thread at a time. The guest must have parked once. It and the shadow must outlive this.
class TrackedImage final : public checkpoint::Tracker {
 public:
  TrackedImage(const launch::GuestProcess& guest, MutableBytes shadow, config::Tracking tracking);

  checkpoint::Image image() const override { return {live_.bytes(), shadow_}; }
  Extents existing() const override { return existing_extents(guest_.image_fd()); }
  Extents restart(const std::function<void()>& between_steps) override;
  void prepare_for_resync(const Extents& extents, bool joining) override;
  void stop_tracking() override;
  void end_resync() override;
  void give_back_zeros(PageList& pages) override;

  void take_all(PageList& pages) override;
  void take_some(PageList& pages) override;
  void take_missed(PageList& pages) override { scrubber_.take_missed(pages); }
  size_t backlog() const override;
  Duration period() const override;
  bool follows_writes() const override { return !logs_.empty(); }

  void protect_in_batch() override;
  void expect_cut() override;
  bool cut_awaits_batched_protect() const override;
  void prepare_for_cut() override;
  bool can_hurry_for_cut() const override;

  // Gives the shadow's memory back, while no sender, receiver or feed is at work. The next joiner
  // is sent everything.
  void discard_shadow();

  uint64_t finished_batch() const override { return guest_.finished_batch(); }
  const launch::GuestProcess& guest() const { return guest_; }
  // These three are for any thread.
  uint64_t faults() const;
  uint64_t batched_protects() const;
  Scrubber::Counts scrub_counts() const { return scrubber_.counts(); }

 private:
  void start_logs();
  void keep_shadow_only_in(const Extents& extents);
  // It only saves page faults later, and any thread may call it.
  void populate_guest(Extent extent) const;
  // Adds the pages that the guest's holes have changed, and frees the rest of them in the shadow.
  void take_holes(PageList& pages);
  // Gives back what is kept about each 2 MiB that `extent` touches, if all of that is zeros.
  void forget_empty_stretches(Extent extent);
  // This process's, for 2 MiB of the image and of the shadow. That part of the shadow becomes
  // zeros.
  void free_page_tables(Extent stretch) const;
  // Of the stretches that the guest has left while nobody heeded its holes.
  void free_page_tables_outside(const Extents& extents);
  void scan(PageList& pages);

  const launch::GuestProcess& guest_;
  Mapping live_;
  MutableBytes shadow_;
  launch::Region window_;
  // One for each of the guest's cores, or none. A page is given whenever any of them gives it.
  std::deque<WriteProtection> protections_;
  std::deque<WriteLog> logs_;
  Scrubber scrubber_{guest_, shadow_, logs_};
  bool tracking_ = false;
  uint64_t holes_taken_ = 0;
  Extents prepared_;  // for the last resync or feed
  std::jthread unprotecting_;
  std::optional<Populator> populator_;
};

}  // namespace abreast::dirty
