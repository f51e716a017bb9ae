// This machine's settings that the server or its TCP can tell, as the image has them.
//
// The runtime goes by this copy and never by Control, so that a checkpoint has all that the batches
// after it will see. A guest takes its own machine's with its first batch after each park, and that
// batch is not logged if they differ. A replay keeps the checkpoint's:
// journal/a-replay-is-exact.md.
#pragma once

#include "guest/control.h"

namespace abreast::guest {

struct Surroundings {
  Inject inject = Inject::kNone;
  uint64_t injection_seed = 0;
  uint32_t mtu_bytes = 0;
  uint32_t destination_count = 0;
  std::array<wire::Destination, wire::kMaxDestinations> destinations{};

  std::span<const wire::Destination> allowed() const {
    return std::span(destinations).first(destination_count);
  }
};

namespace detail {
inline constinit Surroundings surroundings;
}

inline const Surroundings& surroundings() { return detail::surroundings; }
void take_machines_surroundings();

// Nondeterminism on purpose, which depends only on the seed and the batch. Below `level` these give
// 0 and false.
void begin_injecting(uint64_t batch);
uint32_t injected_below(uint32_t bound, Inject level = Inject::kStack);
inline bool injected_one_in(uint32_t count) { return injected_below(count) == count - 1; }
inline bool injecting(Inject level) { return surroundings().inject >= level; }

}  // namespace abreast::guest
