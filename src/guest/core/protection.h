// Which pages of the window are anything but readable and writable: guard pages, constants and
// code.
//
// The list is in the image, so a checkpoint carries it. Only this process's own mapping obeys it:
// the host's is apart, and write tracking keeps its own mark on each page.
#pragma once

#include <sys/mman.h>

#include <array>
#include <cstddef>
#include <cstdint>
#include <span>

namespace abreast::guest {

inline constexpr int kReadWrite = PROT_READ | PROT_WRITE;

// Each splits the real mapping, and by default Linux allows 65,530 parts.
inline constexpr size_t kMaxProtectedRanges = 24576;

struct ProtectedRanges {
  struct Range {
    uintptr_t begin;
    uintptr_t end;
    long protection;  // PROT_NONE and so on

    bool operator==(const Range&) const = default;
  };

  std::span<Range> used() { return {ranges.data(), count}; }

  size_t count;
  std::array<Range, kMaxProtectedRanges> ranges;  // in order, and none overlap
};

// All of these take whole pages of the window.

// Fails with -ENOMEM if there would be too many ranges.
long set_protection(uintptr_t address, size_t bytes, int protection);
int protection_at(uintptr_t address);
// Like window::zero(), whatever the protection.
void zero_protected(uintptr_t address, size_t bytes);

// Call after a park, when the image may be the twin's.
void apply_protections();

}  // namespace abreast::guest
