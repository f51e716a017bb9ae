#include "authorizer/entropy.h"

#include <cpuid.h>
#include <immintrin.h>
#include <sys/random.h>

#include <cerrno>
#include <stdexcept>
#include <system_error>

namespace authorizer {

uint64_t random_from_kernel() {
  uint64_t random = 0;
  while (getrandom(&random, sizeof random, 0) < 0) {
    if (errno != EINTR) throw std::system_error(errno, std::generic_category(), "getrandom");
  }
  return random;
}

__attribute__((target("rdrnd"))) uint64_t random_from_processor() {
  constexpr int kMaxAttempts = 1000;  // The generator may run dry for a moment.
  for (int attempt = 0; attempt < kMaxAttempts; ++attempt) {
    unsigned long long random = 0;
    if (_rdrand64_step(&random) != 0) return random;
  }
  throw std::runtime_error("The processor's random number generator has failed");
}

bool processor_has_generator() {
  unsigned eax = 0, ebx = 0, ecx = 0, edx = 0;
  return __get_cpuid(1, &eax, &ebx, &ecx, &edx) != 0 && (ecx & bit_RDRND) != 0;
}

}  // namespace authorizer
