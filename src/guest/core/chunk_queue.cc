#include "guest/core/chunk_queue.h"

#include <algorithm>
#include <new>
#include <utility>

#include "guest/core/cores.h"
#include "guest/core/heap.h"
#include "guest/core/noted.h"

namespace abreast::guest {
namespace {

// A block of the heap is only ever used again at its size. If chunks had many sizes, a client could
// fill the buffers with each in turn. So all have one, but for a first that holds a short message.
constexpr size_t kChunkBytes = 2 << 10;
constexpr size_t kMaxShortChunkBytes = 512;

}  // namespace

struct ChunkQueue::Chunk {
  Chunk* next = nullptr;
  uint16_t capacity = 0;
  uint16_t begin = 0;
  uint16_t end = 0;

  uint8_t* data() { return reinterpret_cast<uint8_t*>(this + 1); }
  size_t size() const { return end - begin; }
};

void ChunkQueue::add_chunk(size_t for_bytes) {
  size_t wanted = sizeof(Chunk) + for_bytes;
  size_t block = empty() && wanted <= kMaxShortChunkBytes ? heap::block_bytes(wanted) : kChunkBytes;
  // Several cores free requests out of order, so the free ones come to lie in many pages.
  void* memory = cores::are_several() ? heap::allocate_noted_buffer(block) : heap::allocate(block);
  auto* chunk = &noted(*new (memory) Chunk);
  chunk->capacity = block - sizeof(Chunk);
  chunk->next = empty() ? chunk : std::exchange(noted(*last_).next, chunk);
  last_ = chunk;
}

void ChunkQueue::append(Bytes bytes) {
  while (!bytes.empty()) {
    if (empty() || last_->end == last_->capacity) add_chunk(bytes.size());
    size_t count = std::min<size_t>(bytes.size(), last_->capacity - last_->end);
    std::memcpy(last_->data() + last_->end, bytes.data(), count);
    note(last_->data() + last_->end, count);
    noted(*last_).end += count;
    size_ += count;
    bytes = bytes.subspan(count);
  }
}

void ChunkQueue::peek(MutableBytes destination, size_t skip) const {
  for (Chunk* chunk = last_; !destination.empty();) {
    chunk = chunk->next;
    size_t skipped = std::min(skip, chunk->size());
    size_t count = std::min(destination.size(), chunk->size() - skipped);
    std::memcpy(destination.data(), chunk->data() + chunk->begin + skipped, count);
    skip -= skipped;
    destination = destination.subspan(count);
  }
}

void ChunkQueue::drop(size_t count) {
  size_ -= count;
  while (count > 0 && count >= last_->next->size()) {
    Chunk* emptied = std::exchange(noted(*last_).next, last_->next->next);
    count -= emptied->size();
    heap::release_buffer(emptied, sizeof(Chunk) + emptied->capacity);
  }
  if (count > 0) noted(*last_->next).begin += count;
}

}  // namespace abreast::guest
