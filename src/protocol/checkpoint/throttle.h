// How far a resync gives way to clients. The controller says, and ResyncWindow does as it is told.
#pragma once

#include <cstdint>

namespace abreast::checkpoint {

enum class Throttle : uint8_t {
  kNone,
  kForQueue,    // their packets wait in a queue, but not for long enough to harm them
  kForBacklog,  // a little longer, and they would repeat themselves
};

}  // namespace abreast::checkpoint
