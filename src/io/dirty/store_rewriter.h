// Turns one store instruction into a trampoline that notes its write. It does no I/O.
#pragma once

#include <optional>

#include "base/bytes.h"
#include "guest/store_patches.h"

namespace abreast::dirty {

struct StoreSite {
  uintptr_t address = 0;  // at which a processor has begun an instruction
  uint8_t byte_before = 0;
  Bytes code;  // from that address on
};

// What a note stands for. A loop that fills a page needs only one.
enum class Grain { kStore, kPage };

struct TrampolinePlace {
  uint16_t slot = 0;
  uintptr_t address = 0;
  uintptr_t workspace = 0;  // within 2 GiB of that
};

// Gives nothing unless the instruction is on a short list of those that write only their one
// operand in memory, and do the same wherever they and that operand are.
std::optional<guest::Trampoline> rewrite_store(const StoreSite& site, const TrampolinePlace& place,
                                               Grain grain);

}  // namespace abreast::dirty
