#include "guest/core/memory_use.h"

#include "guest/core/chance.h"
#include "guest/core/gauges.h"
#include "guest/core/scavenger.h"
#include "guest/core/window.h"

namespace abreast::guest {
namespace {

// By how much the server would be over its limit with `bytes` more, if none of its pages were
// garbage.
uint64_t excess_with(size_t bytes) {
  const Gauge& mapped = gauge(Limit::kMemory);
  if (mapped.used + bytes <= mapped.limit) return 0;
  chance::note_unrepeatable();
  uint64_t wanted = bytes + memory_in_use(gauges, window::resident_bytes(), other_bytes());
  return wanted - std::min(wanted, mapped.limit);
}

}  // namespace

bool has_memory_for(size_t bytes) {
  if (bytes > gauge(Limit::kMemory).limit) return false;
  return scavenger::reclaim([bytes] { return excess_with(bytes); });
}

void after_release(size_t bytes) {
  scavenger::assist(bytes);
  // Or garbage could take more than the server itself may.
  if (uint64_t excess = excess_with(0)) scavenger::hurry(excess);
}

}  // namespace abreast::guest
