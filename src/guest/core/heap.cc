#include "guest/core/heap.h"

#include <sys/mman.h>

#include <algorithm>
#include <array>
#include <bit>
#include <new>
#include <utility>

#include "base/check.h"
#include "base/prefetch.h"
#include "guest/core/kernel.h"
#include "guest/core/noted.h"
#include "guest/core/window.h"

namespace abreast::guest::heap {
namespace {

constexpr size_t kMinBlockBytes = 32;
constexpr size_t kRunBytes = 192 << 10;  // a multiple of every block size
constexpr size_t kPrefetchedBytes = 384;
// The rest is for connections, which gain most from it.
constexpr size_t kMostNotedBytesOfBuffers = kNotedBytes / 8;

struct Link {
  Link* next;
};

struct SizeClass {
  Link* free = nullptr;
  std::byte* fresh = nullptr;
  size_t fresh_bytes = 0;
};

using SizeClasses = std::array<SizeClass, 2 * std::bit_width(kMaxBlockBytes) + 2>;
SizeClasses plain_classes;
SizeClasses noted_classes;
size_t noted_bytes_taken = 0;
size_t buffers_noted_bytes = 0;
size_t touched = 0;

SizeClass& class_of(SizeClasses& classes, size_t block) {
  return classes[2 * std::bit_width(block) + ((block & (block - 1)) == 0 ? 0 : 1)];
}

std::byte* take_run() { return static_cast<std::byte*>(window::take_for_runtime(kRunBytes)); }

std::byte* take_noted_run() {
  if (noted_bytes_taken + kRunBytes > kNotedBytes) return nullptr;
  uintptr_t run = kWindowAddress + std::exchange(noted_bytes_taken, noted_bytes_taken + kRunBytes);
  // Connections are touched at random, and with small pages each touch also misses the TLB. The
  // first stretch stays small, for the sake of small servers. Failure costs only speed.
  uintptr_t stretch = (run + kRunBytes - 1) & -kHugePageBytes;
  if (stretch >= run && stretch != kWindowAddress) {
    kernel(SYS_madvise, stretch, kPageBytes, MADV_POPULATE_WRITE);
    kernel(SYS_madvise, stretch, kHugePageBytes, kAdviseCollapse);
  }
  return reinterpret_cast<std::byte*>(run);
}

void* take_block(SizeClasses& classes, size_t bytes, std::byte* (*take_fresh_run)()) {
  ABREAST_CHECK(bytes <= kMaxBlockBytes);
  size_t block = block_bytes(bytes);
  SizeClass& blocks = class_of(classes, block);
  if (blocks.free == nullptr && blocks.fresh_bytes < block) {
    std::byte* run = take_fresh_run();
    if (run == nullptr) return nullptr;
    blocks = {.fresh = run, .fresh_bytes = kRunBytes};
  }
  if (Link* taken = blocks.free) {
    blocks.free = taken->next;
    if (blocks.free != nullptr) prefetch_to_write(blocks.free, std::min(block, kPrefetchedBytes));
    return taken;
  }
  touched += block;
  blocks.fresh_bytes -= block;
  return std::exchange(blocks.fresh, blocks.fresh + block);
}

void put_back(void* block, size_t bytes) {
  bool from_noted = is_noted(reinterpret_cast<uintptr_t>(block));
  SizeClass& blocks = class_of(from_noted ? noted_classes : plain_classes, block_bytes(bytes));
  blocks.free = new (block) Link{blocks.free};
}

}  // namespace

// Blocks are a power of two in size, or three quarters of one.
size_t block_bytes(size_t bytes) {
  if (bytes <= kMinBlockBytes) return kMinBlockBytes;
  size_t power = std::bit_ceil(bytes);
  return bytes <= power / 4 * 3 ? power / 4 * 3 : power;
}

void* allocate(size_t bytes) { return take_block(plain_classes, bytes, take_run); }

void* allocate_noted(size_t bytes) {
  void* block = take_block(noted_classes, bytes, take_noted_run);
  note(block, bytes);
  return block != nullptr ? block : allocate(bytes);
}

void* allocate_noted_buffer(size_t bytes) {
  void* block = take_block(noted_classes, bytes, [] {
    if (buffers_noted_bytes >= kMostNotedBytesOfBuffers) return static_cast<std::byte*>(nullptr);
    buffers_noted_bytes += kRunBytes;
    return take_noted_run();
  });
  return block != nullptr ? block : allocate(bytes);
}

void release(void* block, size_t bytes) {
  note(block, bytes);
  put_back(block, bytes);
}

void release_buffer(void* block, size_t bytes) {
  note(block, sizeof(Link));
  put_back(block, bytes);
}

size_t touched_bytes() { return touched; }

}  // namespace abreast::guest::heap
