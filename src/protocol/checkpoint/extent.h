// Runs of pages in an image.
#pragma once

#include "protocol/checkpoint/page.h"

namespace abreast::checkpoint {

struct Extent {
  PageNumber first = 0;
  PageNumber end = 0;

  MutableBytes in(MutableBytes image) const {
    return image.subspan(first * kPageBytes, (end - first) * kPageBytes);
  }
  bool operator==(const Extent&) const = default;
};
using Extents = std::vector<Extent>;

void append_pages(const Extents& extents, PageList& pages);
// `page` must lie beyond them all.
inline void append_page(PageNumber page, Extents& extents) {
  if (extents.empty() || extents.back().end != page) extents.push_back({page, page});
  ++extents.back().end;
}
// The pages of `extents` that are not in `others`. Both are in order.
Extents without(const Extents& extents, const Extents& others);
// Sorts them too.
void drop_repeats(PageList& pages);

}  // namespace abreast::checkpoint
