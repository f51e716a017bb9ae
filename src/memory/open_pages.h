// The pages that a guest can write without anyone hearing of it, and when to protect each again.
//
// A write fault opens a page. Closing it costs the guest a system call, and then another fault at
// its next write. Leaving it open costs a comparison in every checkpoint's pause. So most pages are
// closed at once, and those that keep coming straight back are left open for a while.
//
// A guest with no time to spare lets them pile up instead, and then closes them in a sweep: one
// call for a whole stretch of memory, which costs about as much as one page in every 4 MiB of it.
#pragma once

#include <deque>

#include "base/time.h"
#include "memory/extent.h"

namespace abreast::memory {

class OpenPages {
 public:
  // Pages before `first_swept` are only ever closed singly.
  OpenPages(size_t page_count, PageNumber first_swept)
      : history_(page_count), first_swept_(first_swept) {}

  void opened(PageNumber page, Time now);

  // Both append at most `most` stretches, each to be closed in one call, whose pages count as open
  // until closed(). The first gives single pages, the oldest first. The second gives the cheapest
  // way to close all that are due. It may take in others, which then only fault once more.
  void start_closing(Time now, size_t most, Extents& stretches);
  void start_sweep(Time now, size_t most, Extents& stretches);
  // Those of the busy pages that aren't busy any more can then be left out of a pause.
  void close_busy_pages_too();
  // The first `count` stretches that were being closed now are. Appends their pages.
  void closed(size_t count, PageList& pages);

  void append_open(PageList& pages) const;
  // The pages that are not being left open on purpose.
  size_t backlog() const { return fresh_.size() + closing_.size(); }
  size_t size() const { return backlog() + busy_.size(); }
  size_t stretches_closing() const { return pages_in_stretch_.size(); }

 private:
  struct History {
    uint32_t closed_at : 30 = 0;  // in ticks, which wrap
    uint32_t quick_returns : 2 = 0;
  };
  struct Busy {
    PageNumber page;
    Time until;
  };

  void end_busy_spells(Time now);
  void close_first(size_t count, Time now, Extents& stretches);

  std::vector<History> history_;
  PageNumber first_swept_;
  // A page can be in more than one of these: its fault may be heard of before its closing is.
  std::deque<PageNumber> fresh_;
  std::deque<Busy> busy_;
  std::deque<PageNumber> closing_;
  std::deque<size_t> pages_in_stretch_;  // divides up `closing_`
};

}  // namespace abreast::memory
