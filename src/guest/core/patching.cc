#include "guest/core/patching.h"

#include "guest/core/code_patches.h"
#include "guest/core/window.h"
#include "guest/page_table.h"

namespace abreast::guest::patching {
namespace {

using window::kServerAddress;

constexpr uintptr_t kAliasAddress = 0x3000'0000'0000;
constexpr size_t kAliasBytes = row_of(Limit::kAddresses).most * kMib;
constexpr size_t kGranuleBytes = size_t{1} << kGranuleBits;

struct State {
  Workspace workspace;
  uint64_t published;
  CodePatches patches;
  // The alias has no protections, so it is closed wherever the first mapping has any.
  std::array<uint8_t, kAliasBytes / kGranuleBytes> closed_granules;
};

State& state() { return *reinterpret_cast<State*>(kWorkspaceAddress); }

// A guest that is never sent a patch maps none of this.
void start() {
  constexpr const char* kAction = "map memory for patched stores";
  constexpr int kOwn = MAP_PRIVATE | MAP_ANONYMOUS | MAP_FIXED_NOREPLACE;
  or_die(kernel(SYS_mmap, kAliasAddress, kAliasBytes, kReadWrite, MAP_SHARED | MAP_FIXED_NOREPLACE,
                kImageFd, window::offset_of(kServerAddress)),
         kAction);
  kernel(SYS_madvise, kAliasAddress, kAliasBytes, MADV_NOHUGEPAGE);
  or_die(kernel(SYS_mmap, kTrampolinesAddress, kMaxPatches * sizeof(Trampoline::Code),
                PROT_READ | PROT_EXEC, kOwn, -1, 0),
         kAction);
  or_die(kernel(SYS_mmap, kWorkspaceAddress, sizeof(State), kReadWrite, kOwn, -1, 0), kAction);
  state().workspace = {.base = kServerAddress,
                       .bytes = kAliasBytes - kMaxStoreBytes,
                       .closed_granules = state().closed_granules.data(),
                       .notes = own_core().patches.notes.data(),
                       .distance_to_alias = kAliasAddress - kServerAddress};
  machine().has_patches = true;
  const std::span ranges = machine().protected_ranges.used();
  for (const auto& range : ranges) follow_protections(range.begin, range.end, ranges);
}

// No handler may meet half a patch.
void obey(StorePatches& shared) {
  const uint64_t all = UINT64_MAX;
  uint64_t before = 0;
  kernel(SYS_rt_sigprocmask, SIG_SETMASK, &all, &before, sizeof all);
  if (!machine().has_patches) start();
  for (; shared.obeyed != shared.ordered; ++shared.obeyed) {
    const StorePatches::Order& order = shared.orders[shared.obeyed % shared.orders.size()];
    order.removes ? state().patches.remove(order.slot)
                  : state().patches.add(order.slot, order.trampoline);
  }
  kernel(SYS_rt_sigprocmask, SIG_SETMASK, &before, nullptr, sizeof all);
}

}  // namespace

void begin_noting() {
  StorePatches& shared = own_core().patches;
  if (shared.obeyed != shared.ordered) obey(shared);
  if (machine().has_patches) state().workspace.most_noted = shared.taken + Workspace::kNotes;
}

void publish() {
  if (!machine().has_patches || state().published == state().workspace.noted) return;
  state().published = state().workspace.noted;
  own_core().patches.published.store(state().published, std::memory_order_release);
}

void end_noting() {
  if (machine().has_patches) state().workspace.most_noted = 0;
  publish();
}

void follow_protections(uintptr_t begin, uintptr_t end, std::span<ProtectedRanges::Range> ranges) {
  if (!machine().has_patches) return;
  // A store that begins in one granule may end in the next.
  begin = std::max(begin, kServerAddress + kMaxStoreBytes) - kMaxStoreBytes;
  end = std::min(end, kServerAddress + kAliasBytes);
  for (uintptr_t at = begin & -kGranuleBytes; at < end; at += kGranuleBytes) {
    const auto next = std::ranges::upper_bound(ranges, at, {}, &ProtectedRanges::Range::end);
    state().closed_granules[(at - kServerAddress) / kGranuleBytes] =
        next != ranges.end() && next->begin < at + kGranuleBytes + kMaxStoreBytes ? 1 : 0;
  }
}

void release_page_table(uintptr_t address) {
  if (!machine().has_patches || address - kServerAddress >= kAliasBytes) return;
  address += kAliasAddress - kServerAddress;
  kernel(SYS_madvise, address, kHugePageBytes, MADV_DONTNEED);
  if (control().linux_keeps_page_tables != 0)
    move_page_table_away(address, [](auto... call) { return kernel(call...); });
}

bool hide_from(siginfo_t& details, greg_t* registers) {
  if (!machine().has_patches) return true;
  const auto [trampoline, offset] = state().patches.find(registers[REG_RIP]);
  if (trampoline == nullptr) return true;
  const bool is_from_kernel = details.si_code > 0;
  // A single step over a patched store ends where it would have, and neither sooner nor later.
  if ((registers[REG_EFL] & kTrapFlag) != 0) {
    if (details.si_signo == SIGTRAP && is_from_kernel) return false;
    if (offset >= trampoline->stored_at) {
      const greg_t last_jump = registers[REG_RIP] - offset + trampoline->returns_at;
      trampoline->leave(offset, state().workspace, registers);
      registers[REG_RIP] = last_jump;
      return true;
    }
  }
  trampoline->leave(offset, state().workspace, registers);
  if (is_from_kernel && (details.si_signo == SIGSEGV || details.si_signo == SIGBUS)) {
    const uintptr_t in_alias = reinterpret_cast<uintptr_t>(details.si_addr) - kAliasAddress;
    if (in_alias < kAliasBytes)
      details.si_addr = reinterpret_cast<void*>(kServerAddress + in_alias);
  }
  return true;
}

}  // namespace abreast::guest::patching
