#pragma once

#include "protocol/store/state.h"

namespace abreast::store {

// The last checkpoint that a disk has of one lineage.
struct SavedState {
  enum class Kind : uint8_t {
    kSynced,  // just now
    kFound,   // as the store was opened, so another log may replace it
    kEnded,   // likewise, and an operator has ended its lineage
  };

  Kind kind = Kind::kSynced;
  uint64_t lineage = 0;
  Mark mark;
};

}  // namespace abreast::store
