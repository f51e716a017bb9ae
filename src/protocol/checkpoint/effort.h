// How the image's sender is getting on with what the guest writes.
#pragma once

#include <cstdint>

namespace abreast::checkpoint {

struct Effort {
  uint64_t pages = 0;      // that it has dealt with so far, but for a resync's passes
  bool is_behind = false;  // too far for a cut
};

}  // namespace abreast::checkpoint
