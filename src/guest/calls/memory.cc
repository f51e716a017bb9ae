#include "guest/calls/memory.h"

#include <sys/mman.h>

#include <tuple>

#include "guest/core/address_space.h"
#include "guest/core/cores.h"
#include "guest/core/gauges.h"
#include "guest/core/image.h"
#include "guest/core/low_window.h"
#include "guest/core/machine.h"
#include "guest/core/memory_use.h"
#include "guest/core/process.h"
#include "guest/core/protection.h"
#include "guest/core/refusals.h"
#include "guest/core/resource_limits.h"
#include "guest/core/slots.h"
#include "guest/core/stretches.h"
#include "guest/core/window.h"
#include "guest/files/descriptors.h"
#include "guest/files/waiting.h"
#include "guest/filesystem/file_mappings.h"
#include "guest/filesystem/shared_memory.h"
#include "guest/filesystem/stored_file.h"
#include "guest/threads/long_call.h"

namespace abreast::guest {
namespace {

using window::whole_pages;

// When the break can go no further, malloc carries on with mmap.
constexpr size_t kMaxBreakBytes = 32 << 20;

constexpr size_t kBytesAtOnce = SoleCall::kBytesAtOnce;

uint64_t& mapped_bytes = gauges[Limit::kMemory].used;

AddressSpace& space() { return this_address_space(); }

void forget(Stretch stretch) {
  for (Stretches* kind : {&space().backed, &space().uncommitted, &space().sparse}) *kind -= stretch;
}

// Memory is committed when it first becomes writable, and there must then be room for all of it.
// For a sparse mapping, the server must only be within its limit.
long commit(const char* call, size_t bytes, bool is_sparse) {
  const size_t needed = is_sparse ? 0 : bytes;
  const bool fits =
      has_memory_for(needed) || (unmap_named_files_left_unclaimed() && has_memory_for(needed));
  return fits ? 0 : refuse_at(Limit::kMemory, call, ENOMEM);
}

// The server's own limits, from setrlimit(), count what it maps and not what it touches.
bool within_own_limits(size_t more_mapped_bytes, size_t more_data_bytes) {
  if (more_mapped_bytes > 0 && soft_limit(RLIMIT_AS) != RLIM_INFINITY &&
      privately_mapped_bytes() + length(space().shared) + more_mapped_bytes >
          soft_limit(RLIMIT_AS)) {
    return false;
  }
  if (more_data_bytes == 0 || soft_limit(RLIMIT_DATA) == RLIM_INFINITY) return true;
  size_t data_bytes = privately_mapped_bytes() - length(space().uncommitted + space().backed);
  return data_bytes + more_data_bytes <= soft_limit(RLIMIT_DATA);
}

// As a LongCall, over the parts that have pages. `work(address, bytes)` says how many bytes it
// wrote.
template <typename Work>
void work_in_steps(uintptr_t address, size_t bytes, bool may_pause, Work work) {
  if (bytes <= kBytesAtOnce || !may_pause) return void(work(address, bytes));
  LongCall call(kBytesAtOnce);
  for (const uintptr_t end = address + bytes;
       (address = window::next_existing(address, end)) < end;) {
    const size_t step = std::min<size_t>(end - address, LongCall::kStepBytes);
    call.count_written(work(std::exchange(address, address + step), step));
  }
}

void take_zeros_at(uintptr_t address, size_t bytes) {
  mapped_bytes += window::take_at(address, bytes);
  work_in_steps(address, bytes, true, window::zero);
}

// What was stored through a shared mapping is copied to its file as the mapping goes. A call that
// fails must leave each mapping its file, so there are no steps if the end could fail.
[[nodiscard]] long unmap_files_in_steps(uintptr_t address, size_t bytes) {
  if (bytes > kBytesAtOnce && maps_files(address, bytes) && window::is_taken(address, bytes) &&
      gauge(Limit::kProtectedRanges).has_room(2)) {
    work_in_steps(address, bytes, true, [&](uintptr_t at, size_t step) -> size_t {
      const Mapping* mapping = mapping_at(at);
      if (mapping == nullptr || !mapping->holds_bytes()) return 0;
      const uintptr_t begin = std::max(mapping->begin, address);
      return unmap_files(begin, std::min(at + step, mapping->end) - begin) == 0 ? step : 0;
    });
  }
  return unmap_files(address, bytes);
}

// For a stretch that maps no file, and is readable and writable.
void give_back(uintptr_t address, size_t bytes) {
  forget({address, address + bytes});
  mapped_bytes -= window::give_back(address, bytes);
  after_release(bytes);
}

// For what a call has mapped before it failed. That needs no more protected ranges than there were.
long undo_mapping(uintptr_t address, size_t bytes, long failure) {
  const long second = sys_munmap(address, bytes);
  return second != 0 ? second : failure;
}

// Fills memory that maps no file, and gives it the range's protection.
[[nodiscard]] long map_and_protect(const MappedRange& range) {
  if (long failure = map_file(range, false)) return failure;
  return protect_memory(range.begin, range.end - range.begin, range.protection);
}

long map_anywhere(const char* call, uintptr_t hint, size_t bytes) {
  // A hint lets an arena grow in one piece. One that is far off would split the free addresses.
  if (hint % kPageBytes == 0 && hint <= window::untouched_address() &&
      window::is_free(hint, bytes)) {
    take_zeros_at(hint, bytes);
    return hint;
  }
  uintptr_t address = window::take(bytes);
  if (address == 0) return refuse_at(Limit::kAddresses, call, ENOMEM);
  mapped_bytes += bytes;
  work_in_steps(address, bytes, true, window::zero);
  return address;
}

long map_at(uintptr_t address, size_t bytes, bool replace, bool forbids_access) {
  if (address % kPageBytes != 0) return -EINVAL;
  if (!window::contains(address, bytes)) {
    return refuse("mmap", "a fixed address must lie in an earlier mapping", ENOMEM);
  }
  if (!replace && !window::is_free(address, bytes)) return -EEXIST;
  if (!window::is_free(address, bytes)) cores::stop_others();  // or they would see half of it
  if (long failure = unmap_files(address, bytes)) return failure;
  if (forbids_access && set_protection(address, bytes, PROT_NONE) == 0) {
    work_in_steps(address, bytes, true, zero_protected);
  } else {
    take_zeros_at(address, bytes);
  }
  forget({address, address + bytes});
  return address;
}

// Those that Linux 5.11 has, and those for faulting pages in.
bool is_only_a_hint(int advice) {
  return (advice >= MADV_NORMAL && advice <= MADV_WILLNEED) ||
         (advice >= MADV_DONTFORK && advice <= MADV_POPULATE_WRITE);
}

// Where a mapping that has had to move is likely to find room the next time. Later mappings take
// the lowest free addresses, so there are as many before it as behind it. Gives 0 for anywhere.
uintptr_t place_with_room_to_grow(size_t bytes) {
  const uintptr_t first = bytes < kImageBytes ? window::take(3 * bytes) : 0;
  if (first == 0) return 0;
  window::give_back(first, 3 * bytes);
  return first + bytes;
}

// Fills only the new part if the addresses behind it are free, and else a whole one elsewhere. As
// on Linux, a failure leaves the old mapping.
[[nodiscard]] long grow_file_mapping(uintptr_t address, size_t bytes, size_t new_bytes, int flags) {
  auto range = find_repeatable_mapping(address, bytes);
  if (!range) {
    return refuse(
        "mremap",
        "shared memory of no file can't grow, nor a private and writable mapping of a file",
        ENOMEM);
  }
  const MappedRange old = *range;
  const bool has_room = window::is_free(address + bytes, new_bytes - bytes);
  if (!has_room && flags != MREMAP_MAYMOVE) return -ENOMEM;
  // A mapping of one of the machine's files has not followed other programs' writes.
  const bool stays = has_room && !range->file->is_on_disk();
  const bool is_replaced = !stays && flags != MREMAP_MAYMOVE;
  const size_t added = stays ? new_bytes - bytes : new_bytes;
  if (stays) range->offset = range->end_offset();
  size_t needed = range->file->stored_bytes(range->offset, added);
  if (long failure = commit("mremap", needed, false)) return failure;
  const HeldNode file(&range->file->hold());
  std::optional<SoleCall> sole;  // other threads must not find it half filled
  if (is_replaced && added > kBytesAtOnce) sole.emplace();
  const long begin =
      is_replaced
          ? map_at(address, added, true, false)
          : map_anywhere("mremap", stays ? address + bytes : place_with_room_to_grow(added), added);
  if (begin < 0) return begin;
  range->begin = begin;
  range->end = begin + added;
  space().backed += Stretch(range->begin, range->end);
  // The old one leaves its file first, or the two would be aliases.
  const bool moves = !stays && !is_replaced;
  long failure = map_file(*range, false);
  if (failure == 0 && moves) failure = unmap_files_in_steps(address, bytes);
  if (failure == 0) failure = protect_memory(begin, added, range->protection);
  if (failure == 0) {
    if (moves) give_back(address, bytes);
    if (stays) join_mappings_at(begin);
    return stays ? address : begin;
  }
  if (is_replaced) {
    failure = undo_mapping(address + bytes, added - bytes, failure);
    if (long second = unmap_files(address, bytes)) return second;
  } else {
    failure = undo_mapping(begin, added, failure);
  }
  // Memory that has lost its file must not go on taking stores.
  if (!maps_files(address, bytes) && map_and_protect(old) != 0)
    return undo_mapping(address, bytes, failure);
  return failure;
}

// The address of what the last build left, if that has or can grow to have just those bytes; or 0.
// It must be at `address`, unless that is 0. Or else the failure.
[[nodiscard]] long claim_in_place(StoredFile& file, int64_t offset, size_t bytes,
                                  uintptr_t address) {
  const Mapping* left = find_unclaimed_mapping(file.node(), offset, kPageBytes);
  if (left == nullptr || left->offset != offset || left->end - left->begin > bytes) return 0;
  if (address != 0 && left->begin != address) return 0;
  const Stretch stretch(left->begin, left->end);
  const size_t added = bytes - length(stretch);
  if (added > 0 && (!window::is_free(stretch.upper(), added) || !within_own_limits(added, 0)))
    return 0;
  claim_mapping(file.node(), offset, kPageBytes);
  space().backed += stretch;
  if (added == 0) return stretch.lower();
  keep_until_call_ends(file);
  if (grow_file_mapping(stretch.lower(), length(stretch), bytes, 0) > 0) return stretch.lower();
  return sys_munmap(stretch.lower(), length(stretch));
}

// It is taken, but not mapped.
size_t unused_break_bytes() {
  return space().break_start + kMaxBreakBytes - whole_pages(space().program_break);
}

// What the last build has left is at addresses of the first process's.
bool can_be_shared(Node& file) {
  return !file.is_on_disk() && find_unclaimed_mapping(file, 0, INT64_MAX) == nullptr;
}

}  // namespace

size_t privately_mapped_bytes() {
  if (!slots::are_several()) return mapped_bytes;
  return window::taken_bytes() - unused_break_bytes() + space().executed.low_bytes();
}

void release_address_space() {
  shared_memory::unmap(slots::kSharedAddress, slots::kSharedBytes);
  mapped_bytes += unused_break_bytes();
  // That needs no more protected ranges than there are.
  or_die(sys_munmap(window::kServerAddress, slots::private_bytes), "free a process's memory");
  or_die(low_window::give_back(), "free a process's memory");
  window::forget_free_stretches();
}

long sys_mmap(uintptr_t address, size_t bytes, int protection, int flags, int fd, int64_t offset) {
  bytes = whole_pages(bytes);
  if (bytes == 0) return -EINVAL;
  bool shared = (flags & MAP_SHARED) != 0;
  StoredFile* file = nullptr;
  const File* given = (flags & MAP_ANONYMOUS) == 0 ? find_file(fd) : nullptr;
  if ((flags & MAP_ANONYMOUS) == 0 && (given == nullptr || !given->maps_as_zeros())) {
    file = find_file_of<StoredFile>(fd);
    if (file == nullptr || file->node().is_folder()) {
      if (given == nullptr) return -EBADF;
      return refuse("mmap", "only a regular file or /dev/zero can be mapped", ENODEV);
    }
    if (offset < 0 || offset % kPageBytes != 0) return -EINVAL;
    if ((flags & MAP_TYPE) == MAP_SHARED_VALIDATE && (flags & MAP_SYNC) != 0) return -EOPNOTSUPP;
    bool writes = shared && (protection & PROT_WRITE) != 0;
    if (!file->may_read() || (writes && !file->may_write())) return -EACCES;
  }
  bool fixed = (flags & (MAP_FIXED | MAP_FIXED_NOREPLACE)) != 0;
  if (!fixed && (flags & MAP_32BIT) != 0) {
    return refuse("mmap", "the server's memory lies above 4 GiB", ENOMEM);
  }
  if (shared && slots::are_several() && fixed && file == nullptr)
    return refuse("mmap", "memory that processes share can't have a fixed address", ENOMEM);
  if (shared && slots::are_several() && !fixed &&
      (file == nullptr || can_be_shared(file->node()))) {
    if (!within_own_limits(bytes, 0)) return -ENOMEM;
    return shared_memory::map(bytes, protection, flags, file, offset);
  }
  // What the last build left goes by way of its file only if the new mapping can't hold it, since
  // it would then count as a file's.
  const bool can_hold = file != nullptr && shared && protection == kReadWrite &&
                        !has_claimed_mapping(file->node(), offset, bytes);
  if (const long kept = can_hold ? claim_in_place(*file, offset, bytes, fixed ? address : 0) : 0)
    return kept;
  // A state with pointers needs its old addresses, so whatever is left there must first make way.
  const bool takes_over = can_hold && (address == 0 || !maps_files(address, bytes));
  while (const Mapping* left = file != nullptr && !takes_over
                                   ? claim_mapping(file->node(), offset, bytes)
                                   : nullptr) {
    keep_until_call_ends(*file);
    if (long failure = sys_munmap(left->begin, left->end - left->begin)) return failure;
  }
  bool is_data = !shared && (protection & PROT_WRITE) != 0;
  bool replaces = fixed && window::contains(address, bytes) && window::is_taken(address, bytes);
  if (!within_own_limits(replaces ? 0 : bytes, is_data ? bytes : 0)) return -ENOMEM;
  bool is_sparse = (flags & MAP_NORESERVE) != 0;
  bool committed = (protection & PROT_WRITE) != 0 || file != nullptr;
  if (committed) {
    // A mapping of a file is a copy of as much as the file has.
    size_t needed = file == nullptr ? bytes : file->node().stored_bytes(offset, bytes);
    if (long failure = commit("mmap", needed, is_sparse && file == nullptr)) return failure;
  }
  // Other threads may be using what it replaces, and must not find that half filled.
  const Stretch wanted(address, address + bytes);
  const bool may_pause = !fixed || this_process().threads->count == 1 ||
                         window::is_free(address, bytes) || contains(space().uncommitted, wanted);
  // A collector gives memory back so. Nobody can then see it, so nobody need wait.
  const bool forbids_access = replaces && bytes > kBytesAtOnce && protection == PROT_NONE &&
                              file == nullptr && !maps_files(address, bytes) &&
                              gauge(Limit::kProtectedRanges).has_room(2);
  std::optional<SoleCall> sole;
  if (bytes > kBytesAtOnce && !forbids_access &&
      (!may_pause || (fixed && maps_files(address, bytes))))
    sole.emplace();
  if (file != nullptr) keep_until_call_ends(*file);
  long mapped = fixed ? map_at(address, bytes, (flags & MAP_FIXED_NOREPLACE) == 0, forbids_access)
                      : map_anywhere("mmap", address, bytes);
  if (mapped < 0) return mapped;
  const Stretch stretch(mapped, mapped + bytes);
  if (shared || file != nullptr) space().backed += stretch;
  if (!committed) space().uncommitted += stretch;
  if (is_sparse) space().sparse += stretch;
  long failure = 0;
  if (file != nullptr) {
    failure = map_file({.file = &file->node(),
                        .begin = stretch.lower(),
                        .end = stretch.upper(),
                        .offset = offset,
                        .shared = shared,
                        .may_write = file->may_write(),
                        // Only the loader says so, and nobody writes to a library.
                        .watched = !shared && (flags & MAP_DENYWRITE) == 0},
                       may_pause);
  }
  if (failure == 0) failure = sys_mprotect(mapped, bytes, protection);
  if (fixed) after_release(bytes);
  return failure == 0 ? mapped : undo_mapping(mapped, bytes, failure);
}

long sys_munmap(uintptr_t address, size_t bytes) {
  bytes = whole_pages(bytes);
  if (address % kPageBytes != 0 || bytes == 0) return -EINVAL;
  if (slots::is_shared(address)) {
    shared_memory::unmap(address, std::min(bytes, slots::kSharedBytes));
    return 0;
  }
  std::tie(address, bytes) = window::servers_part_of(address, bytes);
  if (bytes == 0) return 0;
  if (long failure = unmap_files_in_steps(address, bytes)) return failure;
  give_back(address, bytes);
  return 0;
}

long sys_mremap(uintptr_t address, size_t bytes, size_t new_bytes, int flags) {
  bytes = whole_pages(bytes);
  new_bytes = whole_pages(new_bytes);
  if ((flags & ~MREMAP_MAYMOVE) != 0) {
    return refuse("mremap", "only MREMAP_MAYMOVE is supported", EINVAL);
  }
  if (address % kPageBytes != 0 || bytes == 0 || new_bytes == 0) return -EINVAL;
  if (slots::is_shared(address) && shared_memory::is_mapped(address, bytes)) {
    if (new_bytes > bytes)
      return refuse("mremap", "memory that processes share can't grow", ENOMEM);
  } else if (!window::is_taken(address, bytes)) {
    return -EFAULT;
  }
  if (long failure = new_bytes < bytes ? sys_munmap(address + new_bytes, bytes - new_bytes) : 0)
    return failure;
  if (new_bytes <= bytes) return address;
  bool is_data = !contains(space().uncommitted, address) && !contains(space().backed, address);
  if (!within_own_limits(new_bytes - bytes, is_data ? new_bytes - bytes : 0)) return -ENOMEM;
  if (intersects(space().backed, Stretch(address, address + bytes))) {
    return grow_file_mapping(address, bytes, new_bytes, flags);
  }
  size_t growth = new_bytes - bytes;
  int protection = protection_at(address);
  bool is_sparse = contains(space().sparse, address);
  bool committed = !contains(space().uncommitted, address);
  if (long failure = committed ? commit("mremap", growth, is_sparse) : 0) return failure;
  long moved = address;
  if (window::is_free(address + bytes, growth)) {
    take_zeros_at(address + bytes, growth);
    if (long failure = set_protection(address, new_bytes, protection))
      return undo_mapping(address + bytes, growth, failure);
  } else {
    moved = flags == MREMAP_MAYMOVE ? map_anywhere("mremap", 0, new_bytes) : -ENOMEM;
    if (moved < 0) return moved;
    // Both protections are changed before anything is copied, so that a failure loses nothing.
    long failure = set_protection(moved, new_bytes, protection);
    if (failure == 0) failure = set_protection(address, bytes, kReadWrite);
    if (failure != 0) return undo_mapping(moved, new_bytes, failure);
    work_in_steps(address, bytes, true, [&](uintptr_t at, size_t step) {
      const LiftedProtection lifted(at - address + moved, step);
      return window::copy(at, at - address + moved, step);
    });
    give_back(address, bytes);
  }
  if (!committed) space().uncommitted += Stretch(moved, moved + new_bytes);
  if (is_sparse) space().sparse += Stretch(moved, moved + new_bytes);
  return moved;
}

long sys_mprotect(uintptr_t address, size_t bytes, int protection) {
  bytes = whole_pages(bytes);
  if (address % kPageBytes != 0) return -EINVAL;
  if (bytes != 0 && slots::is_shared(address))
    return shared_memory::protect(address, bytes, protection);
  if (bytes != 0 && window::contains(address, bytes)) {
    if (const uintptr_t height = address - space().executed.stack_begin;
        (protection & PROT_GROWSDOWN) != 0 && height < kStackBytes) {
      address -= height;
      bytes += height;
    }
    if (!window::is_taken(address, bytes)) return -ENOMEM;
    const Stretch stretch(address, address + bytes);
    if ((protection & PROT_WRITE) != 0 && intersects(space().uncommitted, stretch)) {
      if (!within_own_limits(0, length(space().uncommitted & stretch))) return -ENOMEM;
      size_t needed = length(space().uncommitted & stretch) -
                      length((space().uncommitted & stretch) & space().sparse);
      if (long failure = commit("mprotect", needed, false)) return failure;
      space().uncommitted -= stretch;
    }
    return protect_memory(address, bytes, protection);
  }
  return protect_loaded_memory(address, bytes, protection);
}

long sys_madvise(uintptr_t address, size_t bytes, int advice) {
  bytes = whole_pages(bytes);
  if (address % kPageBytes != 0) return -EINVAL;
  // A library that is granted this takes it that its state is never copied, and draws less entropy.
  if (advice == MADV_WIPEONFORK) return -EINVAL;
  if (advice == MADV_DONTFORK && slots::are_several())
    return refuse("madvise", "a child gets all of its parent's memory", EINVAL);
  if (advice == MADV_DONTNEED && slots::is_shared(address))
    return shared_memory::is_mapped(address, bytes) ? 0 : -ENOMEM;
  if (advice != MADV_DONTNEED && advice != MADV_FREE && advice != MADV_REMOVE) {
    return is_only_a_hint(advice) ? 0 : refuse("madvise", "the advice is not supported", EINVAL);
  }
  if (advice == MADV_REMOVE && maps_files(address, bytes)) {
    return refuse("madvise", "holes can't be punched in a file", EOPNOTSUPP);
  }
  if (bytes == 0) return 0;
  if (!window::contains(address, bytes)) {
    return refuse("madvise", "only what the server has mapped can be given back", EINVAL);
  }
  Stretches lost(Stretch(address, address + bytes));
  if (advice != MADV_REMOVE) lost -= space().backed & Stretch(address, address + bytes);
  // A gap could become another thread's during a pause.
  const bool may_pause = window::is_taken(address, bytes);
  for (const Stretch& part : lost) {
    work_in_steps(part.lower(), length(part), may_pause, [](uintptr_t at, size_t step) {
      cores::stop_others();  // on Linux a page goes at one stroke, and here word by word
      return zero_protected(at, step);
    });
  }
  cores::stop_others();
  const long failure = advice == MADV_DONTNEED ? revert_private_files(address, bytes) : 0;
  after_release(bytes);
  if (failure != 0) return failure;
  return window::is_taken(address, bytes) ? 0 : -ENOMEM;
}

void reserve_break() {
  space().break_start = space().program_break = window::take(kMaxBreakBytes);
  window::zero(space().break_start, kMaxBreakBytes);  // the slot may have been another process's
}

long sys_brk(uintptr_t address) {
  if (address < space().break_start || address > space().break_start + kMaxBreakBytes)
    return space().program_break;
  uintptr_t old_end = whole_pages(space().program_break);
  uintptr_t end = whole_pages(address);
  if (end > old_end && !within_own_limits(end - old_end, end - old_end))
    return space().program_break;
  if (end > old_end && commit("brk", end - old_end, false) != 0) return space().program_break;
  if (end < old_end) zero_protected(end, old_end - end);
  mapped_bytes += end - old_end;
  space().program_break = address;
  return space().program_break;
}

long empty_address_space() {
  shared_memory::unmap(slots::kSharedAddress, slots::kSharedBytes);
  sys_brk(space().break_start);
  if (long failure = set_protection(space().break_start, kMaxBreakBytes, kReadWrite))
    return failure;
  for (uintptr_t at = space().break_start + kMaxBreakBytes; at < space().untouched;) {
    Stretch kept(space().untouched, space().untouched);
    if (const auto gap = space().gaps.upper_bound(at); gap != space().gaps.end())
      kept = {gap->begin, gap->end};
    if (const Mapping* left = find_unclaimed_mapping_in(at, kept.lower()))
      kept = {left->begin, left->end};
    if (long failure = kept.lower() > at ? sys_munmap(at, kept.lower() - at) : 0) return failure;
    at = kept.upper();
  }
  return 0;
}

}  // namespace abreast::guest
