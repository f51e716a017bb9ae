// Views of bytes, and plain structures copied to and from them.
#pragma once

#include <cstddef>
#include <cstdint>
#include <cstring>
#include <optional>
#include <span>
#include <type_traits>
#include <vector>

namespace abreast {

using Bytes = std::span<const uint8_t>;
using MutableBytes = std::span<uint8_t>;
using Buffer = std::vector<uint8_t>;

inline constexpr size_t kLineBytes = 64;  // of the processor's cache

// A type with no padding, so copying its bytes leaks nothing and equal values have equal bytes.
template <typename T>
concept Plain = std::has_unique_object_representations_v<T>;

template <Plain T>
Bytes bytes_of(const T& value) {
  return {reinterpret_cast<const uint8_t*>(&value), sizeof(T)};
}

template <Plain T>
Bytes bytes_of_all(const std::vector<T>& values) {
  return {reinterpret_cast<const uint8_t*>(values.data()), values.size() * sizeof(T)};
}

inline void append(Buffer& buffer, Bytes bytes) {
  buffer.insert(buffer.end(), bytes.begin(), bytes.end());
}

// Returns the end of the copy. GCC 12 turns std::ranges::copy into a loop over single bytes.
inline uint8_t* copy_bytes(Bytes bytes, void* destination) {
  if (!bytes.empty()) std::memcpy(destination, bytes.data(), bytes.size());
  return static_cast<uint8_t*>(destination) + bytes.size();
}

// Takes values off the front of untrusted bytes. A read past the end gives nothing.
class Reader {
 public:
  explicit Reader(Bytes bytes) : rest_(bytes) {}

  template <Plain T>
  std::optional<T> take() {
    if (rest_.size() < sizeof(T)) return std::nullopt;
    T value;
    std::memcpy(static_cast<void*>(&value), rest_.data(), sizeof(T));
    rest_ = rest_.subspan(sizeof(T));
    return value;
  }

  std::optional<Bytes> take_bytes(size_t count) {
    if (rest_.size() < count) return std::nullopt;
    Bytes taken = rest_.first(count);
    rest_ = rest_.subspan(count);
    return taken;
  }

  Bytes rest() const { return rest_; }
  bool done() const { return rest_.empty(); }

 private:
  Bytes rest_;
};

}  // namespace abreast
