// The options after a TCP header. All inline, because the guest's runtime reads them too.
#pragma once

#include <optional>

#include "base/bytes.h"
#include "wire/big_endian.h"

namespace abreast::wire {

inline constexpr uint8_t kMaxWindowShift = 14;

inline constexpr uint8_t kOptionEnd = 0;
inline constexpr uint8_t kOptionNothing = 1;
inline constexpr uint8_t kOptionMss = 2;
inline constexpr uint8_t kOptionWindowShift = 3;
inline constexpr uint8_t kOptionTimestamps = 8;

struct SynOptions {
  static constexpr uint8_t kNoScaling = 0xff;

  uint16_t mss = 0;  // 0 if absent
  uint8_t window_shift = kNoScaling;
  uint8_t unused = 0;

  bool operator==(const SynOptions&) const = default;
};

// RFC 7323. Without them, a client whose timer has backed off keeps it until its next exchange.
struct Timestamps {
  static constexpr uint8_t kOptionBytes = 10;
  static constexpr uint8_t kPaddedBytes = 12;  // which each segment's payload must leave room for
  static constexpr uint32_t kNoEcho = 0;

  uint32_t value = 0;
  uint32_t echo = kNoEcho;

  bool operator==(const Timestamps&) const = default;
};

// The only ones that are ever negotiated. None carries a sequence number or a time of a guest's, so
// none needs translating.
struct Options {
  SynOptions syn;
  std::optional<Timestamps> timestamps;
};

// Gives nothing if their lengths are unsound.
inline std::optional<Options> parse_options(Bytes bytes) {
  Options options;
  while (!bytes.empty() && bytes[0] != kOptionEnd) {
    size_t length = 1;
    if (bytes[0] != kOptionNothing) {
      if (bytes.size() < 2 || bytes[1] < 2 || bytes[1] > bytes.size()) return std::nullopt;
      length = bytes[1];
      if (bytes[0] == kOptionMss && length == 4) options.syn.mss = load16(&bytes[2]);
      if (bytes[0] == kOptionWindowShift && length == 3) options.syn.window_shift = bytes[2];
      if (bytes[0] == kOptionTimestamps && length == Timestamps::kOptionBytes) {
        options.timestamps = {load32(&bytes[2]), load32(&bytes[6])};
      }
    }
    bytes = bytes.subspan(length);
  }
  return options;
}

}  // namespace abreast::wire
