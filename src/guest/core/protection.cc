#include "guest/core/protection.h"

#include <algorithm>

#include "guest/core/address_space.h"
#include "guest/core/cores.h"
#include "guest/core/gauges.h"
#include "guest/core/kernel.h"
#include "guest/core/machine.h"
#include "guest/core/patching.h"
#include "guest/core/window.h"

namespace abreast::guest {
namespace {

using Range = ProtectedRanges::Range;

// Like PROT_NONE, but never joined with it.
constexpr int kUnmapped = 0x100;

ProtectedRanges& wanted() { return this_address_space().protections; }

void protect(const Range& range, int protection) {
  or_die(kernel(SYS_mprotect, range.begin, range.end - range.begin, protection & ~kUnmapped),
         "protect memory");
}

// For a change that is in `wanted`.
void apply(const Range& changed) {
  protect(changed, changed.protection);
  patching::follow_protections(changed.begin, changed.end, wanted().used());
}

std::span<Range> overlapping(uintptr_t begin, uintptr_t end) {
  std::span all = wanted().used();
  auto first = std::ranges::upper_bound(all, begin, {}, &Range::end);
  return {first, std::ranges::lower_bound(first, all.end(), end, {}, &Range::begin)};
}

// The stretch from `at` in which the protection stays the same. It takes what is behind off `list`.
Range stretch_from(uintptr_t at, std::span<Range>& list) {
  while (!list.empty() && list.front().end <= at) list = list.subspan(1);
  if (list.empty()) return {at, UINTPTR_MAX, kReadWrite};
  const Range& next = list.front();
  return next.begin > at ? Range{at, next.begin, kReadWrite} : Range{at, next.end, next.protection};
}

// Calls `visit` with each stretch that `to` protects otherwise than `from` does.
template <typename Visit>
void for_each_difference(std::span<Range> from, std::span<Range> to, Visit visit) {
  for (uintptr_t at = 0; at != UINTPTR_MAX;) {
    const Range before = stretch_from(at, from);
    Range after = stretch_from(at, to);
    at = after.end = std::min(before.end, after.end);
    if (before.protection != after.protection) visit(after);
  }
}

void splice(ProtectedRanges& list, size_t at, size_t removed, std::span<const Range> added) {
  Range* place = list.ranges.data() + at;
  if (removed != added.size()) {
    std::memmove(place + added.size(), place + removed,
                 (list.count - at - removed) * sizeof(Range));
  }
  std::ranges::copy(added, place);
  list.count += added.size() - removed;
}

bool is_unmapped(const Range& range) { return range.protection == kUnmapped; }

// Returns false if the list has no room.
bool change(const Range& changed) {
  if (changed.protection == kReadWrite && overlapping(changed.begin, changed.end).empty())
    return true;

  // Ranges that only touch it are taken too, so that like ones are joined.
  std::span old = overlapping(changed.begin - 1, changed.end + 1);
  std::array<Range, 3> pieces;
  size_t count = 0;
  auto add = [&](const Range& piece) {
    if (piece.begin >= piece.end || piece.protection == kReadWrite) return;
    if (count > 0 && pieces[count - 1].end == piece.begin &&
        pieces[count - 1].protection == piece.protection) {
      pieces[count - 1].end = piece.end;
    } else {
      pieces[count++] = piece;
    }
  };
  if (!old.empty()) add({old.front().begin, changed.begin, old.front().protection});
  add(changed);
  if (!old.empty()) add({changed.end, old.back().end, old.back().protection});
  const size_t unmapped = this_address_space().unmapped_ranges -
                          std::ranges::count_if(old, is_unmapped) +
                          std::ranges::count_if(std::span(pieces).first(count), is_unmapped);
  if (unmapped > kMaxUnmappedRanges) {
    // Unless this is a new one, it would split one in two. That one is given up instead.
    return !is_unmapped(changed) && change({old.front().begin, old.front().end, kReadWrite}) &&
           change(changed);
  }
  const size_t mapped = wanted().count - old.size() + count - unmapped;
  if (mapped > kMaxProtectedRanges) return false;

  // As on Linux, every thread obeys the change before the call returns.
  cores::stop_others();
  cores::note_changed_protections();
  size_t at = old.data() - wanted().ranges.data();
  for (ProtectedRanges* list : {&wanted(), &machine().protected_ranges}) {
    splice(*list, at, old.size(), std::span(pieces).first(count));
  }
  this_address_space().unmapped_ranges = unmapped;
  gauge(Limit::kProtectedRanges).used = mapped;
  apply(changed);
  return true;
}

}  // namespace

void note_protection(uintptr_t address, size_t bytes, int protection) {
  if (protection == kReadWrite) return;
  for (ProtectedRanges* list : {&wanted(), &machine().protected_ranges}) {
    list->ranges[list->count++] = {address, address + bytes, protection};
  }
}

long set_protection(uintptr_t address, size_t bytes, int protection) {
  if ((protection & PROT_EXEC) != 0) chance::note_new_code();
  const bool fits = change({address, address + bytes, protection & (kReadWrite | PROT_EXEC)});
  return fits ? 0 : refuse_at(Limit::kProtectedRanges, "mprotect", ENOMEM);
}

void protect_unmapped(uintptr_t address, size_t bytes) {
  change({address, address + bytes, kUnmapped});
}

void unprotect_unmapped(uintptr_t address, size_t bytes) {
  for (const uintptr_t end = address + bytes; address < end;) {
    std::span found = overlapping(address, end);
    auto next = std::ranges::find_if(found, is_unmapped);
    if (next == found.end()) return;
    const Range part{std::max(next->begin, address), std::min(next->end, end), kReadWrite};
    change(part);
    address = part.end;
  }
}

int protection_at(uintptr_t address) {
  std::span found = overlapping(address, address + 1);
  return found.empty() ? kReadWrite : found.front().protection;
}

bool is_protected_here(uintptr_t page) {
  const std::span applied = machine().protected_ranges.used();
  const auto range = std::ranges::upper_bound(applied, page, {}, &Range::end);
  return range != applied.end() && range->begin <= page;
}

bool is_readable(const void* byte) {
  uintptr_t page = reinterpret_cast<uintptr_t>(byte) / kPageBytes * kPageBytes;
  if (window::contains(page, kPageBytes)) {
    return window::is_taken(page, kPageBytes) && protection_at(page) != PROT_NONE;
  }
  // The kernel reads the mask before it finds that the operation is none.
  return page != 0 && kernel(SYS_rt_sigprocmask, -1, page, nullptr, sizeof(uint64_t)) != -EFAULT;
}

size_t inaccessible_bytes() {
  size_t bytes = 0;
  for (const Range& range : wanted().used()) {
    if (range.protection == PROT_NONE) bytes += range.end - range.begin;
  }
  return bytes;
}

size_t zero_protected(uintptr_t address, size_t bytes) {
  LiftedProtection lifted(address, bytes);
  return window::zero(address, bytes);
}

void protect_on_this_machine(uintptr_t page, int protection) {
  protect({page, page + kPageBytes}, protection);
}

LiftedProtection::LiftedProtection(uintptr_t address, size_t bytes)
    : begin_(address), end_(address + bytes) {
  if (!overlapping(begin_, end_).empty()) protect({begin_, end_}, kReadWrite);
}

LiftedProtection::~LiftedProtection() {
  for (const Range& range : overlapping(begin_, end_)) {
    protect({std::max(range.begin, begin_), std::min(range.end, end_)}, range.protection);
  }
}

void copy_protections_to(AddressSpace& copy, bool with_window) {
  ProtectedRanges& list = copy.protections;
  list.count = copy.unmapped_ranges = 0;
  for (const Range& range : wanted().used()) {
    if (!with_window && range.begin - kWindowAddress < kImageBytes) continue;
    list.ranges[list.count++] = range;
    if (is_unmapped(range)) ++copy.unmapped_ranges;
  }
}

void apply_protections() {
  ProtectedRanges& applied = machine().protected_ranges;
  if (std::ranges::equal(applied.used(), wanted().used())) return;
  if (machine().core == 0) cores::note_changed_protections();
  // Linux walks all the page tables of what it is given, so that is no more than has changed. What
  // needs no range comes first, or there could be too many for a moment.
  for (const bool lifts : {true, false}) {
    for_each_difference(applied.used(), wanted().used(), [&](const Range& range) {
      if ((range.protection == kReadWrite) == lifts) apply(range);
    });
  }
  splice(applied, 0, applied.count, wanted().used());
}

}  // namespace abreast::guest
