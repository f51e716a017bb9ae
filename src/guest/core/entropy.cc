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

using Choices = List<EntropyChoice, &EntropyChoice::link>;

struct GuestEntropy {
  Secret key{};
  int64_t renew_at_ns = 0;
  std::array<std::array<uint8_t, crypto_shorthash_KEYBYTES>, 4> hash_keys{};
  EntropyStream common_stream;  // named 0, which is no connection's incarnation
  EntropyChoice shared_choice;  // of threads that take turns on one core
  // The threads' own choices, by stream, so that retiring one need not visit every thread.
  std::array<Choices, 251> choices;
};
Immortal<GuestEntropy> entropy;

// Core 0's: that of the thread which it runs. It is null if there is no other core.
EntropyChoice* thread_choice = nullptr;

EntropyChoice& drawers_choice() {
  return thread_choice != nullptr ? *thread_choice : entropy->shared_choice;
}

Choices& choices_like(const EntropyStream& stream) {
  return entropy->choices[reinterpret_cast<uintptr_t>(&stream) % entropy->choices.size()];
}

}  // namespace

void seed_entropy(const Secret& secret) {
  entropy->key = secret;
  for (auto& hash_key : entropy->hash_keys) draw_entropy(hash_key);
}

void reseed_entropy(const Secret& secret) {
  crypto_generichash(entropy->key.data(), entropy->key.size(), secret.data(), secret.size(),
                     entropy->key.data(), entropy->key.size());
}

void renew_entropy(int64_t stamp_ns, bool taking_over) {
  if (stamp_ns < entropy->renew_at_ns && !taking_over) return;
  entropy->renew_at_ns = stamp_ns + kKeyLastsNs;
  crypto_generichash(entropy->key.data(), entropy->key.size(), bytes_of(stamp_ns).data(),
                     sizeof stamp_ns, entropy->key.data(), entropy->key.size());
}

state::Entropy describe_entropy() {
  return {entropy->key, entropy->common_stream.blocks_drawn, entropy->hash_keys};
}

void restore_entropy(const state::Entropy& form) {
  entropy->key = form.key;
  entropy->common_stream.blocks_drawn = form.common_blocks_drawn;
  entropy->hash_keys = form.hash_keys;
}

void choose_stream(EntropyStream& stream) { choose_stream(drawers_choice(), stream); }

void choose_stream(EntropyChoice& choice, EntropyStream& stream) {
  if (std::exchange(choice.stream, &stream) == &stream || thread_choice == nullptr) return;
  choice.link.unlink();
  choices_like(stream).push_back(choice);
}

void retire_stream(const EntropyStream& stream) {
  if (entropy->shared_choice.stream == &stream) entropy->shared_choice.stream = nullptr;
  if (thread_choice == nullptr) return;
  choices_like(stream).visit_while([&](EntropyChoice& choice) {
    if (choice.stream != &stream) return true;
    choice.stream = nullptr;
    choice.link.unlink();
    return true;
  });
}

void draw_for(EntropyChoice& thread) { thread_choice = &thread; }

void draw_entropy(MutableBytes bytes) {
  EntropyStream* chosen = drawers_choice().stream;
  if (chosen == nullptr) chosen = &entropy->common_stream;
  if (recall_copy_of_stream != nullptr) recall_copy_of_stream(*chosen);
  draw_from(noted(*chosen), bytes);
}

void draw_from(EntropyStream& stream, MutableBytes bytes) {
  std::ranges::fill(bytes, 0);
  crypto_stream_chacha20_xor_ic(bytes.data(), bytes.data(), bytes.size(),
                                bytes_of(stream.name).data(), stream.blocks_drawn,
                                entropy->key.data());
  stream.blocks_drawn += (bytes.size() + kBlockBytes - 1) / kBlockBytes;
}

uint64_t keyed_hash(HashUse use, uint64_t value) {
  uint64_t hash = 0;
  crypto_shorthash(reinterpret_cast<uint8_t*>(&hash), bytes_of(value).data(), sizeof value,
                   entropy->hash_keys[static_cast<size_t>(use)].data());
  return hash;
}

long sys_getrandom(uint8_t* buffer, size_t count, unsigned flags) {
  constexpr unsigned kOneOf = GRND_RANDOM | GRND_INSECURE;
  if ((flags & ~(GRND_NONBLOCK | kOneOf)) != 0 || (flags & kOneOf) == kOneOf) return -EINVAL;
  draw_entropy({buffer, count});
  return count;
}

}  // namespace abreast::guest
