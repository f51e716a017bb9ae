// Which pages of the image are anything but readable and writable: guard pages, constants and
// code.
//
// The list is in the image, so a checkpoint carries it. Only the guest's own mappings obey it:
// the host's is apart, and write tracking keeps its own mark on each page.
#pragma once

#include <sys/mman.h>

#include <array>
#include <cstddef>
#include <cstdint>
#include <span>

#include "guest/limits.h"

namespace abreast::guest {

struct AddressSpace;

inline constexpr int kReadWrite = PROT_READ | PROT_WRITE;

inline constexpr size_t kMaxProtectedRanges = row_of(Limit::kProtectedRanges).most;
// Stretches that the server has unmapped are in the list too, so that a touch faults. They don't
// count towards its limit. Together the two stay within Linux's limit on a process's mappings.
inline constexpr size_t kMaxUnmappedRanges = 4096;

struct ProtectedRanges {
  struct Range {
    uintptr_t begin;
    uintptr_t end;
    long protection;  // PROT_NONE and so on

    bool operator==(const Range&) const = default;
  };

  std::span<Range> used() { return {ranges.data(), count}; }

  size_t count;
  std::array<Range, kMaxProtectedRanges + kMaxUnmappedRanges> ranges;  // in order, and none overlap
};

// All of these take whole pages of the image.

// Lists what the loader has protected. Call it in the order of the addresses, and before the rest.
void note_protection(uintptr_t address, size_t bytes, int protection);

// Fails with -ENOMEM if there would be too many ranges.
[[nodiscard]] long set_protection(uintptr_t address, size_t bytes, int protection);
// For what the server has just unmapped. It does nothing if the list has no room.
void protect_unmapped(uintptr_t address, size_t bytes);
// Call before any of the stretch is used again.
void unprotect_unmapped(uintptr_t address, size_t bytes);
int protection_at(uintptr_t address);
// Whether Linux could read the byte for the server. This one takes any address.
bool is_readable(const void* byte);
// How much that is mapped is PROT_NONE.
size_t inaccessible_bytes();
// Like window::zero(), whatever the protection.
size_t zero_protected(uintptr_t address, size_t bytes);

// For one page, and not in the list. The caller must undo it before a park. The list must have some
// protection for the page, since patched stores obey only that.
void protect_on_this_machine(uintptr_t page, int protection);

// While this lasts, the runtime can read and write the stretch, whatever its protection.
class LiftedProtection {
 public:
  LiftedProtection(uintptr_t address, size_t bytes);
  LiftedProtection(const LiftedProtection&) = delete;
  LiftedProtection& operator=(const LiftedProtection&) = delete;
  ~LiftedProtection();

 private:
  uintptr_t begin_;
  uintptr_t end_;
};

// Whether this core has it as anything but plainly readable and writable. It doesn't read the
// image.
bool is_protected_here(uintptr_t page);

// For a fork: gives that one the list of this one, or only the part outside the window.
void copy_protections_to(AddressSpace& copy, bool with_window);

// Call after a park, when the image may be the twin's. Other cores call it after any change, and
// vessels as they wake.
void apply_protections();

}  // namespace abreast::guest
