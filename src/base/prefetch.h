// Hints that memory will be needed soon. Any address may be given.
#pragma once

#include "base/bytes.h"

namespace abreast {

// Not GCC's builtin: it drops a loop that does nothing else.
inline void prefetch_to_read(const void* line) { asm volatile("prefetcht1 (%0)" : : "r"(line)); }

// Also takes the lines from other cores' caches, which a write would otherwise have to wait for.
// GCC's builtin gives this instruction only with -march, but every x86-64 processor accepts it.
inline void prefetch_to_write(const void* object, uintptr_t bytes = 1) {
  auto address = reinterpret_cast<uintptr_t>(object);
  for (uintptr_t line = address & -kLineBytes; line < address + bytes; line += kLineBytes) {
    asm volatile("prefetchw (%0)" : : "r"(line));
  }
}

}  // namespace abreast
