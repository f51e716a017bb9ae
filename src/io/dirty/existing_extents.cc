#include "io/dirty/existing_extents.h"

#include <unistd.h>

#include "base/error.h"

namespace abreast::dirty {

using checkpoint::kPageBytes;
using checkpoint::PageNumber;

Extents existing_extents(int image_fd) {
  Extents extents;
  for (PageNumber from = 0; auto first = next_existing_page(image_fd, from);) {
    from = next_hole(image_fd, *first);
    extents.push_back({*first, from});
  }
  return extents;
}

PageNumber next_hole(int image_fd, PageNumber first) {
  const off_t hole = lseek(image_fd, static_cast<off_t>(first * kPageBytes), SEEK_HOLE);
  return or_throw(hole, "find the pages of the guest's image") / kPageBytes;
}

std::optional<PageNumber> next_existing_page(int image_fd, PageNumber first) {
  off_t start = lseek(image_fd, static_cast<off_t>(first * kPageBytes), SEEK_DATA);
  if (start < 0 && errno == ENXIO) return std::nullopt;
  return or_throw(start, "find the pages of the guest's image") / kPageBytes;
}

}  // namespace abreast::dirty
