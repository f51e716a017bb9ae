// The last and largest region of the image, from which all memory is handed out after the start.
// It is mapped once, so the server's mmap and munmap change only bookkeeping that is in the image.
#pragma once

#include <cstddef>
#include <cstdint>

#include "guest/control.h"

namespace abreast::guest::window {

// Every address and size below is in whole pages.
constexpr size_t whole_pages(size_t bytes) { return (bytes + kPageBytes - 1) & ~(kPageBytes - 1); }

void start();
bool contains(uintptr_t address, size_t bytes);

// The lowest free stretch of that size, zeroed; or 0.
uintptr_t take(size_t bytes);
// The same for the runtime's own use, for good. Ends the guest if there is none.
void* take_for_runtime(size_t bytes);

// That may change with any allocation from the heap.
bool is_free(uintptr_t address, size_t bytes);
// These two return how many bytes changed hands. The first zeroes the whole stretch.
size_t take_at(uintptr_t address, size_t bytes);
size_t give_back(uintptr_t address, size_t bytes);

// Zeroes by ordinary stores, which dirty tracking sees, as it would not see a hole.
void zero(uintptr_t address, size_t bytes);

// Tells the host how far into the image memory has ever been handed out.
void publish_mark();

}  // namespace abreast::guest::window
