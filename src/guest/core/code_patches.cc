#include "guest/core/code_patches.h"

#include <utility>

#include "guest/core/image.h"
#include "guest/core/machine.h"

namespace abreast::guest {
namespace {

constexpr int kRunnable = PROT_READ | PROT_EXEC;
// A null pointer with an offset must still fault.
constexpr int64_t kLowestLanding = 16 << 20;
constexpr int64_t kPagesTriedForJump = 16;

uintptr_t trampoline_of(size_t slot) {
  return kTrampolinesAddress + slot * sizeof(Trampoline::Code);
}

// Byte by byte, since it may be memcpy() that is being changed.
void write_code(uintptr_t address, Bytes code) {
  constexpr const char* kAction = "patch a store";
  const uintptr_t page = address & -kPageBytes;
  const size_t bytes = address + code.size() - page;
  or_die(kernel(SYS_mprotect, page, bytes, kRunnable | PROT_WRITE), kAction);
  for (const uint8_t byte : code) *reinterpret_cast<volatile uint8_t*>(address++) = byte;
  or_die(kernel(SYS_mprotect, page, bytes, kRunnable), kAction);
}

}  // namespace

void CodePatches::add(size_t slot, const Trampoline& trampoline) {
  const Bytes original = Bytes(trampoline.original).first(trampoline.length);
  if (!is_fixed_code(trampoline.site, original.size() + PunnedJump::kDistanceBytes) ||
      !std::equal(original.begin(), original.end(), reinterpret_cast<uint8_t*>(trampoline.site))) {
    return;
  }
  for (size_t other = 0; other < slots_used_; ++other) {
    const Trampoline& earlier = trampolines_[other];
    if (is_wanted_[other] && earlier.site < trampoline.site + trampoline.length &&
        trampoline.site < earlier.site + earlier.length) {
      return;
    }
  }
  slots_used_ = std::max(slots_used_, slot + 1);
  trampolines_[slot] = trampoline;
  is_wanted_[slot] = true;
  write_code(trampoline_of(slot), trampoline.code);
  lay_jumps_from(slot);
}

void CodePatches::remove(size_t slot) {
  if (std::exchange(is_wanted_[slot], false)) lay_jumps_from(slot);
}

CodePatches::Place CodePatches::find(uintptr_t instruction) const {
  if (const size_t slot = (instruction - kTrampolinesAddress) / sizeof(Trampoline::Code);
      slot < slots_used_) {
    return {&trampolines_[slot], static_cast<uint8_t>(instruction - trampoline_of(slot))};
  }
  for (size_t slot = 0; slot < slots_used_ && instruction != 0; ++slot) {
    if (landings_[slot] == instruction) return {&trampolines_[slot], 0};
  }
  return {};
}

// The jumps just before this store may have its bytes in their distances, and so on backwards. All
// of them are lifted first, since this very code may run them, by way of libc.
void CodePatches::lay_jumps_from(size_t slot) {
  const Trampoline& own = trampolines_[slot];
  std::array<uint16_t, kMaxPatches> chain;
  size_t count = 0;
  chain[count++] = slot;
  for (uintptr_t lowest = own.site, end = lowest; lowest - end < PunnedJump::kDistanceBytes;
       --end) {
    for (size_t other = 0; other < slots_used_; ++other) {
      const Trampoline& earlier = trampolines_[other];
      if (!is_wanted_[other] || earlier.site + earlier.length != end) continue;
      chain[count++] = other;
      lowest = earlier.site;
      end = lowest + 1;
      break;
    }
  }
  for (size_t index = count; index-- > 0;) {
    const Trampoline& lifted = trampolines_[chain[index]];
    if (std::exchange(landings_[chain[index]], 0) != 0)
      write_code(lifted.site, Bytes(lifted.original).first(lifted.length));
  }
  for (const size_t each : std::span(chain).first(count)) {
    if (is_wanted_[each]) lay_jump(each);
  }
}

void CodePatches::lay_jump(size_t slot) {
  const Trampoline& own = trampolines_[slot];
  for (size_t prefixes = 0; prefixes <= PunnedJump::kMostPrefixes && prefixes < own.length;
       ++prefixes) {
    const PunnedJump jump(own.site, reinterpret_cast<uint8_t*>(own.site), own.length, prefixes);
    const uintptr_t landing = make_room_for_landing(jump);
    if (landing == 0) continue;
    landings_[slot] = landing;
    write_code(landing, far_jump_to(trampoline_of(slot)));
    auto instruction = own.original;
    jump.write(instruction.data(), landing);
    return write_code(own.site, Bytes(instruction).first(own.length));
  }
}

uintptr_t CodePatches::make_room_for_landing(const PunnedJump& jump) {
  for (const uintptr_t page : std::span(pages_).first(page_count_)) {
    if (const uintptr_t landing = free_landing_in(page, jump)) return landing;
  }
  if (page_count_ == pages_.size()) return 0;
  const int64_t step =
      std::max<int64_t>((jump.last() - jump.first()) / kPagesTriedForJump, sizeof(FarJump));
  for (int64_t at = std::max(jump.first(), kLowestLanding); at <= jump.last(); at += step) {
    const uintptr_t page = at & -kPageBytes;
    const uintptr_t landing = free_landing_in(page, jump);
    if (landing != 0 && kernel(SYS_mmap, page, kPageBytes, kRunnable,
                               MAP_PRIVATE | MAP_ANONYMOUS | MAP_FIXED_NOREPLACE, -1, 0) > 0) {
      pages_[page_count_++] = page;
      return landing;
    }
  }
  return 0;
}

uintptr_t CodePatches::free_landing_in(uintptr_t page, const PunnedJump& jump) const {
  constexpr int64_t kBytes = sizeof(FarJump);
  const std::span others = std::span(landings_).first(slots_used_);
  const int64_t last = std::min<int64_t>(jump.last(), page + kPageBytes - kBytes);
  for (int64_t at = std::max<int64_t>(jump.first(), page); at <= last;) {
    const auto in_the_way =
        std::ranges::find_if(others, [&](int64_t other) { return std::abs(other - at) < kBytes; });
    if (in_the_way == others.end()) return at;
    at = *in_the_way + kBytes;
  }
  return 0;
}

}  // namespace abreast::guest
