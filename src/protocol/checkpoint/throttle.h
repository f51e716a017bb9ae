// How far a resync gives way to clients. The controller says, and ResyncWindow does as it is told.
#pragma once

#include <cstdint>

namespace abreast::checkpoint {

enum class Throttle : uint8_t {
  kNone,
  kPartly,  // their own packets have made a queue, in which they don't wait for long
  kFully,   // they do, or the queue is none that a backup would end
};

enum class FeedPace : uint8_t {
  kStopped,  // it sends only enough to show that it is there
  kUsual,
  kHurried,  // the spare is about to join, and clients will wait for all that it lacks
};

}  // namespace abreast::checkpoint
