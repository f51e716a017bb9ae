// What a guest and its host share about patched stores: see core/patching.h.
//
// The host writes each trampoline (io/dirty/store_rewriter.h), and one core of the guest runs it.
#pragma once

#include <ucontext.h>

#include <array>
#include <atomic>
#include <cstddef>
#include <cstdint>

namespace abreast::guest {

inline constexpr size_t kMaxPatches = 1024;  // of one core. Each has a slot
inline constexpr size_t kMaxStoreBytes = 64;
inline constexpr size_t kMaxInstructionBytes = 15;
// Memory is open or closed to patched stores in granules of 2 MiB.
inline constexpr int kGranuleBits = 21;

// Fixed, so that the host can write code for them. Neither is in the image.
inline constexpr uintptr_t kTrampolinesAddress = 0x6003'0000'0000;
inline constexpr uintptr_t kWorkspaceAddress = kTrampolinesAddress + (1 << 20);

// A store that has been made, or was about to be.
struct StoreNote {
  uint64_t offset : 48;  // from Workspace::base
  uint64_t slot : 10;
  uint64_t last_byte : 6;  // its size, less one
};

// All that a trampoline reads and writes, other than its note and the server's own store.
struct Workspace {
  static constexpr size_t kNotes = 1 << 16;

  uint64_t saved_rax;
  uint64_t saved_scratch;
  uint64_t saved_flags;  // as LAHF and SETO AL leave them

  // A store is noted, and goes to the alias, only if it begins in these bytes, its granule is not
  // closed, and `noted` is below `most_noted`. Any other goes where it always did.
  uintptr_t base;
  uint64_t bytes;
  const uint8_t* closed_granules;
  uint64_t noted;
  uint64_t most_noted;
  StoreNote* notes;  // a ring of kNotes
  uint64_t distance_to_alias;
};

// Code that does the work of one store instruction, and jumps to the next.
struct Trampoline {
  using Code = std::array<uint8_t, 256>;

  // For a thread that was interrupted `at` bytes into the code. Gives it the registers that it
  // would have without the patch, either just before the store or just after it.
  void leave(size_t at, const Workspace& workspace, greg_t* registers) const {
    constexpr greg_t kOfLahf = 0xd5;
    constexpr int kOverflowBit = 11;
    if (at >= saved_registers_at && at < stored_at)
      registers[REG_RAX] = static_cast<greg_t>(workspace.saved_rax);
    if (at >= saved_registers_at && at < returns_at)
      registers[scratch] = static_cast<greg_t>(workspace.saved_scratch);
    if (at >= saved_flags_at && at < stored_at) {
      const auto saved = static_cast<greg_t>(workspace.saved_flags);
      registers[REG_EFL] &= ~(kOfLahf | 1 << kOverflowBit);
      registers[REG_EFL] |= (saved >> 8 & kOfLahf) | (saved & 1) << kOverflowBit;
    }
    registers[REG_RIP] = static_cast<greg_t>(at < stored_at ? site : site + length);
  }

  uintptr_t site;  // the store's address
  uint8_t length;
  std::array<uint8_t, kMaxInstructionBytes> original;
  uint8_t scratch;  // such as REG_RSI
  // Offsets in the code, in this order.
  uint8_t saved_registers_at;
  uint8_t saved_flags_at;
  uint8_t stored_at;
  uint8_t returns_at;
  Code code;
};

// One for each core.
struct StorePatches {
  struct Order {
    uint16_t slot;
    bool removes;
    Trampoline trampoline;  // unless it removes. A slot's is always the same
  };

  alignas(128) std::atomic<uint64_t> ordered;  // by the host
  std::atomic<uint32_t> slots_used;            // likewise
  alignas(128) std::atomic<uint64_t> obeyed;   // by the guest
  std::array<Order, 32> orders;

  // The stores that these notes tell of are over. None is overwritten until it has been taken.
  alignas(128) std::atomic<uint64_t> published;
  alignas(128) std::atomic<uint64_t> taken;
  alignas(128) std::array<StoreNote, Workspace::kNotes> notes;
};

}  // namespace abreast::guest
