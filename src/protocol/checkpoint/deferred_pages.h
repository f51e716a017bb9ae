// Pages that have been written, and are held back in case they are written again: a write-back
// cache in front of the link.
//
// Much of what a request writes is soon undone or overwritten: its answer's buffer is freed and
// used again, and its connection's timers are cleared by the client's ACK. A page that waits here
// is sent once for all of that. The limits bound what is left to send when a cut is wanted.
#pragma once

#include <boost/unordered/unordered_flat_map.hpp>

#include "base/time.h"
#include "protocol/checkpoint/page.h"

namespace abreast::checkpoint {

class DeferredPages {
 public:
  // A page that is not written again is let go after one to two times `age`.
  void set_limits(size_t pages, Duration age) {
    limit_ = pages;
    age_ = age;
  }

  // Takes in `pages`, and replaces them by those that must be sent now, which were written longest
  // ago. They come in lots, to fill whole packets. `lines` go with them, as in Writes.
  void exchange(PageList& pages, LineMasks& lines, Time now);
  // Adds all that are held to `pages`.
  void release_into(PageList& pages, LineMasks& lines);

  size_t size() const { return held_.size(); }

 private:
  struct Held {
    Time written_at;
    LineMask lines = 0;
  };

  // Lets go of the pages that `lines` has nothing for yet.
  void let_go(PageList& pages, LineMasks& lines);

  size_t limit_ = 0;
  Duration age_{};
  Time aged_at_{};
  boost::unordered_flat_map<PageNumber, Held> held_;
  std::vector<std::pair<Time, PageNumber>> by_age_;
};

}  // namespace abreast::checkpoint
