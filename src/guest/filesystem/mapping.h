// One stretch of the server's memory that maps a file.
#pragma once

#include <boost/intrusive/set.hpp>

#include "base/bytes.h"
#include "guest/core/address_space.h"
#include "guest/core/heap.h"
#include "guest/core/list.h"
#include "guest/core/protection.h"
#include "guest/core/slots.h"
#include "guest/core/vessels.h"
#include "guest/core/window.h"
#include "guest/filesystem/own_pages.h"

namespace abreast::guest {

class Node;

struct MappedRange {
  bool holds_bytes() const { return shared && !aliased && (protection & PROT_WRITE) != 0; }
  bool may_have_own_pages() const { return !shared && was_writable; }
  int64_t offset_of(uintptr_t address) const { return offset + (address - begin); }
  int64_t end_offset() const { return offset_of(end); }
  size_t bytes() const { return end - begin; }
  // Where the runtime finds `begin`, whichever process is running.
  uintptr_t reach() const {
    return space == running_space
               ? begin
               : slots::lasting_address(space != nullptr ? space->slot : 0, begin);
  }
  // As much of it as has the file's [from, to), which must be some.
  MappedRange within(int64_t from, int64_t to) const {
    MappedRange part = *this;
    part.offset = std::max(from, offset);
    part.begin = begin + (part.offset - offset);
    part.end = begin + (std::min(to, end_offset()) - offset);
    return part;
  }
  // What the list of protections has for it.
  int protection_at_rest() const {
    const bool traps_stores = (aliased || watched) && (protection & PROT_WRITE) != 0;
    return traps_stores ? (protection & ~PROT_WRITE) | PROT_READ : protection;
  }

  Node* file = nullptr;
  uintptr_t begin = 0;
  uintptr_t end = 0;
  int64_t offset = 0;  // in the file, of `begin`
  int protection = PROT_NONE;
  bool shared = false;
  bool may_write = false;  // its descriptor could
  bool was_writable = false;
  bool is_unclaimed = false;  // see adopt_mapping()
  bool aliased = false;       // see aliases.h
  bool watched = false;       // see own_pages.h. Its own pages may be writable

  AddressSpace* space = running_space;  // null for all: see map_for_all()
};

// The memory holds a copy of the file's bytes, which the node keeps up to date. While a mapping is
// shared and writable, and has no alias, it is the other way round: the mapping holds the bytes,
// and the node reads them from there.
struct Mapping : MappedRange, boost::intrusive::set_base_hook<>, heap::Allocated {
  // The memory for as much of the file's [from, to) as is mapped here.
  MutableBytes part(int64_t from, int64_t to) const {
    from = std::max(from, offset);
    to = std::min(to, end_offset());
    if (from >= to) return {};
    return {reinterpret_cast<uint8_t*>(reach() + (from - offset)), static_cast<size_t>(to - from)};
  }

  // Calls `change(that part, its offset)`, if there is one, and has it writable meanwhile.
  template <typename Change>
  void change(int64_t from, int64_t to, Change change) const {
    MutableBytes memory = part(from, to);
    if (memory.empty()) return;
    auto address = reinterpret_cast<uintptr_t>(memory.data());
    uintptr_t first = address / kPageBytes * kPageBytes;
    LiftedProtection lifted(first, window::whole_pages(address + memory.size()) - first);
    change(memory, std::max(from, offset));
  }

  void zero(int64_t from, int64_t to) const {
    change(from, to, [](MutableBytes memory, int64_t) {
      // Whole pages are left untouched if they are zeros already.
      auto address = reinterpret_cast<uintptr_t>(memory.data());
      size_t head = std::min(window::whole_pages(address) - address, memory.size());
      size_t body = (memory.size() - head) / kPageBytes * kPageBytes;
      std::ranges::fill(memory.first(head), 0);
      window::zero(address + head, body);
      std::ranges::fill(memory.subspan(head + body), 0);
    });
  }

  // The pages from that offset on are the file's again.
  void disown_from(int64_t from) const {
    if (!watched || !was_writable) return;
    const vessels::Visit visit(*space);
    const MutableBytes memory = part(window::whole_pages(from), end_offset());
    if (memory.empty()) return;
    const auto address = reinterpret_cast<uintptr_t>(memory.data());
    own_pages::remove(address, end);
    watch_from(address);
  }

  // If there is no room for that, later stores there are known only by what they change.
  void watch_from(uintptr_t address) const {
    (void)set_protection(address, end - address, protection_at_rest());
  }

  ListLink link;  // among its node's
};

using Mappings = List<Mapping, &Mapping::link>;

}  // namespace abreast::guest
