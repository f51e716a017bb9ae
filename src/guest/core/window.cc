#include "guest/core/window.h"

#include <sys/stat.h>
#include <unistd.h>

#include <utility>

#include "base/check.h"
#include "guest/core/address_space.h"
#include "guest/core/gauges.h"
#include "guest/core/heap.h"
#include "guest/core/immortal.h"
#include "guest/core/kernel.h"
#include "guest/core/machine.h"
#include "guest/core/protection.h"
#include "guest/core/scavenger.h"
#include "guest/core/slots.h"
#include "guest/core/stretches.h"

namespace abreast::guest::window {
namespace {

using Gap = AddressSpace::Gap;

constexpr uintptr_t kRuntimeAddress = kWindowAddress + kNotedBytes;
constexpr size_t kServerBytes = row_of(Limit::kAddresses).most * kMib;
constexpr uintptr_t kServerEnd = kServerAddress + kServerBytes;
// So much can be borrowed whatever the server has mapped.
constexpr uintptr_t kWindowEnd = kServerEnd + (size_t{256} << 30);

Region region;
uintptr_t runtime_end = kRuntimeAddress;
// What the runtime has borrowed lies from here up, and never below `untouched`.
uintptr_t border = kWindowEnd;
// The free stretches above the border. None touches it.
Immortal<Stretches> returned;
// What has been borrowed, and may still hold garbage.
Immortal<Stretches> blank;
// What has yet to be adopted.
Immortal<Stretches> inherited;
// What has been taken of the memory that processes share.
Immortal<Stretches> shared;

AddressSpace& space() { return this_address_space(); }

uintptr_t server_end() { return std::min(border, kServerAddress + slots::private_bytes); }

void add_gap(uintptr_t begin, uintptr_t end, AddressSpace& to = space()) {
  auto* gap = new Gap;
  gap->begin = begin;
  gap->end = end;
  to.gaps.insert(*gap);
}

// Returns how many bytes of [begin, end) were in gaps.
size_t remove_from_gaps(uintptr_t begin, uintptr_t end) {
  size_t removed = 0;
  for (auto gap = space().gaps.upper_bound(begin); gap != space().gaps.end() && gap->begin < end;) {
    removed += std::min(end, gap->end) - std::max(begin, gap->begin);
    if (gap->end > end) {
      if (gap->begin < begin) add_gap(gap->begin, begin);
      gap->begin = end;
    } else if (gap->begin < begin) {
      (gap++)->end = begin;
    } else {
      gap = space().gaps.erase_and_dispose(gap, [](Gap* used_up) { delete used_up; });
    }
  }
  return removed;
}

size_t claim(uintptr_t address, size_t bytes) {
  uintptr_t end = address + bytes;
  size_t claimed = remove_from_gaps(address, end);
  unprotect_unmapped(address, bytes);
  if (end > space().untouched) {
    claimed += end - std::max(address, space().untouched);
    space().untouched = end;
  }
  gauge(Limit::kAddresses).used += claimed;
  return claimed;
}

// Returns how many of its bytes were not free yet.
size_t make_gap(uintptr_t begin, uintptr_t end) {
  if (auto below = space().gaps.lower_bound(begin); below != space().gaps.end()) {
    begin = std::min(begin, below->begin);
  }
  if (auto above = space().gaps.upper_bound(end);
      above != space().gaps.end() && above->begin <= end) {
    end = above->end;
  }
  size_t already_free = remove_from_gaps(begin, end);
  add_gap(begin, end);
  return end - begin - already_free;
}

// Returns the new border, or 0 if the server has a mapping in the way.
uintptr_t lower_border(size_t bytes) {
  if (slots::are_several() && bytes > border - (slots::kSharedAddress + slots::kSharedBytes))
    return 0;
  const bool ends_in_gap = !space().gaps.empty() && space().gaps.rbegin()->end == space().untouched;
  if (bytes > border - (ends_in_gap ? space().gaps.rbegin()->begin : space().untouched)) return 0;
  border -= bytes;
  unprotect_unmapped(border, bytes);
  if (border < space().untouched)
    remove_from_gaps(border, std::exchange(space().untouched, border));
  return border;
}

bool is_free_in(const AddressSpace& owner, uintptr_t address, size_t bytes) {
  if (address >= owner.untouched) return true;
  auto gap = owner.gaps.upper_bound(address);
  return gap != owner.gaps.end() && gap->begin <= address &&
         gap->end >= std::min(address + bytes, owner.untouched);
}

bool is_unused_in_view(uintptr_t page) {
  if (const std::optional<slots::Place> place = slots::find_place(page)) {
    const AddressSpace& owner = *address_spaces[place->slot];
    return !owner.is_in_use ||
           (place->address != 0 && is_free_in(owner, place->address, kPageBytes));
  }
  const uintptr_t address = page - slots::kViewAddress - region.image_offset + kWindowAddress;
  return slots::is_shared(address) && !boost::icl::contains(*shared, address);
}

}  // namespace

void start() {
  region = control().regions[control().region_count - 1];
  if (region.bytes < kWindowEnd - kWindowAddress) die("The server's static data is too large.");
}

bool contains(uintptr_t address, size_t bytes) {
  return address >= kServerAddress && address <= server_end() && bytes <= server_end() - address;
}

std::pair<uintptr_t, size_t> servers_part_of(uintptr_t address, size_t bytes) {
  const uintptr_t begin = std::clamp(address, kServerAddress, server_end());
  const uintptr_t end = address + std::min(bytes, UINTPTR_MAX - address);
  return {begin, std::clamp(end, begin, server_end()) - begin};
}

uintptr_t untouched_address() { return space().untouched; }

uintptr_t take(size_t bytes) {
  auto fit = std::ranges::find_if(space().gaps, [&](const Gap& gap) {
    return gap.end - gap.begin >= bytes || gap.end == space().untouched;
  });
  uintptr_t address = fit == space().gaps.end() ? space().untouched : fit->begin;
  if (!contains(address, bytes)) return 0;
  claim(address, bytes);
  return address;
}

void* take_for_runtime(size_t bytes) {
  ABREAST_CHECK(bytes <= kServerAddress - runtime_end);
  return reinterpret_cast<void*>(std::exchange(runtime_end, runtime_end + whole_pages(bytes)));
}

uintptr_t borrow_blank(size_t bytes) {
  auto fit = std::ranges::find_if(*returned, [&](Stretch free) { return length(free) >= bytes; });
  const uintptr_t address = fit != returned->end() ? fit->upper() - bytes : lower_border(bytes);
  if (address == 0) return 0;
  *returned -= Stretch(address, address + bytes);
  *blank += Stretch(address, address + bytes);
  gauge(Limit::kAddresses).used += bytes;
  return address;
}

uintptr_t borrow(size_t bytes) {
  const uintptr_t address = borrow_blank(bytes);
  if (address != 0) begin_using(address, bytes);
  return address;
}

void begin_using(uintptr_t address, size_t bytes) {
  const Stretch stretch(address, address + bytes);
  for (auto [part, end] = blank->equal_range(stretch); part != end; ++part) {
    zero((*part & stretch).lower(), length(*part & stretch));
  }
  *blank -= stretch;
}

void stop_using(uintptr_t address, size_t bytes) {
  *blank += Stretch(address, address + bytes);
  scavenger::add(address, bytes);
}

void return_borrowed(uintptr_t address, size_t bytes) {
  *blank -= Stretch(address, address + bytes);
  *returned += Stretch(address, address + bytes);
  if (const Stretch lowest = *returned->begin(); lowest.lower() == border) {
    border = lowest.upper();
    *returned -= lowest;
  }
  gauge(Limit::kAddresses).used -= bytes;
  scavenger::add(address, bytes);
}

std::pair<uintptr_t, size_t> borrowed_after(size_t first_bytes) {
  return {border, std::max(kWindowEnd - first_bytes, border) - border};
}

bool inherit_borrowed(uintptr_t address, size_t bytes) {
  if (address + bytes != border || lower_border(bytes) == 0) return false;
  *inherited += Stretch(address, address + bytes);
  gauge(Limit::kAddresses).used += bytes;
  return true;
}

bool adopt_inherited(uintptr_t address, size_t bytes) {
  const Stretch stretch(address, address + bytes);
  if (!boost::icl::contains(*inherited, stretch)) return false;
  *inherited -= stretch;
  *blank += stretch;
  return true;
}

void keep_using(uintptr_t address, size_t bytes) { *blank -= Stretch(address, address + bytes); }

void end_inheritance() {
  for (const Stretch& rest : *inherited) return_borrowed(rest.lower(), length(rest));
  inherited->clear();
  for (const Stretch& unused : *blank) scavenger::add(unused.lower(), length(unused));
}

uintptr_t lasting_address(uintptr_t address) {
  return slots::are_several() ? slots::lasting_address(space().slot, address) : address;
}

uintptr_t take_shared(size_t bytes) {
  uintptr_t address = slots::kSharedAddress;
  for (const Stretch& taken : *shared) {
    if (taken.lower() - address >= bytes) break;
    address = taken.upper();
  }
  if (bytes > slots::kSharedAddress + slots::kSharedBytes - address) return 0;
  *shared += Stretch(address, address + bytes);
  gauge(Limit::kAddresses).used += bytes;
  return address;
}

void give_back_shared(uintptr_t address, size_t bytes) {
  *shared -= Stretch(address, address + bytes);
  gauge(Limit::kAddresses).used -= bytes;
  scavenger::add(lasting_address(address), bytes);
}

void forget_free_stretches() {
  space().gaps.clear_and_dispose([](Gap* gap) { delete gap; });
  space().untouched = kServerAddress;
}

void copy_free_stretches_to(AddressSpace& copy) {
  for (const Gap& gap : space().gaps) add_gap(gap.begin, gap.end, copy);
  copy.untouched = space().untouched;
  gauge(Limit::kAddresses).used += taken_bytes();
}

size_t taken_bytes() {
  size_t bytes = space().untouched - kServerAddress;
  for (const Gap& gap : space().gaps) bytes -= gap.end - gap.begin;
  return bytes;
}

bool is_unused(uintptr_t page) {
  if (slots::is_in_view(page)) return is_unused_in_view(page);
  if (page >= border)
    return boost::icl::contains(*returned, page) || boost::icl::contains(*blank, page);
  return page >= space().untouched || is_free(page, kPageBytes);
}

bool is_free(uintptr_t address, size_t bytes) {
  return contains(address, bytes) && is_free_in(space(), address, bytes);
}

bool is_taken(uintptr_t address, size_t bytes) {
  if (!contains(address, bytes) || address + bytes > space().untouched) return false;
  auto gap = space().gaps.upper_bound(address);
  return gap == space().gaps.end() || gap->begin >= address + bytes;
}

size_t take_at(uintptr_t address, size_t bytes) {
  uintptr_t skipped = space().untouched;
  size_t claimed = claim(address, bytes);
  if (address > skipped) make_gap(skipped, address);
  return claimed;
}

size_t give_back(uintptr_t address, size_t bytes) {
  uintptr_t begin = std::min(address, space().untouched);
  uintptr_t end = std::min(address + bytes, space().untouched);
  if (begin == end) return 0;
  size_t freed = make_gap(begin, end);
  protect_unmapped(begin, end - begin);
  gauge(Limit::kAddresses).used -= freed;
  scavenger::add(lasting_address(begin), end - begin);
  return freed;
}

size_t zero_existing(uintptr_t address, size_t bytes) {
  const uintptr_t end = address + bytes;
  size_t existing = 0;
  for (uintptr_t page = address; (page = next_existing(page, end)) < end; page += kPageBytes) {
    std::span words(reinterpret_cast<uint64_t*>(page), kPageBytes / sizeof(uint64_t));
    if (std::ranges::any_of(words, std::identity())) std::ranges::fill(words, 0);
    existing += kPageBytes;
  }
  return existing;
}

size_t zero(uintptr_t address, size_t bytes) {
  const uintptr_t end = address + bytes;
  const uintptr_t first = next_existing(address, end);
  if (first == end) return 0;
  const size_t existing = zero_existing(first, end - first);
  scavenger::add(lasting_address(first), end - first);
  return existing;
}

size_t copy(uintptr_t from, uintptr_t to, size_t bytes) {
  const uintptr_t end = from + bytes;
  size_t existing = 0;
  for (uintptr_t page = from; (page = next_existing(page, end)) < end; page += kPageBytes) {
    std::memcpy(reinterpret_cast<void*>(page - from + to), reinterpret_cast<void*>(page),
                kPageBytes);
    existing += kPageBytes;
  }
  return existing;
}

uint64_t offset_of(uintptr_t address) {
  const std::optional<uint64_t> offset = slots::find_offset(space().slot, address);
  if (!offset) die("The runtime has taken an address for one of the image.");
  return *offset;
}

uintptr_t next_existing(uintptr_t address, uintptr_t end) {
  if (address >= end) return end;
  long offset = kernel(SYS_lseek, kImageFd, offset_of(address), SEEK_DATA);
  if (offset == -ENXIO) return end;
  return std::min(address + or_die(offset, "search the image") - offset_of(address), end);
}

size_t resident_bytes() {
  struct stat status {};
  or_die(kernel(SYS_fstat, kImageFd, &status), "measure the image");
  return status.st_blocks * S_BLKSIZE;
}

}  // namespace abreast::guest::window
