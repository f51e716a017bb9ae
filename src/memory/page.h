// Pages, and the 64-byte lines in which they are compared and copied.
#pragma once

#include <bit>
#include <cstdint>
#include <span>

#include "base/bytes.h"

namespace abreast::memory {

inline constexpr size_t kPageBytes = 4096;
inline constexpr size_t kLineBytes = 64;

using PageNumber = uint32_t;  // within the image
using Pages = std::span<const PageNumber>;
using LineMask = uint64_t;  // a bit for each line of a page

// A guest's memory, and a copy of the same size that only `abreast` writes.
struct Image {
  MutableBytes live;
  MutableBytes shadow;

  size_t pages() const { return live.size() / kPageBytes; }
  uint8_t* live_page(PageNumber page) const { return &live[page * kPageBytes]; }
  uint8_t* shadow_page(PageNumber page) const { return &shadow[page * kPageBytes]; }
};

LineMask differing_lines(const uint8_t* page, const uint8_t* other_page);

// Calls `visit` with the offset in the page of each line in `lines`.
template <typename Visit>
void for_each_line(LineMask lines, Visit visit) {
  for (; lines != 0; lines &= lines - 1) visit(std::countr_zero(lines) * kLineBytes);
}

}  // namespace abreast::memory
