// The latest differences that this process has found as a primary. They hold no payload.
#pragma once

#include <deque>

#include "protocol/lockstep/divergence.h"

namespace abreast::replica {

struct Miscompare {
  int64_t unix_ms = 0;
  uint64_t epoch = 0;
  wire::Tuple tuple;
  uint32_t position = 0;  // how many of the server's bytes had agreed; it wraps, as TCP's counts do
  lockstep::Cause cause = lockstep::Cause::kBytes;
};

using Miscompares = std::deque<Miscompare>;  // oldest first
inline constexpr size_t kMaxMiscompares = 256;

}  // namespace abreast::replica
