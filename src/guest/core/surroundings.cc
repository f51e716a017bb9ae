#include "guest/core/surroundings.h"

#include <algorithm>

#include "guest/core/machine.h"

namespace abreast::guest {

// Most of the time it writes nothing, which would cost each checkpoint a page.
void take_machines_surroundings() {
  const Control& own = control();
  Surroundings& kept = detail::surroundings;
  const uint64_t seed = own.inject == Inject::kNone ? 0 : own.injection_seed;
  const auto allowed = std::span(own.destinations).first(own.destination_count);
  if (kept.inject == own.inject && kept.injection_seed == seed && kept.mtu_bytes == own.mtu_bytes &&
      std::ranges::equal(kept.allowed(), allowed, [](const auto& one, const auto& other) {
        return one.subnet.first == other.subnet.first && one.subnet.mask == other.subnet.mask &&
               one.port == other.port;
      })) {
    return;
  }
  chance::note_unrepeatable();
  kept.inject = own.inject;
  kept.injection_seed = seed;
  kept.mtu_bytes = own.mtu_bytes;
  kept.destination_count = own.destination_count;
  std::ranges::copy(allowed, kept.destinations.begin());
}

// SplitMix64's mixer, since the generator would keep the neighbouring batches' numbers alike.
void begin_injecting(uint64_t batch) {
  uint64_t mixed = surroundings().injection_seed + batch * 0x9e3779b97f4a7c15;
  mixed = (mixed ^ mixed >> 30) * 0xbf58476d1ce4e5b9;
  mixed = (mixed ^ mixed >> 27) * 0x94d049bb133111eb;
  machine().injection_state = mixed ^ mixed >> 31;
}

uint32_t injected_below(uint32_t bound, Inject level) {
  if (!injecting(level)) return 0;
  // The top half of a 64-bit linear congruential generator is random enough to disturb timing.
  uint64_t& state = machine().injection_state;
  state = state * 6364136223846793005 + 1442695040888963407;
  return (state >> 32) * bound >> 32;
}

}  // namespace abreast::guest
