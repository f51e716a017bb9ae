// The check that never ends: looks in the background for writes that tracking has missed.
//
// A patrol compares the guest's memory with the shadow, and so owes nothing to the kernel's
// tracking or to the runtime's. The logs' strays are suspects too.
//
// The guest runs meanwhile, so most suspects are ordinary writes, and are cleared when tracking
// gives their pages. The rest are judged at the next cut, where guest and shadow must be equal.
// journal/bugs/168-a-write-without-a-fault-escaped-tracking.md has the costs.
#pragma once

#include <boost/unordered/unordered_flat_map.hpp>
#include <deque>

#include "io/dirty/patrol.h"
#include "io/dirty/write_log.h"

namespace abreast::dirty {

// For the thread that has the TrackedImage, except for counts().
class Scrubber {
 public:
  struct Counts {
    uint64_t scrubbed_pages = 0;  // compared with the shadow
    uint64_t missed_pages = 0;    // found to differ at a cut, and repaired
  };

  // All must outlive it.
  Scrubber(int image_fd, Bytes shadow, std::deque<WriteLog>& logs);

  // A resync is about to compare everything. The shadow means nothing until its cut.
  void await_cut();

  // This comes just before tracking is asked for pages.
  void advance();
  // Tracking has given these.
  void clear(checkpoint::Writes given);
  // As Tracker::take_missed().
  void take_missed(PageList& pages);

  Counts counts() const { return {scrubbed_pages_.load(), missed_pages_.load()}; }

 private:
  using Differences = boost::unordered_flat_map<checkpoint::PageNumber, checkpoint::LineMask>;

  // Adds the lines of `slice` in which guest and shadow differ.
  void compare(Extent slice, Differences& differing);

  const int image_fd_;
  const Bytes shadow_;
  std::deque<WriteLog>& logs_;
  Patrol content_patrol_;
  bool shadow_is_whole_ = false;
  Differences suspects_;
  Buffer copy_;
  std::atomic<uint64_t> scrubbed_pages_ = 0;
  std::atomic<uint64_t> missed_pages_ = 0;
};

}  // namespace abreast::dirty
