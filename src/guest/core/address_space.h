// What one process has mapped in the server's part of the window, and how. See process.h.
#pragma once

#include <boost/intrusive/set.hpp>

#include "guest/core/executed_program.h"
#include "guest/core/heap.h"
#include "guest/core/immortal.h"
#include "guest/core/protection.h"
#include "guest/core/stretches.h"
#include "guest/core/window.h"

namespace abreast::guest {

struct FileMappings;

struct AddressSpace {
  struct Gap : boost::intrusive::set_base_hook<>, heap::Allocated {
    uintptr_t begin = 0;
    uintptr_t end = 0;
  };
  struct EndOfGap {
    using type = uintptr_t;
    uintptr_t operator()(const Gap& gap) const { return gap.end; }
  };

  // The rest of that list is left untouched, and so takes no memory.
  AddressSpace() { protections.count = 0; }

  size_t slot = 0;         // see slots.h
  bool is_in_use = false;  // otherwise all of its slot is garbage

  // These two are core/window.cc's. The server has nothing from here up.
  uintptr_t untouched = window::kServerAddress;
  // The free stretches below `untouched`. No two touch.
  boost::intrusive::set<Gap, boost::intrusive::key_of_value<EndOfGap>> gaps;

  // These five are calls/memory.cc's.
  uintptr_t break_start = 0;
  uintptr_t program_break = 0;
  // Mappings of files, and shared ones. Linux would find their contents again after MADV_DONTNEED.
  Stretches backed;
  // Mappings that have never been writable, and so have yet to be held to the limit.
  Stretches uncommitted;
  // Those with MAP_NORESERVE, by which the server says that it will touch only some of the pages.
  Stretches sparse;

  ExecutedProgram executed;

  // What it has of shared memory, and may never write: see calls/processes/shared_memory.h.
  Stretches shared;
  Stretches shared_read_only;

  FileMappings* file_mappings = nullptr;  // filesystem/file_mappings.cc
  uint8_t* own_page_marks = nullptr;      // filesystem/own_pages.cc

  // These two are core/protection.cc's. Each machine applies the list to its own mappings.
  size_t unmapped_ranges = 0;  // among those
  ProtectedRanges protections;
};

// By slot. Null until that has been used.
inline constinit std::array<AddressSpace*, kMaxProcesses> address_spaces{};
inline AddressSpace* running_space = nullptr;

// The one that is at hand. It is the running thread's, except in a batch's own work.
inline AddressSpace& this_address_space() { return *running_space; }

}  // namespace abreast::guest
