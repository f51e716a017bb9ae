#include "guest/core/chunk_queue.h"

#include <algorithm>
#include <new>
#include <utility>

#include "guest/core/heap.h"

namespace abreast::guest {
namespace {
constexpr size_t kMaxChunkBytes = 16 << 10;
}

struct ChunkQueue::Chunk {
  Chunk* next = nullptr;
  uint16_t capacity = 0;
  uint16_t begin = 0;
  uint16_t end = 0;

  uint8_t* data() { return reinterpret_cast<uint8_t*>(this + 1); }
  size_t size() const { return end - begin; }
};

void ChunkQueue::append(Bytes bytes) {
  while (!bytes.empty()) {
    if (last_ == nullptr || last_->end == last_->capacity) {
      // Growing with the queue keeps the chunks few, however small the appends.
      size_t wanted = sizeof(Chunk) + std::max(bytes.size(), size_);
      size_t block = heap::block_bytes(std::min(wanted, kMaxChunkBytes));
      auto* chunk = new (heap::allocate(block)) Chunk;
      chunk->capacity = block - sizeof(Chunk);
      (last_ == nullptr ? first_ : last_->next) = chunk;
      last_ = chunk;
    }
    size_t count = std::min<size_t>(bytes.size(), last_->capacity - last_->end);
    std::memcpy(last_->data() + last_->end, bytes.data(), count);
    last_->end += count;
    size_ += count;
    bytes = bytes.subspan(count);
  }
}

void ChunkQueue::peek(MutableBytes destination, size_t skip) const {
  for (Chunk* chunk = first_; !destination.empty(); chunk = chunk->next) {
    size_t skipped = std::min(skip, chunk->size());
    size_t count = std::min(destination.size(), chunk->size() - skipped);
    std::memcpy(destination.data(), chunk->data() + chunk->begin + skipped, count);
    skip -= skipped;
    destination = destination.subspan(count);
  }
}

void ChunkQueue::drop(size_t count) {
  size_ -= count;
  while (count > 0 && count >= first_->size()) {
    count -= first_->size();
    Chunk* emptied = std::exchange(first_, first_->next);
    heap::release(emptied, sizeof(Chunk) + emptied->capacity);
  }
  if (count > 0) first_->begin += count;
  if (first_ == nullptr) last_ = nullptr;
}

}  // namespace abreast::guest
