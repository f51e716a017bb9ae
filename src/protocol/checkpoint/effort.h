// How the image's sender is getting on with what the guest writes. A receiver has the last two.
#pragma once

#include <cstdint>

namespace abreast::checkpoint {

struct Effort {
  uint64_t pages = 0;        // that it has dealt with so far, but for a resync's passes
  bool is_behind = false;    // too far for a cut
  uint64_t rests = 0;        // how often it has had to wait
  bool awaits_disk = false;  // for room, without which it may not go on
};

}  // namespace abreast::checkpoint
