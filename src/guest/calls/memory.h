// The server's mappings, carved from the window. One of a file is a copy, made at once.
#pragma once

#include <cstddef>
#include <cstdint>

namespace abreast::guest {

// Call it before the server maps anything, so that the break lies in no gap between its mappings.
void reserve_break();

[[nodiscard]]  // What the address space that is at hand adds to the gauge of memory. That has
               // shared memory once.
size_t
privately_mapped_bytes();
// For a process that ends. The static regions stay.
void release_address_space();

long sys_mmap(uintptr_t address, size_t bytes, int protection, int flags, int fd, int64_t offset);
[[nodiscard]] long sys_munmap(uintptr_t address, size_t bytes);
[[nodiscard]] long sys_mremap(uintptr_t address, size_t bytes, size_t new_bytes, int flags);
[[nodiscard]] long sys_mprotect(uintptr_t address, size_t bytes, int protection);
long sys_madvise(uintptr_t address, size_t bytes, int advice);
long sys_brk(uintptr_t address);

// For execve. What the last build has left, and nobody has claimed, stays for the next program.
[[nodiscard]] long empty_address_space();

}  // namespace abreast::guest
