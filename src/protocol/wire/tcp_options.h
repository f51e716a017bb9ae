// The options after a TCP header. All inline, because the guest's runtime reads them too.
#pragma once

#include <array>
#include <optional>

#include "base/bytes.h"
#include "protocol/wire/big_endian.h"

namespace abreast::wire {

inline constexpr uint8_t kOptionEnd = 0;
inline constexpr uint8_t kOptionNothing = 1;
inline constexpr uint8_t kOptionMss = 2;
inline constexpr uint8_t kOptionWindowShift = 3;
inline constexpr uint8_t kOptionSackPermitted = 4;
inline constexpr uint8_t kOptionSack = 5;
inline constexpr uint8_t kOptionTimestamps = 8;

struct SynOptions {
  static constexpr uint8_t kNoScaling = 0xff;

  uint16_t mss = 0;  // 0 if absent
  uint8_t window_shift = kNoScaling;
  uint8_t permits_sack = 0;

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

// RFC 2018: a few of the runs of bytes that are held beyond a gap, lowest first. They are counted
// from the ACK number that they go with, and no window of ours is wider than that can say.
struct SackBlocks {
  static constexpr size_t kMost = 3;  // as many as fit beside timestamps

  struct [[gnu::packed]] Block {
    uint32_t start : 24 = 0;
    uint32_t end : 24 = 0;  // 0 if there is no such block

    bool operator==(const Block&) const = default;
  };

  bool empty() const { return blocks[0].end == 0; }
  // Runs must be added in order. One that is empty, or for which there is no room, is left out.
  void add(uint64_t start, uint64_t end) {
    if (start == 0 || start >= end || end >= 1 << 24) return;
    for (Block& block : blocks) {
      if (block.end == 0) block.start = static_cast<uint32_t>(start);
      if (block.end == 0 || block.end == start) {
        block.end = static_cast<uint32_t>(end);
        return;
      }
    }
  }
  bool operator==(const SackBlocks&) const = default;

  std::array<Block, kMost> blocks{};
};

// Calls `visit` with each option, from its kind on. As in Linux, one whose length is unsound ends
// them, and the segment still counts.
template <typename Span, typename Visit>
void for_each_option(Span bytes, Visit visit) {
  while (!bytes.empty() && bytes[0] != kOptionEnd) {
    size_t length = 1;
    if (bytes[0] != kOptionNothing) {
      if (bytes.size() < 2 || bytes[1] < 2 || bytes[1] > bytes.size()) return;
      length = bytes[1];
      visit(bytes.first(length));
    }
    bytes = bytes.subspan(length);
  }
}

// The only ones that are ever negotiated. Only SACK needs translating: see overwrite_ack().
struct Options {
  SynOptions syn;
  std::optional<Timestamps> timestamps;
  Bytes sack_edges;
};

inline Options parse_options(Bytes bytes) {
  Options options;
  for_each_option(bytes, [&](Bytes option) {
    auto is = [&](uint8_t kind, size_t length) {
      return option[0] == kind && option.size() == length;
    };
    if (is(kOptionMss, 4)) options.syn.mss = load16(&option[2]);
    if (is(kOptionWindowShift, 3)) options.syn.window_shift = option[2];
    if (is(kOptionSackPermitted, 2)) options.syn.permits_sack = 1;
    if (option[0] == kOptionSack) options.sack_edges = option.subspan(2);
    if (is(kOptionTimestamps, Timestamps::kOptionBytes)) {
      options.timestamps = {load32(&option[2]), load32(&option[6])};
    }
  });
  return options;
}

}  // namespace abreast::wire
