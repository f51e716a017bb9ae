#pragma once

#include "base/bytes.h"

namespace abreast::lockstep {

// One connection's output, between the first replica making it and its release.
class HeldBytes {
 public:
  Bytes bytes() const { return Bytes(storage_).subspan(front_); }
  size_t size() const { return storage_.size() - front_; }

  void push(Bytes bytes) { append(storage_, bytes); }
  void keep_first(size_t count) { storage_.resize(front_ + count); }

  void pop(size_t count) {
    front_ += count;
    if (front_ < storage_.size() / 2 + storage_.size() % 2) return;
    storage_.erase(storage_.begin(), storage_.begin() + static_cast<ptrdiff_t>(front_));
    front_ = 0;
    // Kept, it would be cold by the next response. The allocator hands out one that is still warm.
    if (storage_.empty()) storage_ = Buffer();
  }

 private:
  Buffer storage_;
  size_t front_ = 0;
};

}  // namespace abreast::lockstep
