#pragma once

#include <compare>
#include <cstdint>

namespace abreast::store {

// Where a checkpoint stands in its service's history: the record under which it was taken, and the
// last batch of input that it includes. One disk's checkpoints only ever rise.
struct Position {
  uint64_t restoration = 0;
  uint64_t epoch = 0;
  uint64_t batch = 0;

  // An epoch has one primary, so `later` is then this checkpoint, or has come from it.
  bool leads_to(const Position& later) const {
    return restoration == later.restoration && epoch == later.epoch && batch <= later.batch;
  }
  auto operator<=>(const Position&) const = default;  // NOLINT(modernize-use-nullptr)
};

}  // namespace abreast::store
