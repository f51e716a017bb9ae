#include "guest/core/entropy.h"

#include <sodium/crypto_generichash.h>
#include <sodium/crypto_shorthash.h>
#include <sodium/crypto_stream_chacha20.h>

#include "guest/core/clock.h"
#include "guest/core/noted.h"

namespace abreast::guest {
namespace {

constexpr size_t kBlockBytes = 64;
constexpr int64_t kKeyLastsNs = 10 * kSecond;

Secret key;
int64_t renew_at_ns = 0;
std::array<std::array<uint8_t, crypto_shorthash_KEYBYTES>, 3> hash_keys;
EntropyStream common_stream;  // named 0, which is no connection's incarnation
EntropyStream* chosen = &common_stream;

}  // namespace

void seed_entropy(const Secret& secret) {
  key = secret;
  for (auto& hash_key : hash_keys) draw_entropy(hash_key);
}

void renew_entropy(int64_t stamp_ns, bool taking_over) {
  if (stamp_ns < renew_at_ns && !taking_over) return;
  renew_at_ns = stamp_ns + kKeyLastsNs;
  crypto_generichash(key.data(), key.size(), bytes_of(stamp_ns).data(), sizeof stamp_ns, key.data(),
                     key.size());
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
