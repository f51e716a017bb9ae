// The pages that a guest can write without anyone hearing of it, and when to protect each again.
//
// A write fault opens a page. Closing it costs the guest a system call, and then another fault at
// its next write. Leaving it open costs a comparison in every checkpoint's pause. So most pages are
// closed at once, and those that keep coming straight back are left open for a while.
#pragma once

#include <deque>

#include "base/time.h"
#include "memory/page.h"

namespace abreast::memory {

class OpenPages {
 public:
  explicit OpenPages(size_t page_count) : history_(page_count) {}

  void opened(PageNumber page, Time now);

  // Appends at most `most` pages that should be closed now. They count as open until closed().
  void start_closing(Time now, size_t most, PageList& pages);
  // Those of the busy pages that aren't busy any more can then be left out of a pause.
  void close_busy_pages_too();
  // The first `count` that were being closed now are. Appends them.
  void closed(size_t count, PageList& pages);

  void append_open(PageList& pages) const;
  // Those that are not being left open on purpose.
  size_t backlog() const { return fresh_.size() + closing_.size(); }
  size_t closing() const { return closing_.size(); }
  size_t size() const { return backlog() + busy_.size(); }

 private:
  struct History {
    uint32_t closed_at : 30 = 0;  // in ticks, which wrap
    uint32_t quick_returns : 2 = 0;
  };
  struct Busy {
    PageNumber page;
    Time until;
  };

  std::vector<History> history_;
  // A page can be in more than one of these: its fault may be heard of before its closing is.
  std::deque<PageNumber> fresh_;
  std::deque<Busy> busy_;
  std::deque<PageNumber> closing_;
};

}  // namespace abreast::memory
