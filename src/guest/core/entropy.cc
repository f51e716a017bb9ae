#include "guest/core/entropy.h"

#include <sodium/crypto_generichash.h>
#include <sodium/crypto_shorthash.h>
#include <sodium/crypto_stream_chacha20.h>
#include <sys/random.h>

#include <cerrno>

#include "guest/core/clock.h"
#include "guest/core/immortal.h"
#include "guest/core/noted.h"

namespace abreast::guest {
namespace {

constexpr size_t kBlockBytes = 64;
constexpr int64_t kKeyLastsNs = 10 * kSecond;

Secret key;
int64_t renew_at_ns = 0;
std::array<std::array<uint8_t, crypto_shorthash_KEYBYTES>, 4> hash_keys;
EntropyStream common_stream;  // named 0, which is no connection's incarnation
EntropyStream* chosen = &common_stream;

// The threads' choices, by stream, so that retiring one need not visit every thread.
using Choices = List<EntropyChoice, &EntropyChoice::link>;
Immortal<std::array<Choices, 251>> choices;
EntropyChoice* thread_choice = nullptr;  // null on one core

Choices& choices_like(const EntropyStream& stream) {
  return (*choices)[reinterpret_cast<uintptr_t>(&stream) % choices->size()];
}

}  // namespace

void seed_entropy(const Secret& secret) {
  key = secret;
  for (auto& hash_key : hash_keys) draw_entropy(hash_key);
}

void reseed_entropy(const Secret& secret) {
  crypto_generichash(key.data(), key.size(), secret.data(), secret.size(), key.data(), key.size());
}

void renew_entropy(int64_t stamp_ns, bool taking_over) {
  if (stamp_ns < renew_at_ns && !taking_over) return;
  renew_at_ns = stamp_ns + kKeyLastsNs;
  crypto_generichash(key.data(), key.size(), bytes_of(stamp_ns).data(), sizeof stamp_ns, key.data(),
                     key.size());
}

state::Entropy describe_entropy() { return {key, common_stream.blocks_drawn, hash_keys}; }

void restore_entropy(const state::Entropy& form) {
  key = form.key;
  common_stream.blocks_drawn = form.common_blocks_drawn;
  hash_keys = form.hash_keys;
}

void choose_stream(EntropyStream& stream) {
  if (std::exchange(chosen, &stream) == &stream || thread_choice == nullptr) return;
  thread_choice->stream = &stream;
  thread_choice->link.unlink();
  choices_like(stream).push_back(*thread_choice);
}

void retire_stream(const EntropyStream& stream) {
  if (chosen == &stream) chosen = &common_stream;
  if (thread_choice == nullptr) return;
  choices_like(stream).visit_while([&](EntropyChoice& choice) {
    if (choice.stream != &stream) return true;
    choice.stream = nullptr;
    choice.link.unlink();
    return true;
  });
}

void draw_for(EntropyChoice& thread) {
  thread_choice = &thread;
  chosen = thread.stream != nullptr ? thread.stream : &common_stream;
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

long sys_getrandom(uint8_t* buffer, size_t count, unsigned flags) {
  constexpr unsigned kOneOf = GRND_RANDOM | GRND_INSECURE;
  if ((flags & ~(GRND_NONBLOCK | kOneOf)) != 0 || (flags & kOneOf) == kOneOf) return -EINVAL;
  draw_entropy({buffer, count});
  return count;
}

}  // namespace abreast::guest
