// Entropy that both twins agree on. It all comes from one key, which is only ever in the image.
// journal/entropy-that-never-repeats.md has the argument.
#pragma once

#include <cstdint>

#include "base/bytes.h"
#include "guest/control.h"
#include "guest/core/list.h"
#include "guest/state_records.h"

namespace abreast::guest {

// One ChaCha20 stream. No two may ever have the same name.
struct EntropyStream {
  uint64_t name = 0;
  uint64_t blocks_drawn = 0;
};

void seed_entropy(const Secret& secret);
// For a state from which another replica may have gone on: nothing drawn from now on was drawn
// there.
void reseed_entropy(const Secret& secret);
// Call as each batch begins. Every few seconds the key is replaced by a hash of itself and the
// stamp, so that whoever reads the image later can't work out what was drawn before. So it is at a
// takeover, in case the arbiter was rolled back unnoticed, and another replica has already gone on.
void renew_entropy(int64_t stamp_ns, bool taking_over);

// Each connection has its own stream, so that serving two of them in another order changes no
// draw. Draws come from the stream last chosen, until it is retired.
void choose_stream(EntropyStream& stream);
void retire_stream(const EntropyStream& stream);

// When threads run at once, each has its own choice, or it would depend on what the others do.
struct EntropyChoice {
  EntropyStream* stream = nullptr;  // null for the common one
  ListLink link;
};
// From now on the choice is that of this thread.
void draw_for(EntropyChoice& thread);
// For a thread that core 0 is not running.
void choose_stream(EntropyChoice& choice, EntropyStream& stream);

void draw_entropy(MutableBytes bytes);
// That calls this first, if other cores may have copies.
inline void (*recall_copy_of_stream)(const EntropyStream&) = nullptr;
// Any core may call this, with its copy of a leased stream. A key that is being renewed meanwhile
// is as secret as any, and no position is drawn twice.
void draw_from(EntropyStream& stream, MutableBytes bytes);

// Hashes that a client can't predict.
enum class HashUse : uint8_t { kConnectionTable, kInitialSequence, kPorts, kFiles };
uint64_t keyed_hash(HashUse use, uint64_t value);

state::Entropy describe_entropy();
// Before anything has been hashed.
void restore_entropy(const state::Entropy& form);

long sys_getrandom(uint8_t* buffer, size_t count, unsigned flags);

}  // namespace abreast::guest
