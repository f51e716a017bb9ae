#include "memory/extent.h"

namespace abreast::memory {

void append_pages(const Extents& extents, PageList& pages) {
  for (const Extent& extent : extents) {
    for (PageNumber page = extent.first; page < extent.end; ++page) pages.push_back(page);
  }
}

Extents merge_to_at_most(Extents extents, size_t most) {
  for (size_t hole = 1; extents.size() > most; hole *= 2) {
    Extents merged{extents.front()};
    for (const Extent& extent : std::span(extents).subspan(1)) {
      if (extent.first - merged.back().end > hole) merged.push_back(extent);
      merged.back().end = extent.end;
    }
    extents = std::move(merged);
  }
  return extents;
}

}  // namespace abreast::memory
