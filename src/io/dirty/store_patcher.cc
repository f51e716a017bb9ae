#include "io/dirty/store_patcher.h"

#include <spdlog/spdlog.h>
#include <sys/uio.h>

namespace abreast::dirty {
namespace {

using checkpoint::kPageBytes;
using checkpoint::PageNumber;

constexpr Duration kCountingPeriod = 1s;
constexpr uint32_t kFaultsWorthAPatch = 128;  // in that time
constexpr Duration kLongestRest = 600s;
constexpr size_t kMostSites = 16 * guest::kMaxPatches;

launch::Region servers_memory(const launch::Region& window) {
  return {window.guest_address + guest::kRuntimesBytes, window.image_offset + guest::kRuntimesBytes,
          window.bytes - guest::kRuntimesBytes};
}

}  // namespace

StorePatcher::StorePatcher(const launch::GuestProcess& guest, size_t core)
    : pid_(guest.pid_of(core)),
      shared_(guest.store_patches(core)),
      memory_(servers_memory(guest.layout().back())),
      slots_used_(std::min<size_t>(shared_.slots_used, guest::kMaxPatches)) {
  // A guest that is rolled back has had a patcher before.
  for (size_t slot = 0; slot < slots_used_; ++slot)
    sites_[shared_.sites[slot]] = {.slot = slot, .left_alone_until = {}};
}

void StorePatcher::forget_the_past() {
  shared_.taken = shared_.published.load();
  ledger_.forgive_runs();
}

// A guest that lies here spoils only its own checkpoints.
size_t StorePatcher::take(checkpoint::PageList& pages, checkpoint::LineMasks& lines) {
  const uint64_t start = shared_.taken;
  const uint64_t count = std::min<uint64_t>(shared_.published - start, shared_.notes.size());
  if (count == 0) return 0;
  lines.resize(pages.size(), checkpoint::kAllLines);
  indices_.clear();
  if (count == shared_.notes.size()) ledger_.forgive_runs();
  ledger_.set_time(Clock::now());
  size_t index = SIZE_MAX;
  auto add_line = [&](uint64_t offset) {
    const PageNumber page = offset / kPageBytes;
    if (index == SIZE_MAX || pages[index] != page)
      index = indices_.try_emplace(page, pages.size()).first->second;
    if (index == pages.size()) {
      pages.push_back(page);
      lines.push_back(0);
    }
    lines[index] |= checkpoint::LineMask{1} << offset % kPageBytes / kLineBytes;
  };
  static_assert(guest::kMaxStoreBytes <= kLineBytes);
  for (uint64_t at = start; at != start + count; ++at) {
    const guest::StoreNote note = shared_.notes[at % shared_.notes.size()];
    const uint64_t offset = memory_.image_offset + note.offset;
    if (offset + note.last_byte >= guest::kImageBytes) continue;
    add_line(offset);
    if (note.opens_page) lines[index] = checkpoint::kAllLines;
    if (offset % kLineBytes + note.last_byte >= kLineBytes) add_line(offset + note.last_byte);
    ledger_.count_note(note.slot, offset / kPageBytes);
  }
  shared_.taken = start + count;
  return count;
}

// The store then faults, and is patched again with the other grain. If neither has paid, that is
// after a rest, since the same instruction may have other work by then.
void StorePatcher::remove_wasteful(Time now) {
  for (const uint16_t slot :
       ledger_.take_wasteful(std::span(shared_.runs).first(slots_used_), now)) {
    Site& site = sites_[shared_.sites[slot]];
    if (site.left_alone_until != Time::max() || !can_order()) continue;
    order({.slot = slot, .removes = true});
    site.left_alone_until = now;
    if (std::exchange(site.grain, Grain::kPage) == Grain::kPage) {
      site.grain = Grain::kStore;
      site.left_alone_until += site.next_rest;
      site.next_rest = std::min(2 * site.next_rest, kLongestRest);
    }
    spdlog::debug("The patch at {:#x} saves too few faults, and is removed.", shared_.sites[slot]);
  }
}

void StorePatcher::learn_from(std::span<const Fault> faults, Patching patching, Time now) {
  if (patching == Patching::kNone) return;
  remove_wasteful(now);
  const uint32_t enough = patching == Patching::kAllStores ? 1 : kFaultsWorthAPatch;
  if (now > counting_since_ + kCountingPeriod) {
    counting_since_ = now;
    fault_counts_.clear();
  }
  for (const auto [instruction, address] : faults) {
    if (address - memory_.guest_address < memory_.bytes &&
        ++fault_counts_[instruction] % enough == 0) {
      patch(instruction, now);
    }
  }
}

void StorePatcher::patch(uintptr_t address, Time now) {
  // The guest would refuse these too, but they would use up the slots.
  const bool is_fixed =
      address - memory_.guest_address >= memory_.bytes &&
      (address < guest::kTrampolinesAddress || address >= guest::kWorkspaceAddress);
  if (!is_fixed || !can_order() || sites_.size() >= kMostSites) return;
  const auto [found, is_new] = sites_.try_emplace(address);
  Site& site = found->second;
  if (!is_new && now < site.left_alone_until) return;
  // Until a removal has been obeyed, the jump is what would be read.
  if (site.slot && shared_.obeyed != shared_.ordered) return;
  site.left_alone_until = Time::max();
  const uint32_t slot = site.slot ? *site.slot : slots_used_;
  if (slot >= guest::kMaxPatches) return;

  std::array<uint8_t, 1 + guest::kMaxInstructionBytes> code{};
  const iovec ours{code.data(), code.size()};
  const iovec theirs{reinterpret_cast<void*>(address - 1), code.size()};
  if (process_vm_readv(pid_, &ours, 1, &theirs, 1, 0) != std::ssize(code)) return;
  const std::optional<guest::Trampoline> trampoline =
      rewrite_store({.address = address, .byte_before = code[0], .code = Bytes(code).subspan(1)},
                    {.slot = static_cast<uint16_t>(slot),
                     .address = guest::kTrampolinesAddress + slot * sizeof(guest::Trampoline::Code),
                     .workspace = guest::kWorkspaceAddress},
                    site.grain);
  spdlog::debug("The instruction at {:#x} faults often, and is {}.", address,
                trampoline ? "to be patched" : "no store that can be patched");
  if (!trampoline) return;
  if (!site.slot) shared_.sites[slots_used_++] = address;
  shared_.slots_used = slots_used_;
  site.slot = slot;
  order({.slot = *site.slot, .trampoline = *trampoline});
}

void StorePatcher::order(const guest::StorePatches::Order& order) {
  shared_.orders[shared_.ordered % shared_.orders.size()] = order;
  ++shared_.ordered;
}

}  // namespace abreast::dirty
