// Gives the pages that the server has let go of back to Linux, by punching holes in the image.
//
// A page is garbage if it is all zeros, or if no mapping has it. So the server can't tell whether
// the scavenger has been there, and each twin works on its own machine's pages at its own pace.
// The scavenger waits a while first, since most memory that is freed is soon used again.
#pragma once

#include <cstddef>
#include <cstdint>
#include <functional>

namespace abreast::guest::scavenger {

// The stretch, in whole pages and by its lasting address (see slots.h), may now hold garbage.
void add(uintptr_t address, size_t bytes);

// Has a server that lets go of `bytes` do some of the work that is due, or a quick one would
// outrun the scavenger.
void assist(size_t bytes);

// Frees up to that much now, of what was let go of lately, without waiting for it to be due.
void hurry(size_t bytes);

// Frees garbage, wherever it may be, until `excess_bytes` gives 0. Returns false only if there is
// certainly too little: a search that would take too long goes on in the background.
bool reclaim(const std::function<size_t()>& excess_bytes);

}  // namespace abreast::guest::scavenger
