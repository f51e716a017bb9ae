#include "guest/core/slots.h"

#include <bit>

namespace abreast::guest::slots {
namespace {

using window::kServerAddress;

size_t slot_bytes = 0;

std::span<const Region> static_regions() {
  return std::span(control().regions).first(control().region_count - 1);
}

const Region& window_region() { return control().regions[control().region_count - 1]; }

uint64_t offset_of_slot(size_t slot) {
  return window_region().image_offset + kRuntimesBytes + slot * slot_bytes;
}

void map_part(uintptr_t address, size_t bytes, uint64_t offset, int flags) {
  or_die(kernel(SYS_mmap, address, bytes, kReadWrite, MAP_SHARED | flags, kImageFd, offset),
         "map a process's memory");
  kernel(SYS_madvise, address, bytes, MADV_NOHUGEPAGE);
}

}  // namespace

void start() {
  if (control().max_processes <= 1) return;
  count = std::min<size_t>(control().max_processes, kMaxProcesses);
  slot_bytes = kBytesOfAll / std::bit_ceil(count);
  const Region& last = static_regions().back();
  const size_t static_bytes = (last.image_offset + last.bytes + kHugePageBytes) & -kHugePageBytes;
  if (static_bytes > slot_bytes / 2) die("The server's static data is too large.");
  private_bytes = slot_bytes - static_bytes;
  map_part(kViewAddress, kImageBytes, 0, MAP_FIXED_NOREPLACE);
  // Or a process that ran off its own part would write to another's.
  or_die(
      kernel(SYS_mprotect, kServerAddress + private_bytes, kBytesOfAll - private_bytes, PROT_NONE),
      "keep processes apart");
}

std::optional<uint64_t> find_offset(size_t slot, uintptr_t address) {
  if (is_in_view(address)) return address - kViewAddress;
  if (address - kServerAddress < private_bytes)
    return offset_of_slot(slot) + (address - kServerAddress);
  if (address - kWindowAddress < window_region().bytes)
    return window_region().image_offset + (address - kWindowAddress);
  for (const Region& region : static_regions()) {
    if (address - region.guest_address >= region.bytes) continue;
    return (slot == 0 ? 0 : offset_of_slot(slot) + private_bytes) + region.image_offset +
           (address - region.guest_address);
  }
  return std::nullopt;
}

uintptr_t lasting_address(size_t slot, uintptr_t address) {
  if (!are_several()) return address;
  const bool is_runtimes = address - kWindowAddress < window_region().bytes &&
                           address - kServerAddress >= kBytesOfAll + kSharedBytes;
  const std::optional<uint64_t> offset = is_runtimes ? std::nullopt : find_offset(slot, address);
  return offset ? kViewAddress + *offset : address;
}

std::optional<Place> find_place(uintptr_t in_view) {
  const uint64_t distance = in_view - kViewAddress - offset_of_slot(0);
  if (distance >= kBytesOfAll) return std::nullopt;
  const size_t within = distance % slot_bytes;
  return Place{distance / slot_bytes, within < private_bytes ? kServerAddress + within : 0};
}

void map(size_t slot) {
  auto map_own = [&](uintptr_t address, size_t bytes) {
    map_part(address, bytes, find_offset(slot, address).value_or(0), MAP_FIXED);
  };
  map_own(kServerAddress, private_bytes);
  map_own(kSharedAddress, kSharedBytes);
  for_each_static_part(map_own);
}

}  // namespace abreast::guest::slots
