// Runs of pages in an image.
#pragma once

#include "memory/page.h"

namespace abreast::mirror {

using memory::PageList;

struct Extent {
  memory::PageNumber first = 0;
  memory::PageNumber end = 0;

  MutableBytes in(MutableBytes image) const {
    return image.subspan(first * memory::kPageBytes, (end - first) * memory::kPageBytes);
  }
};
using Extents = std::vector<Extent>;  // in order, and apart

// The pages of a guest's image that may not be zeros. The guest never punches holes, so a hole has
// always been zeros. Reading one would fill it.
Extents existing_extents(int image_fd);

void append_pages(const Extents& extents, PageList& pages);

}  // namespace abreast::mirror
