#pragma once

#include <optional>

#include "protocol/checkpoint/extent.h"

namespace abreast::dirty {

using checkpoint::Extent;
using checkpoint::Extents;
using checkpoint::PageList;

// The pages of a guest's image that may not be zeros, in order. The rest are holes. Reading one
// would fill it.
Extents existing_extents(int image_fd);
// The first of those pages from `first` on. It is quick at any size.
std::optional<checkpoint::PageNumber> next_existing_page(int image_fd,
                                                         checkpoint::PageNumber first);
// The first hole from `first` on, which exists. Linux visits each page on the way.
checkpoint::PageNumber next_hole(int image_fd, checkpoint::PageNumber first);

}  // namespace abreast::dirty
