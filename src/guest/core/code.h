// Code that the server loads or generates after the start. It lies in the window, so a checkpoint
// carries it like any other memory. Only the right to execute it is the machine's own.
#pragma once

#include <cstddef>
#include <cstdint>

namespace abreast::guest {

// For whole pages of the window. Fails with -ENOMEM if there would be over kMaxCodeRanges.
long set_executable(uintptr_t address, size_t bytes, bool executable);

// Call after a park, when the image may be the twin's.
void apply_code_ranges();

}  // namespace abreast::guest
