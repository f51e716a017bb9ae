// A segment that a connection keeps: one that it has sent, or one that came out of order.
#pragma once

#include <cstdint>
#include <new>

#include "base/bytes.h"
#include "guest/core/heap.h"
#include "protocol/wire/tcp.h"

namespace abreast::guest::tcp {

// Whether sequence number `first` comes before `second`.
inline bool precedes(uint32_t first, uint32_t second) {
  return static_cast<int32_t>(first - second) < 0;
}

inline constexpr uint16_t kMostMss = 1460;

// Its payload follows it, in one block of noted memory.
struct KeptSegment {
  // The caller fills the payload, which is at most kMostMss long.
  static KeptSegment& make(uint32_t sequence, size_t payload_bytes, uint8_t flags) {
    const auto bytes = static_cast<uint16_t>(payload_bytes);
    return *new (heap::allocate_noted(sizeof(KeptSegment) + bytes))
        KeptSegment{.sequence = sequence, .bytes = bytes, .capacity = bytes, .flags = flags};
  }
  void release() { heap::release(this, sizeof(KeptSegment) + capacity); }

  MutableBytes payload() { return {reinterpret_cast<uint8_t*>(this + 1), bytes}; }
  bool has(uint8_t flag) const { return (flags & flag) != 0; }
  uint32_t payload_end() const { return sequence + bytes; }
  uint32_t end() const { return payload_end() + (has(wire::kSyn | wire::kFin) ? 1 : 0); }

  KeptSegment* next = nullptr;
  uint32_t sequence = 0;
  uint16_t bytes = 0;
  uint16_t capacity = 0;
  uint8_t flags = 0;
};

}  // namespace abreast::guest::tcp
