// The same hash as in page.cc. Only this file is compiled for AVX2, which doubles its speed.
#include <xxhash.h>

#include <cstdint>

namespace abreast::memory {

void hash_avx2(const uint8_t* bytes, size_t count, uint64_t seed, uint64_t* halves) {
  XXH128_hash_t hash = XXH3_128bits_withSeed(bytes, count, seed);
  halves[0] = hash.low64;
  halves[1] = hash.high64;
}

}  // namespace abreast::memory
