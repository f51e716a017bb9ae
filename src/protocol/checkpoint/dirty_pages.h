// The pages that a guest can write without anyone hearing of it, and when to protect each again.
//
// A write fault dirties a page. Protecting it costs the guest a system call, and then another fault
// at its next write. Leaving it dirty costs a comparison in every checkpoint's pause. So most pages
// are protected at once, and those that keep coming straight back are left dirty for a while.
//
// A guest with no time to spare lets them pile up instead, and then protects them in a batched
// protect: one call for a whole stretch of memory, which costs about as much as one page in every 4
// MiB of it.
#pragma once

#include <boost/unordered/unordered_flat_map.hpp>
#include <boost/unordered/unordered_flat_set.hpp>
#include <deque>
#include <memory>

#include "base/time.h"
#include "protocol/checkpoint/extent.h"

namespace abreast::checkpoint {

class DirtyPages {
 public:
  // Pages before `first_batched` are only ever protected singly.
  // If the guest `unmaps` pages to protect them, a stretch has no others, since it couldn't report
  // which of those had been written.
  explicit DirtyPages(PageNumber first_batched, bool unmaps = false)
      : first_batched_(first_batched), unmaps_(unmaps) {}

  void dirtied(PageNumber page, Time now);
  // Each of these will be protected anew, even if that is under way already.
  void found_unprotected(Pages pages, Time now);
  // Just these are dirty, apart from those that are being protected.
  void replace(Pages pages);

  // Both append at most `most` stretches, each to be protected in one call, whose pages count as
  // dirty until confirm_protected(). The first gives single pages, the oldest first. The second
  // gives the cheapest way to protect all that are due. It may take in others, which then only
  // fault once more.
  void start_protecting(Time now, size_t most, Extents& stretches);
  void start_batch(Time now, size_t most, Extents& stretches);
  // Those of the hot pages that aren't hot any more can then be left out of a pause.
  void protect_hot_pages_too();
  // The first `count` stretches that were being protected now are. Appends their pages.
  void confirm_protected(size_t count, PageList& pages);

  void append_dirty(PageList& pages) const;
  // The pages that are not being left dirty on purpose.
  size_t backlog() const { return fresh_.size() + pending_.size(); }
  size_t size() const { return backlog() + hot_.size(); }
  size_t stretches_pending() const { return pages_in_stretch_.size(); }

 private:
  struct History {
    uint32_t protected_at : 30 = 0;  // in ticks, which wrap
    uint32_t quick_returns : 2 = 0;
  };
  struct Hot {
    PageNumber page;
    Time until;
  };

  struct Histories {
    std::array<History, 1024> of_pages;  // consecutive ones
    bool is_used = true;                 // since the last sweep
  };

  History& history_of(PageNumber page);
  void forget_unused_histories(Time now);
  void end_hot_spells(Time now);
  void protect_first(size_t count, Time now, Extents& stretches);

  // An image is mostly holes, so only the stretches that were lately written have any.
  boost::unordered_flat_map<PageNumber, std::unique_ptr<Histories>> histories_;
  Time swept_at_{};
  PageNumber first_batched_;
  bool unmaps_;
  // A page can be in more than one of these: its fault may be heard of before its protecting is.
  std::deque<PageNumber> fresh_;
  std::deque<Hot> hot_;
  // Some of those two's. A guest that unmaps its own stack faults at once, so repeats of that page
  // would never die out.
  boost::unordered_flat_set<PageNumber> awaiting_unmapping_;
  std::deque<PageNumber> pending_;
  std::deque<size_t> pages_in_stretch_;  // divides up `pending_`
};

}  // namespace abreast::checkpoint
