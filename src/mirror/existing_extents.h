#pragma once

#include "memory/extent.h"

namespace abreast::mirror {

using memory::Extent;
using memory::Extents;
using memory::PageList;

// The pages of a guest's image that may not be zeros, in order. The guest never punches holes, so a
// hole has always been zeros. Reading one would fill it.
Extents existing_extents(int image_fd);

}  // namespace abreast::mirror
