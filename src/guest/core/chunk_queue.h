#pragma once

#include <cstdint>

#include "base/bytes.h"

namespace abreast::guest {

// Bytes, first in and first out, in chunks of the runtime's heap that are sized to the data. An
// empty queue holds no memory. Its owner bounds it, and must clear() it.
// base/byte_queue.h won't do: it uses malloc, which is the server's, and keeps its memory.
class ChunkQueue {
 public:
  size_t size() const { return size_; }
  bool empty() const { return size_ == 0; }

  void append(Bytes bytes);
  // Fills all of `destination` with what follows the first `skip` bytes.
  void peek(MutableBytes destination, size_t skip = 0) const;
  void drop(size_t count);
  void clear() { drop(size_); }

 private:
  struct Chunk;

  Chunk* first_ = nullptr;
  Chunk* last_ = nullptr;
  size_t size_ = 0;
};

}  // namespace abreast::guest
