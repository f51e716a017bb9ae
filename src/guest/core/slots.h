// Where the memory of each of the server's processes lies in the image, when guest.max_processes is
// over 1. journal/processes-in-slots.md
//
// The server's part of the window is then divided into slots, and behind those lies the memory that
// processes share. A slot holds a process's private part, which that process has at kServerAddress,
// and then its copy of the static regions. The first process's copy is the regions themselves.
//
// The view is one more mapping of the whole image, without protections. By it the runtime reaches
// any process's memory from any other.
#pragma once

#include <optional>

#include "guest/core/window.h"

// NOLINTNEXTLINE(bugprone-dynamic-static-initializers)
extern "C" [[gnu::visibility("hidden")]] char __ehdr_start[], _end[];

namespace abreast::guest::slots {

inline constexpr size_t kBytesOfAll = size_t{8} << 40;
inline constexpr uintptr_t kSharedAddress = window::kServerAddress + kBytesOfAll;
inline constexpr size_t kSharedBytes = size_t{4} << 40;
inline constexpr uintptr_t kViewAddress = 0x4000'0000'0000;

inline size_t count = 1;
inline bool are_several() { return count > 1; }
// Of each process, from kServerAddress.
inline size_t private_bytes = row_of(Limit::kAddresses).most * kMib;

// Call once, when the image has been made.
void start();

inline bool is_shared(uintptr_t address) {
  return are_several() && address - kSharedAddress < kSharedBytes;
}
inline bool is_in_view(uintptr_t address) { return address - kViewAddress < kImageBytes; }

// Where the image has the byte that the slot's process has at `address`, if it has.
std::optional<uint64_t> find_offset(size_t slot, uintptr_t address);
// The address of that byte in the view, if it is the server's and there is a view. Or else
// `address`. Either means the same whichever process runs.
uintptr_t lasting_address(size_t slot, uintptr_t address);

// The slot's number and the process's address, for a byte of a slot in the view. The address is 0
// if that is of a static region.
struct Place {
  size_t slot;
  uintptr_t address;
};
std::optional<Place> find_place(uintptr_t in_view);

// Calls `visit(address, bytes)` for the static regions, but for the runtime's own data, which all
// processes share.
template <typename Visit>
void for_each_static_part(Visit visit) {
  const auto own = reinterpret_cast<uintptr_t>(__ehdr_start);
  const uintptr_t own_end = window::whole_pages(reinterpret_cast<uintptr_t>(_end));
  for (const Region& region : std::span(control().regions).first(control().region_count - 1)) {
    const uintptr_t begin = region.guest_address;
    const uintptr_t end = begin + region.bytes;
    if (begin < own) visit(begin, std::min(end, own) - begin);
    if (end > own_end) visit(std::max(begin, own_end), end - std::max(begin, own_end));
  }
}

// Has the calling host process map that slot in the place of the one that it has, and lifts all
// protections from that and from shared memory.
void map(size_t slot);

}  // namespace abreast::guest::slots
