#include "guest/calls/processes/fork.h"

#include <sched.h>
#include <unistd.h>

#include "guest/calls/memory.h"
#include "guest/core/address_space.h"
#include "guest/core/gauges.h"
#include "guest/core/memory_use.h"
#include "guest/core/scavenger.h"
#include "guest/core/slots.h"
#include "guest/core/vessels.h"
#include "guest/files/descriptors.h"
#include "guest/filesystem/file_mappings.h"
#include "guest/filesystem/shared_memory.h"
#include "guest/signals/signals.h"
#include "guest/threads/bad_pointers.h"
#include "guest/threads/interest.h"
#include "guest/threads/long_call.h"

namespace abreast::guest {
namespace {

constexpr uint64_t kKnownFlags = CSIGNAL | CLONE_VM | CLONE_VFORK | CLONE_SETTLS |
                                 CLONE_PARENT_SETTID | CLONE_CHILD_SETTID | CLONE_CHILD_CLEARTID;

bool is_supported(uint64_t flags) {
  return (flags & ~kKnownFlags) == 0 && (flags & CSIGNAL) == SIGCHLD &&
         ((flags & CLONE_VM) == 0 || (flags & CLONE_VFORK) != 0);
}

// The first slot is never used again, since the guest parks in its vessel.
Process* find_free_entry() {
  const std::span table = process_table();
  const auto found = std::ranges::find(table.subspan(1), Process::State::kFree, &Process::state);
  if (found != table.end()) return *found;
  return table.size() < slots::count ? &add_to_process_table() : nullptr;
}

// A child's memory is written by way of the file. Stores would fault for each new page, and leave
// the parent with page tables for all its children, which each of its checkpoints would read.
void write_to_image(uint64_t offset, const void* bytes, size_t count) {
  if (kernel(SYS_pwrite64, kImageFd, bytes, count, offset) != static_cast<long>(count))
    die("The runtime could not copy a process.");
  control().vessels.declared.push({offset, count});
}

// Both of these take addresses in the view.
void clear_leftovers(uintptr_t address, uintptr_t end) {
  static constexpr std::array<uint8_t, kPageBytes> kZeros{};
  const uintptr_t first = window::next_existing(address, end);
  if (first != end) scavenger::add(first, end - first);
  for (uintptr_t page = first; page < end; page = window::next_existing(page + kPageBytes, end)) {
    write_to_image(window::offset_of(page), kZeros.data(), kPageBytes);
    SoleCall::count(kPageBytes, true);
  }
}

void copy_existing(uintptr_t from, uintptr_t to, size_t bytes) {
  for (size_t done = 0; done < bytes;) {
    const uint64_t offset = window::offset_of(to + done);
    std::array<uint64_t, 2> offsets = {window::offset_of(from + done), offset};
    const size_t step = std::min<size_t>(bytes - done, LongCall::kStepBytes);
    const size_t count = or_die(
        kernel(SYS_copy_file_range, kImageFd, &offsets.front(), kImageFd, &offsets.back(), step, 0),
        "copy a process");
    control().vessels.declared.push({offset, count});
    done += count;
    SoleCall::count(static_cast<int64_t>(count), true);
  }
}

// Gives the slot the bytes that are at hand in that stretch. It may hold an earlier process's.
void copy_to_slot(size_t slot, uintptr_t address, size_t bytes) {
  const uintptr_t from = window::lasting_address(address);
  const uintptr_t to = slots::lasting_address(slot, address);
  for (size_t done = 0; done < bytes;) {
    const size_t first = window::next_existing(from + done, from + bytes) - from;
    clear_leftovers(to + done, to + first);
    if (first == bytes) return;
    const uint64_t offset = window::offset_of(from);
    const uint64_t hole =
        or_die(kernel(SYS_lseek, kImageFd, offset + first, SEEK_HOLE), "search the image");
    done = std::clamp<size_t>(hole - offset, first + kPageBytes, bytes);
    copy_existing(from + first, to + first, done - first);
  }
}

void copy_static_regions_to(const AddressSpace& copy) {
  slots::for_each_static_part(
      [&](uintptr_t address, size_t bytes) { copy_to_slot(copy.slot, address, bytes); });
}

// The lists come first, or the scavenger could take the pages for garbage during a pause.
void copy_address_space_to(AddressSpace& copy) {
  const AddressSpace& own = this_address_space();
  const SoleCall sole;
  copy.is_in_use = true;
  window::copy_free_stretches_to(copy);
  copy.break_start = own.break_start;
  copy.program_break = own.program_break;
  copy.backed = own.backed;
  copy.uncommitted = own.uncommitted;
  copy.sparse = own.sparse;
  copy.executed = own.executed;
  gauge(Limit::kMemory).used += privately_mapped_bytes();
  copy_protections_to(copy, /*with_window=*/true);
  copy_file_mappings_to(copy);
  shared_memory::share_with(copy);

  copy_static_regions_to(copy);
  uintptr_t begin = window::kServerAddress;
  for (const AddressSpace::Gap& gap : own.gaps) {
    copy_to_slot(copy.slot, begin, gap.begin - begin);
    begin = gap.end;
  }
  copy_to_slot(copy.slot, begin, own.untouched - begin);
}

long check_copy() {
  if (has_unshareable_mapping()) {
    return refuse("fork",
                  "a file that is mapped shared and writable at a fixed address can't be "
                  "shared with a child",
                  ENOMEM);
  }
  const AddressSpace& own = this_address_space();
  const size_t mapped = privately_mapped_bytes();
  const size_t committed = mapped - std::min<size_t>(mapped, length(own.uncommitted + own.sparse));
  return has_memory_for(committed) ? 0 : refuse_at(Limit::kMemory, "fork", ENOMEM);
}

// All but its memory and its thread.
void inherit(Process& child) {
  Process& parent = this_process();
  const size_t slot = child.slot;
  const auto parts = std::tuple(child.threads, child.pending_signals, child.signal_actions,
                                child.alarms, child.descriptors);
  child = parent;
  child.slot = slot;
  std::tie(child.threads, child.pending_signals, child.signal_actions, child.alarms,
           child.descriptors) = parts;
  if (child.threads == nullptr) {
    child.threads = window::make_for_runtime<ProcessThreads>();
    child.pending_signals = window::make_for_runtime<SignalQueue>();
  }
  child.parent = &parent;
  child.parents_id = parent.id;
  child.has_executed = false;
  child.lender = nullptr;
  child.parent_death_signal = 0;
  child.working_folder->hold();
  copy_signal_actions_to(child.signal_actions);
  copy_descriptors_to(child);
}

// Like Linux, it ignores a bad pointer.
void store_in(const AddressSpace& space, int* word, int value) {
  const auto address = reinterpret_cast<uintptr_t>(word);
  const uintptr_t lasting = slots::lasting_address(space.slot, address);
  if (lasting != address && is_readable(word))
    write_to_image(window::offset_of(lasting), &value, sizeof value);
}

}  // namespace

long start_process(const Frame& caller, const CloneRequest& request) {
  auto has = [&](uint64_t flag) { return (request.flags & flag) != 0; };
  if (!is_supported(request.flags))
    return refuse("clone", "only threads, and the flags of fork and vfork, are supported", EINVAL);
  Process* child = find_free_entry();
  if (child == nullptr) return refuse("fork", "the server would exceed max_processes", EAGAIN);
  if (long failure = has(CLONE_VM) ? 0 : check_copy()) return failure;
  const long call_stack = borrow_call_stack("fork");
  if (call_stack < 0) return call_stack;

  inherit(*child);
  Thread& thread = add_thread(*child, call_stack, caller,
                              request.stack != 0 ? request.stack : caller.registers[REG_RSP]);
  const int id = child->id = child->first_id = thread.id;
  thread.signals.alternate_stack = running_thread->signals.alternate_stack;
  thread.signals.stand_in = running_thread->signals.stand_in;
  thread.signals.stands_in_for = running_thread->signals.stands_in_for;
  if (has(CLONE_SETTLS)) thread.local_storage = request.local_storage;
  if (has(CLONE_CHILD_CLEARTID))
    thread.cleared_at_exit = reinterpret_cast<uint32_t*>(request.child_id);
  if (!has(CLONE_VM)) copy_address_space_to(*(child->space = address_spaces[child->slot]));
  if (has(CLONE_CHILD_SETTID)) store_in(*child->space, request.child_id, id);
  if (has(CLONE_PARENT_SETTID)) unless_it_faults([&] { *request.parent_id = id; });
  give_turn(thread);

  // Not even SIGKILL ends this wait, since the child is using the memory.
  if (has(CLONE_VFORK)) child->lender = running_thread;
  while (child->lender == running_thread) wait_in_spite_of_signals(&child->lender);
  return id;
}

void release_lender(Process& child) {
  if (std::exchange(child.lender, nullptr) != nullptr) wake_interested(&child.lender, UINT32_MAX);
}

void leave_borrowed_space() {
  Process& own = this_process();
  own.has_executed = true;
  if (AddressSpace& fresh = *address_spaces[own.slot]; own.space != &fresh) {
    {
      const SoleCall sole;
      fresh.is_in_use = true;
      fresh.executed = this_address_space().executed;
      gauge(Limit::kMemory).used += fresh.executed.low_bytes();
      copy_protections_to(fresh, /*with_window=*/false);
      copy_static_regions_to(fresh);
    }
    own.space = &fresh;
    vessels::continue_in(fresh, running_thread->local_storage);
    start_file_mappings();
    reserve_break();
  }
  release_lender(own);
}

}  // namespace abreast::guest
