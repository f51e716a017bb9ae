#pragma once

#include <algorithm>
#include <memory>

#include "base/bytes.h"
#include "base/check.h"

namespace abreast {

// Bytes in one piece, added at the back and taken from the front. It allocates only to grow, and
// its owner bounds it. Only room() and append() move bytes, taken ones included.
class ByteQueue {
 public:
  Bytes bytes() const { return {storage_.get() + begin_, size()}; }
  size_t size() const { return end_ - begin_; }
  bool empty() const { return begin_ == end_; }
  size_t capacity() const { return capacity_; }
  void consume(size_t count) { begin_ += count; }
  void keep_first(size_t count) {
    ABREAST_CHECK(count <= size());
    end_ = begin_ + count;
  }

  // Space for `count` bytes at the back, of which commit() then keeps those that were filled.
  MutableBytes room(size_t count) {
    if (empty()) begin_ = end_ = 0;
    if (capacity_ - end_ < count) make_room(count);
    return {storage_.get() + end_, count};
  }
  void commit(size_t count) { end_ += count; }

  void append(Bytes added) {
    copy_bytes(added, room(added.size()).data());
    commit(added.size());
  }

 private:
  // Sliding only when as much has been taken as is left keeps the cost of a byte constant.
  void make_room(size_t count) {
    Bytes kept = bytes();
    if (begin_ >= kept.size() && kept.size() + count <= capacity_) {
      copy_bytes(kept, storage_.get());
    } else {
      capacity_ = std::max(capacity_, 2 * (kept.size() + count));
      auto larger = std::make_unique_for_overwrite<uint8_t[]>(capacity_);
      copy_bytes(kept, larger.get());
      storage_ = std::move(larger);
    }
    begin_ = 0;
    end_ = kept.size();
  }

  std::unique_ptr<uint8_t[]> storage_;
  size_t capacity_ = 0;
  size_t begin_ = 0;
  size_t end_ = 0;
};

}  // namespace abreast
