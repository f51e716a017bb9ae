// The last and largest region of the image, from which all memory is handed out after the start.
// It is mapped once, so the server's mmap and munmap change only bookkeeping that is in the image,
// and protections.
#pragma once

#include <cstddef>
#include <cstdint>
#include <new>
#include <utility>

#include "guest/core/machine.h"

namespace abreast::guest {
struct AddressSpace;
}

namespace abreast::guest::window {

// The window holds the noted memory, then the rest of the runtime's, and from here the server's. At
// its far end is what the runtime has borrowed. The parts never mix, so no call of the server's on
// its own addresses, mapped or not, can reach what the runtime keeps.
inline constexpr uintptr_t kServerAddress = kWindowAddress + kRuntimesBytes;

// Every address and size below is in whole pages.
constexpr size_t whole_pages(size_t bytes) { return (bytes + kPageBytes - 1) & ~(kPageBytes - 1); }

void start();
// Whether the stretch lies in the server's part of the window.
bool contains(uintptr_t address, size_t bytes);
// As much of the stretch as does: its address and its size.
std::pair<uintptr_t, size_t> servers_part_of(uintptr_t address, size_t bytes);
// The server has nothing from there up.
uintptr_t untouched_address();

// For the server: the lowest free stretch of that size, or 0. The caller must zero() it.
uintptr_t take(size_t bytes);
// Zeros for the runtime's own use, for good. They come from 256 GiB of addresses apart, so the
// server can't use them up, and twins that take different amounts give their servers the same.
void* take_for_runtime(size_t bytes);
template <typename T>
T* make_for_runtime() {
  return ::new (take_for_runtime(sizeof(T))) T;
}
// Zeros for the runtime's own use, for a while; or 0. A sparse file may need more than the
// runtime's part has, so these move the end of the server's part down, as far as that is free.
uintptr_t borrow(size_t bytes);
// The same, but it takes no time whatever was there: pages are zeroed only by begin_using(). Until
// then, and after stop_using(), they count as unused.
uintptr_t borrow_blank(size_t bytes);
void begin_using(uintptr_t address, size_t bytes);
void stop_using(uintptr_t address, size_t bytes);
void return_borrowed(uintptr_t address, size_t bytes);
// All that may have been borrowed, but for the `first_bytes` of all: its address and its size.
std::pair<uintptr_t, size_t> borrowed_after(size_t first_bytes);
// For a stretch that the last build had borrowed, and that has been left in the image. Parts of it
// can then be adopted, blank, and parts of those be kept as they are. The first two give false if
// the addresses are not to be had. The last returns all the rest.
bool inherit_borrowed(uintptr_t address, size_t bytes);
bool adopt_inherited(uintptr_t address, size_t bytes);
void keep_using(uintptr_t address, size_t bytes);
void end_inheritance();
// Whether neither the server nor the runtime has the page, which is given by its lasting address.
bool is_unused(uintptr_t page);
// As slots::lasting_address(), for the address space that is at hand.
uintptr_t lasting_address(uintptr_t address);

// Memory that processes share: the lowest free stretch of that size, or 0. The caller must zero()
// it, by its lasting address.
uintptr_t take_shared(size_t bytes);
void give_back_shared(uintptr_t address, size_t bytes);

// For a fork: gives an empty address space the same free stretches as the one that is at hand.
void copy_free_stretches_to(AddressSpace& copy);
// For an address space that has nothing mapped, as if it never had.
void forget_free_stretches();
// Of the server's part, in the address space that is at hand.
size_t taken_bytes();

// Of the server's part. All of it, in both.
bool is_free(uintptr_t address, size_t bytes);
bool is_taken(uintptr_t address, size_t bytes);
// These two return how many bytes changed hands. After the first, zero() the whole stretch.
size_t take_at(uintptr_t address, size_t bytes);
size_t give_back(uintptr_t address, size_t bytes);

// Even to read a page that doesn't exist would allocate it, so these two leave such pages out.
// The first uses ordinary stores. The second needs zeros at `to`. Both say how many bytes existed.
size_t zero(uintptr_t address, size_t bytes);
size_t copy(uintptr_t from, uintptr_t to, size_t bytes);

// Like zero(), also for the low window, but the pages are not handed to the scavenger.
size_t zero_existing(uintptr_t address, size_t bytes);

// In the image, for any address of that, as the address space that is at hand has it.
uint64_t offset_of(uintptr_t address);

// Which pages exist is this machine's own affair: it is not the same in twins.
// The first that does from `address` on, or `end`.
uintptr_t next_existing(uintptr_t address, uintptr_t end);
// Of the whole image.
size_t resident_bytes();

}  // namespace abreast::guest::window
