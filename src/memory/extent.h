// Runs of pages in an image.
#pragma once

#include "memory/page.h"

namespace abreast::memory {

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

// Fills in the smaller holes between `extents`, which are in order and apart, until at most `most`
// are left. That must be at least 1.
Extents merge_to_at_most(Extents extents, size_t most);

}  // namespace abreast::memory
