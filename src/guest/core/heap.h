// The runtime's own allocator, apart from the server's malloc.
//
// Twins cut different segments and so allocate differently. Sharing malloc would give their servers
// different addresses. Free lists are last in, first out, so that few pages are dirtied.
#pragma once

#include <cstddef>

namespace abreast::guest::heap {

inline constexpr size_t kMaxBlockBytes = 96 << 10;

// The size of the block that a request for `bytes` gets.
size_t block_bytes(size_t bytes);
// Never fails: whatever a client or the server can make grow has a limit (guest/limits.h), and
// those add up to far less than the heap's addresses. A block whose size is a power of two, up to a
// page, is aligned to that size.
void* allocate(size_t bytes);
// The same, but from noted memory while that lasts. The caller must keep the rule of noted.h.
void* allocate_noted(size_t bytes);
void release(void* block, size_t bytes);
// For a block of which little may be used, so these two note none of it for the caller.
void* allocate_noted_buffer(size_t bytes);
void release_buffer(void* block, size_t bytes);
// About how much of the image the heap has filled, free blocks included.
size_t touched_bytes();

// A base for types that `new` and `delete` should keep in this heap.
struct Allocated {
  static void* operator new(size_t bytes) { return allocate(bytes); }
  static void operator delete(void* block, size_t bytes) { release(block, bytes); }
};

// The same for a library's containers.
template <typename T>
struct Allocator {
  using value_type = T;
  Allocator() = default;
  template <typename Other>
  explicit Allocator(const Allocator<Other>&) {}
  T* allocate(size_t count) { return static_cast<T*>(heap::allocate(count * sizeof(T))); }
  void deallocate(T* block, size_t count) { release(block, count * sizeof(T)); }
  bool operator==(const Allocator&) const = default;
};

}  // namespace abreast::guest::heap
