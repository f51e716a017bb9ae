#include "mirror/existing_extents.h"

#include <unistd.h>

#include "base/error.h"

namespace abreast::mirror {

using memory::kPageBytes;
using memory::PageNumber;

Extents existing_extents(int image_fd) {
  Extents extents;
  for (off_t start = 0, end = 0; (start = lseek(image_fd, end, SEEK_DATA)) >= 0;) {
    end = or_throw(lseek(image_fd, start, SEEK_HOLE), "find the pages of the guest's image");
    extents.push_back(
        {static_cast<PageNumber>(start / kPageBytes), static_cast<PageNumber>(end / kPageBytes)});
  }
  return extents;
}

}  // namespace abreast::mirror
