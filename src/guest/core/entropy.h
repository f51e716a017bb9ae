// Entropy that both twins agree on, all derived from the service's secret.
#pragma once

#include <cstdint>

#include "base/bytes.h"
#include "guest/control.h"

namespace abreast::guest {

// One ChaCha20 stream. No two may ever have the same name.
struct EntropyStream {
  uint64_t name = 0;
  uint64_t blocks_drawn = 0;
};

void seed_entropy(const Secret& secret);

// Each connection has its own stream, so that serving two of them in another order changes no
// draw. Draws come from the stream last chosen, until it is retired.
void choose_stream(EntropyStream& stream);
void retire_stream(const EntropyStream& stream);
void draw_entropy(MutableBytes bytes);

// Hashes that a client can't predict.
enum class HashUse : uint8_t { kConnectionTable, kInitialSequence, kPorts };
uint64_t keyed_hash(HashUse use, uint64_t value);

long sys_getrandom(uint8_t* buffer, size_t count);

}  // namespace abreast::guest
