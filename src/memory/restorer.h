// The backup's half of a checkpoint.
//
// Deltas go into the shadow while the backup's own guest runs on, untouched. Meanwhile the restorer
// keeps a list of the lines in which guest and shadow differ, whichever of them was changed. Most
// of what the primary wrote the backup has written too, so the list is short, and installing a
// checkpoint is only a matter of copying those lines.
#pragma once

#include <boost/unordered/unordered_flat_map.hpp>
#include <utility>
#include <vector>

#include "memory/delta.h"

namespace abreast::memory {

class Restorer {
 public:
  // Until review() says otherwise, guest and shadow are taken to be equal.
  explicit Restorer(const Image& image, Crew& crew = Crew::alone());

  // Returns false if one of the deltas is malformed, after which the shadow is of no use.
  [[nodiscard]] bool apply(const std::vector<Bytes>& deltas);

  // Puts each offered page into the shadow, if the guest or the shadow has it. Gives those that
  // neither has, which must be replaced before the next install(); or nothing if it is malformed.
  std::optional<PageList> accept(Bytes offers, uint64_t seed);

  // The backup's own guest has written `pages`. It may be running, provided that writes from now
  // on are tracked and will be reviewed.
  void review(Pages pages);

  // Makes the guest equal to the shadow. It must be parked, with all its writes reviewed.
  void install();

  // What install() would copy now.
  size_t stale_bytes() const { return stale_lines_ * kLineBytes; }

 private:
  struct Change {
    PageHeader header;
    Bytes lines;
    bool applied = false;
    LineMask differing = 0;  // of its lines, or of the whole page if it replaces it
  };

  void apply_change(Change& change) const;
  void prefetch(PageNumber page, LineMask lines) const;
  // Those of `kept` that were stale stay so too.
  void set_stale(PageNumber page, LineMask lines, LineMask kept = 0);

  Image image_;
  Crew& crew_;
  // Only the pages that have any. A table of all pages takes milliseconds to make and to free, for
  // which a switchover's clients would wait.
  boost::unordered_flat_map<PageNumber, LineMask> stale_;
  std::vector<std::pair<PageNumber, LineMask>> installing_;
  std::vector<Change> changes_;
  std::vector<LineMask> reviewed_;
  size_t stale_lines_ = 0;
};

}  // namespace abreast::memory
