// Tells which of a guest's ChanceSites are instructions, by decoding their functions.
#pragma once

#include "base/bytes.h"
#include "guest/chance_sites.h"

namespace abreast::launch {

// `code` begins a function, and has the bytes of such an opcode at `opcode_at`.
guest::ChanceSites::Verdict judge_site(Bytes code, size_t opcode_at);
// The guest may have written anything there.
void judge_sites(guest::ChanceSites& shared);

}  // namespace abreast::launch
