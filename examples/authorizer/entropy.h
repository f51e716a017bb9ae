// The two sources of random numbers. Neither keeps a pool, so neither leaves state in memory.
// Both throw std::runtime_error if their source fails.
#pragma once

#include <cstdint>

namespace authorizer {

// One call of getrandom.
uint64_t random_from_kernel();

// RDRAND. The processor must have it.
uint64_t random_from_processor();
bool processor_has_generator();

}  // namespace authorizer
