// What answers have waited for. docs/monitoring.md says what each stage covers.
#pragma once

#include <array>

#include "base/histogram.h"

namespace abreast::replica {

struct Waits {
  enum Stage { kServer, kTwin, kCheckpoint, kDisks, kTotal, kStages };
  static constexpr std::array<const char*, kStages> kNames{"server", "twin", "checkpoint", "disks",
                                                           "total"};
  struct Lately {
    Duration p50{};
    Duration p99{};
  };

  std::array<Lately, kStages> lately{};
  // These two count from when this replica became the primary.
  std::array<Histogram, kStages> ever{};
  Histogram held;  // all but the server's part
};

}  // namespace abreast::replica
