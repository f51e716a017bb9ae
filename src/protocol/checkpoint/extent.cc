#include "protocol/checkpoint/extent.h"

#include <algorithm>

namespace abreast::checkpoint {

void append_pages(const Extents& extents, PageList& pages) {
  for (const Extent& extent : extents) {
    for (PageNumber page = extent.first; page < extent.end; ++page) pages.push_back(page);
  }
}

Extents without(const Extents& extents, const Extents& others) {
  Extents rest;
  auto other = others.begin();
  for (auto [first, end] : extents) {
    while (first < end) {
      while (other != others.end() && other->end <= first) ++other;
      const PageNumber kept_to = other == others.end() ? end : std::min(end, other->first);
      if (first < kept_to) rest.push_back({first, kept_to});
      first = kept_to == end ? end : other->end;
    }
  }
  return rest;
}

void drop_repeats(PageList& pages) {
  std::ranges::sort(pages);
  pages.erase(std::unique(pages.begin(), pages.end()), pages.end());
}

}  // namespace abreast::checkpoint
