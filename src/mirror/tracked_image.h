// A guest's image as `abreast` sees it: its memory, a shadow, and which pages it has written.
#pragma once

#include <optional>
#include <thread>

#include "config/config.h"
#include "mirror/write_log.h"

namespace abreast::mirror {

// For one thread at a time. The guest must have parked once. It and the shadow must outlive this.
class TrackedImage {
 public:
  TrackedImage(const launch::GuestProcess& guest, MutableBytes shadow, config::Tracking tracking);

  memory::Image image() const { return {live_.bytes(), shadow_}; }
  // The pages that may not be zeros.
  Extents existing() const { return existing_extents(guest_.image_fd()); }

  // Tracks writes from now on, and gives existing(). It takes a while, and
  // calls `between_steps` meanwhile.
  Extents restart(const std::function<void()>& between_steps);
  // Until the next restart(). Otherwise a guest that has just lost its twin, and has a backlog,
  // would still take a fault for each page. It returns at once.
  void stop_tracking();
  // Makes the shadow zeros everywhere else.
  void keep_shadow_only_in(const Extents& extents);

  // These only save page faults later, and any thread may call them.
  void populate_shadow(Extent extent) const;
  void populate_guest(Extent extent) const;

  // Gives at least the pages written since they were last given. The guest may be running: whatever
  // it writes is either there to be read on return, or leads to the page being given again.
  void take_all(PageList& pages);
  // The same, but leaves out those that are cheaper to take a little later.
  void take_some(PageList& pages);
  // Whether taking pages costs so little that it can be done at any time.
  bool follows_writes() const { return log_.has_value(); }
  // A cut is near, so as few pages as possible should be left for its take_all().
  void prepare_for_cut() {
    if (log_) log_->close_busy_pages_too();
  }
  // See WriteLog.
  void sweep() {
    if (log_) log_->sweep();
  }
  uint64_t sweeps() const { return log_ ? log_->sweeps() : 0; }  // for any thread
  void expect_cut() {
    if (log_) log_->expect_cut();
  }
  bool cut_awaits_sweep() const { return log_ && log_->cut_awaits_sweep(); }
  // Whether prepare_for_cut() is of use. A guest that needed a sweep has no idle moments for it.
  bool can_hurry_for_cut() const { return log_ && !log_->swept_for_cut(); }
  // How many pages take_some() left out, not counting any that are written all the time.
  size_t backlog() const { return log_ ? log_->backlog() : 0; }

  uint64_t faults() const { return log_ ? log_->faults() : 0; }  // for any thread
  uint64_t finished_batch() const { return guest_.finished_batch(); }
  bool guest_is_stopped() const { return guest_.is_stopped(); }

  // How often take_some() is worth calling while the guest is busy. Nothing if it never is.
  std::optional<Duration> period() const;

 private:
  const launch::GuestProcess& guest_;
  Mapping live_;
  MutableBytes shadow_;
  launch::Region window_;
  std::optional<WriteProtection> protection_;
  std::optional<WriteLog> log_;
  bool tracking_ = false;
  std::jthread unprotecting_;
};

// When to call take_some() next: at the tracker's period, and less often while it finds nothing.
class Rhythm {
 public:
  explicit Rhythm(const TrackedImage& image) : period_(image.period()) {}

  Time due() const { return period_ ? taken_at_ + std::max(*period_, rest_) : Time::max(); }
  Time taken_at() const { return taken_at_; }
  void took(size_t pages) {
    taken_at_ = Clock::now();
    rest_ = pages > 0 ? Duration{} : std::min<Duration>(2 * rest_ + 1ms, 8ms);
  }

 private:
  std::optional<Duration> period_;
  Duration rest_{};
  Time taken_at_{};
};

}  // namespace abreast::mirror
