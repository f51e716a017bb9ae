#include "guest/core/heap.h"

#include <algorithm>
#include <array>
#include <bit>
#include <new>
#include <utility>

#include "base/check.h"
#include "guest/core/window.h"

namespace abreast::guest::heap {
namespace {

constexpr size_t kMinBlockBytes = 32;
constexpr size_t kRunBytes = 192 << 10;  // a multiple of every block size
constexpr size_t kRunsPerChunk = 32;
constexpr size_t kChunkBytes = kRunsPerChunk * kRunBytes;

struct Link {
  Link* next;
};

struct SizeClass {
  Link* free = nullptr;
  std::byte* fresh = nullptr;
  size_t fresh_bytes = 0;
};

std::array<SizeClass, 2 * std::bit_width(kMaxBlockBytes) + 2> classes;
Link* spare_chunks = nullptr;
std::byte* next_run = nullptr;
size_t runs_left = 0;
size_t reserved = 0;
size_t allocated = 0;

SizeClass& class_of(size_t block) {
  return classes[2 * std::bit_width(block) + (std::has_single_bit(block) ? 0 : 1)];
}

std::byte* take_run() {
  if (runs_left == 0) {
    if (spare_chunks == nullptr) reserve(reserved + 1);
    next_run = reinterpret_cast<std::byte*>(std::exchange(spare_chunks, spare_chunks->next));
    runs_left = kRunsPerChunk;
  }
  --runs_left;
  return std::exchange(next_run, next_run + kRunBytes);
}

}  // namespace

// Blocks are a power of two in size, or three quarters of one.
size_t block_bytes(size_t bytes) {
  if (bytes <= kMinBlockBytes) return kMinBlockBytes;
  size_t power = std::bit_ceil(bytes);
  return bytes <= power / 4 * 3 ? power / 4 * 3 : power;
}

void* allocate(size_t bytes) {
  ABREAST_CHECK(bytes <= kMaxBlockBytes);
  size_t block = block_bytes(bytes);
  SizeClass& blocks = class_of(block);
  allocated += block;
  if (blocks.free != nullptr) return std::exchange(blocks.free, blocks.free->next);
  if (blocks.fresh_bytes < block) blocks = {.fresh = take_run(), .fresh_bytes = kRunBytes};
  blocks.fresh_bytes -= block;
  return std::exchange(blocks.fresh, blocks.fresh + block);
}

void release(void* block, size_t bytes) {
  SizeClass& blocks = class_of(block_bytes(bytes));
  allocated -= block_bytes(bytes);
  blocks.free = new (block) Link{blocks.free};
}

size_t allocated_bytes() { return allocated; }

void reserve(size_t total_bytes) {
  for (; reserved < total_bytes; reserved += kChunkBytes) {
    spare_chunks = new (window::take_for_runtime(kChunkBytes)) Link{spare_chunks};
  }
}

}  // namespace abreast::guest::heap
