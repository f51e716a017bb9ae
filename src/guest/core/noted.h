// Memory whose writes the runtime reports by itself, so that it need never be write-protected.
//
// Connections and their segments live here. Each request writes to one of tens of thousands, and a
// fault and a system call for each would cost more than all the rest of the request.
//
// THE RULE: whatever writes to this memory must note it in the same batch, before or after. A write
// that isn't noted may be left out of a checkpoint. So noting is done wherever such an object is
// looked up, focused, linked or entered by a method, whether or not it is then written.
#pragma once

#include "base/prefetch.h"
#include "guest/core/machine.h"

namespace abreast::guest {

inline bool is_noted(uintptr_t address) { return address - kWindowAddress < kNotedBytes; }

// Does nothing for any other memory.
inline void note(const void* object, size_t bytes) {
  auto address = reinterpret_cast<uintptr_t>(object);
  if (!is_noted(address)) return;
  Machine::Notes& notes = machine().notes;
  size_t last = (address - kWindowAddress + bytes - 1) / kPageBytes;
  for (size_t page = (address - kWindowAddress) / kPageBytes; page <= last; ++page) {
    if (notes.listed[page]) continue;
    notes.listed[page] = true;
    notes.pages[notes.count++] = page;
    prefetch_to_write(&control().noted[page]);  // the host has been looking at it
  }
}

template <typename T>
T& noted(T& object) {
  note(&object, sizeof(T));  // NOLINT(bugprone-sizeof-expression): T may well be a pointer
  return object;
}

// At the end of a batch, when the writes are over.
inline void publish_notes() {
  Machine::Notes& notes = machine().notes;
  for (; notes.count > 0; --notes.count) {
    uint32_t page = notes.pages[notes.count - 1];
    notes.listed[page] = false;
    control().noted[page].store(1, std::memory_order_release);
  }
}

}  // namespace abreast::guest
