// Finds the last checkpoint on a disk, and never one that only the page cache has. It reads no
// image, and changes nothing.
#pragma once

#include <set>

#include "protocol/store/holding.h"
#include "protocol/store/segment.h"

namespace abreast::store {

struct Survey {
  Found found;
  std::set<uint64_t> segments;  // all that the lineage has
  // If it is whole: how far each of the segments that make the checkpoint counts, in order.
  std::vector<Place> chain;
  // Where the last commit is, or should have been.
  Place commit;
  bool is_vouched_for = false;  // see survey_base()
};

Survey survey(Disk& disk, const Key& key, uint64_t lineage);
// Likewise the last checkpoint that `reach` has, though there may be later ones. If the disk has
// none that is whole, it counts as empty, and the detail says so.
Survey survey_back(Disk& disk, const Key& key, uint64_t lineage, const Reach& reach);
// Likewise the checkpoint to which a tail of that reach is applied. A machine that has been put
// back makes commits under the positions of others. So it is the earliest that is vouched for: it
// is the anchor itself, or another machine made it, or a later commit says that it was cleared.
// Failing that it is the latest, and is a base only if the tail has that very commit.
Survey survey_base(Disk& disk, const Key& key, uint64_t lineage, const Reach& reach);

}  // namespace abreast::store
