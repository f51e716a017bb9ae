#include "guest/core/entropy.h"

#include <sodium/crypto_shorthash.h>
#include <sodium/crypto_stream_chacha20.h>

#include "guest/core/noted.h"

namespace abreast::guest {
namespace {

constexpr size_t kBlockBytes = 64;

Secret key;
std::array<std::array<uint8_t, crypto_shorthash_KEYBYTES>, 3> hash_keys;
EntropyStream common_stream;  // named 0, which is no connection's incarnation
EntropyStream* chosen = &common_stream;

}  // namespace

void seed_entropy(const Secret& secret) {
  key = secret;
  for (auto& hash_key : hash_keys) draw_entropy(hash_key);
}

void choose_stream(EntropyStream& stream) { chosen = &stream; }

void retire_stream(const EntropyStream& stream) {
  if (chosen == &stream) chosen = &common_stream;
}

void draw_entropy(MutableBytes bytes) {
  std::ranges::fill(bytes, 0);
  crypto_stream_chacha20_xor_ic(bytes.data(), bytes.data(), bytes.size(),
                                bytes_of(chosen->name).data(), chosen->blocks_drawn, key.data());
  noted(*chosen).blocks_drawn += (bytes.size() + kBlockBytes - 1) / kBlockBytes;
}

uint64_t keyed_hash(HashUse use, uint64_t value) {
  uint64_t hash = 0;
  crypto_shorthash(reinterpret_cast<uint8_t*>(&hash), bytes_of(value).data(), sizeof value,
                   hash_keys[static_cast<size_t>(use)].data());
  return hash;
}

long sys_getrandom(uint8_t* buffer, size_t count) {
  draw_entropy({buffer, count});
  return count;
}

}  // namespace abreast::guest
