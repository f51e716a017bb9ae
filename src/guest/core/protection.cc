#include "guest/core/protection.h"

#include <algorithm>

#include "guest/core/cores.h"
#include "guest/core/gauges.h"
#include "guest/core/kernel.h"
#include "guest/core/machine.h"
#include "guest/core/window.h"

namespace abreast::guest {
namespace {

using Range = ProtectedRanges::Range;

ProtectedRanges wanted;

void protect(const Range& range, int protection) {
  or_die(kernel(SYS_mprotect, range.begin, range.end - range.begin, protection), "protect memory");
}

std::span<Range> overlapping(uintptr_t begin, uintptr_t end) {
  std::span all = wanted.used();
  auto first = std::ranges::upper_bound(all, begin, {}, &Range::end);
  return {first, std::ranges::lower_bound(first, all.end(), end, {}, &Range::begin)};
}

bool holds(ProtectedRanges& list, const Range& range) {
  auto found = std::ranges::lower_bound(list.used(), range.begin, {}, &Range::begin);
  return found != list.used().end() && *found == range;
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

}  // namespace

void note_protection(uintptr_t address, size_t bytes, int protection) {
  if (protection == kReadWrite) return;
  for (ProtectedRanges* list : {&wanted, &machine().protected_ranges}) {
    list->ranges[list->count++] = {address, address + bytes, protection};
  }
}

long set_protection(uintptr_t address, size_t bytes, int protection) {
  Range changed{address, address + bytes, protection & (kReadWrite | PROT_EXEC)};
  if (changed.protection == kReadWrite && overlapping(changed.begin, changed.end).empty()) return 0;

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
  if (wanted.count - old.size() + count > kMaxProtectedRanges) {
    return refuse_at(Limit::kProtectedRanges, "mprotect", ENOMEM);
  }

  // As on Linux, every thread obeys the change before the call returns.
  cores::stop_others();
  cores::note_changed_protections();
  size_t at = old.data() - wanted.ranges.data();
  for (ProtectedRanges* list : {&wanted, &machine().protected_ranges}) {
    splice(*list, at, old.size(), std::span(pieces).first(count));
  }
  gauge(Limit::kProtectedRanges).used = wanted.count;
  protect(changed, changed.protection);
  return 0;
}

int protection_at(uintptr_t address) {
  std::span found = overlapping(address, address + 1);
  return found.empty() ? kReadWrite : found.front().protection;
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
  for (const Range& range : wanted.used()) {
    if (range.protection == PROT_NONE) bytes += range.end - range.begin;
  }
  return bytes;
}

void zero_protected(uintptr_t address, size_t bytes) {
  LiftedProtection lifted(address, bytes);
  window::zero(address, bytes);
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

void apply_protections() {
  ProtectedRanges& applied = machine().protected_ranges;
  if (std::ranges::equal(applied.used(), wanted.used())) return;
  if (machine().core == 0) cores::note_changed_protections();
  for (const Range& range : applied.used()) {
    if (!holds(wanted, range)) protect(range, kReadWrite);
  }
  for (const Range& range : wanted.used()) {
    if (!holds(applied, range)) protect(range, range.protection);
  }
  splice(applied, 0, applied.count, wanted.used());
}

}  // namespace abreast::guest
