// A queue of records from one thread or process to one other, in memory that both can write.
//
// Neither end trusts the other. Each keeps its own position privately, every access is masked into
// the storage, and a record is copied out before it is looked at. So the worst that a hostile peer
// can do is to deliver nonsense, or to make the reader report the ring broken.
#pragma once

#include <algorithm>
#include <atomic>
#include <initializer_list>

#include "base/bytes.h"
#include "base/prefetch.h"

namespace abreast {

// All zeros is an empty ring.
template <size_t kCapacity>
struct Ring {
  static_assert((kCapacity & (kCapacity - 1)) == 0);
  alignas(128) std::atomic<uint64_t> written;
  alignas(128) std::atomic<uint64_t> read;
  alignas(128) uint8_t storage[kCapacity];
};

// What a record costs in a ring beyond its own bytes.
inline constexpr size_t kRingRecordOverhead = sizeof(uint32_t);
inline constexpr size_t kRingBytesAhead = 1024;  // that each end prefetches

template <size_t kCapacity>
class RingWriter {
 public:
  explicit RingWriter(Ring<kCapacity>* ring) : ring_(ring) {}

  bool has_room(size_t bytes) {
    if (position_ - known_read_ + bytes <= kCapacity) return true;
    known_read_ = std::min(position_, ring_->read.load(std::memory_order_acquire));
    return position_ - known_read_ + bytes <= kCapacity;
  }

  // Adds one record made of `parts`, or returns false if there is no room. The reader sees it only
  // after publish().
  bool write(std::initializer_list<Bytes> parts) {
    uint32_t length = 0;
    for (Bytes part : parts) length += static_cast<uint32_t>(part.size());
    if (!has_room(kRingRecordOverhead + length)) return false;
    prefetch_to_write(ring_->storage + (position_ + kRingBytesAhead) % kCapacity,
                      std::min<size_t>(length, kRingBytesAhead));
    put(bytes_of(length));
    for (Bytes part : parts) put(part);
    return true;
  }

  // Sequentially consistent, so that a following look at a "reader is asleep" flag can't be early.
  void publish() { ring_->written.store(position_); }

 private:
  void put(Bytes bytes) {
    if (bytes.empty()) return;
    size_t offset = position_ % kCapacity;
    size_t first = std::min(bytes.size(), kCapacity - offset);
    std::memcpy(ring_->storage + offset, bytes.data(), first);
    if (first < bytes.size()) {
      std::memcpy(ring_->storage, bytes.data() + first, bytes.size() - first);
    }
    position_ += bytes.size();
  }

  Ring<kCapacity>* ring_;
  uint64_t position_ = 0;
  uint64_t known_read_ = 0;
};

template <size_t kCapacity>
class RingReader {
 public:
  explicit RingReader(Ring<kCapacity>* ring) : ring_(ring) {}

  bool empty() const { return ring_->written.load() == position_; }
  bool broken() const { return broken_; }

  // Copies the next record into `scratch` and returns that part of it. Gives nothing if the ring is
  // empty or broken. A record that is longer than `scratch` breaks the ring.
  std::optional<MutableBytes> read(MutableBytes scratch) {
    if (broken_) return std::nullopt;
    if (known_written_ == position_) known_written_ = ring_->written.load();
    uint64_t available = known_written_ - position_;
    if (available == 0) return std::nullopt;
    prefetch_to(position_ + std::min<uint64_t>(available, kRingBytesAhead));
    uint32_t length = 0;
    get({reinterpret_cast<uint8_t*>(&length), sizeof length});
    broken_ = available > kCapacity || length > scratch.size() ||
              kRingRecordOverhead + length > available;
    if (broken_) return std::nullopt;
    get(scratch.first(length));
    ring_->read.store(position_, std::memory_order_release);
    return scratch.first(length);
  }

 private:
  // Every line comes from the writer's cache, and they can all be on their way at once.
  void prefetch_to(uint64_t end) {
    for (fetched_ = std::max(fetched_, position_); fetched_ < end; fetched_ += kLineBytes) {
      __builtin_prefetch(ring_->storage + fetched_ % kCapacity);
    }
  }

  void get(MutableBytes bytes) {
    if (bytes.empty()) return;
    size_t offset = position_ % kCapacity;
    size_t first = std::min(bytes.size(), kCapacity - offset);
    std::memcpy(bytes.data(), ring_->storage + offset, first);
    if (first < bytes.size()) {
      std::memcpy(bytes.data() + first, ring_->storage, bytes.size() - first);
    }
    position_ += bytes.size();
  }

  Ring<kCapacity>* ring_;
  uint64_t position_ = 0;
  uint64_t known_written_ = 0;
  uint64_t fetched_ = 0;
  bool broken_ = false;
};

}  // namespace abreast
