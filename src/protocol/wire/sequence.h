#pragma once

#include <cstdint>

namespace abreast::wire {

// A TCP sequence number. It wraps, so it has no order of its own: ask for a distance, or unwrap it.
struct Sequence {
  uint32_t value = 0;

  Sequence operator+(uint32_t distance) const { return {value + distance}; }
  Sequence operator-(uint32_t distance) const { return {value - distance}; }
  uint32_t distance_from(Sequence earlier) const { return value - earlier.value; }
  bool operator==(const Sequence&) const = default;
};

// How far `place` is past `other`, the shorter way round. Negative if it comes before.
inline int32_t beyond(Sequence place, Sequence other) {
  return static_cast<int32_t>(place.distance_from(other));
}

inline constexpr uint32_t kBeyondAnyWindowBytes = 8 << 20;

// A place in a stream, which never wraps. Its low 32 bits are the sequence number.
using Position = uint64_t;

// Starts high enough that numbers just before the first one still unwrap to positions.
inline Position first_position(Sequence sequence) { return (Position{1} << 32) + sequence.value; }

inline Sequence sequence_at(Position position) { return {static_cast<uint32_t>(position)}; }

// The position with this sequence number that lies closest to `near`.
inline Position unwrap(Sequence sequence, Position near) {
  return near + static_cast<int32_t>(sequence.distance_from(sequence_at(near)));
}

}  // namespace abreast::wire
