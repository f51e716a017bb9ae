#include "guest/core/code.h"

#include <sys/mman.h>

#include <algorithm>

#include "guest/core/kernel.h"
#include "guest/core/machine.h"

namespace abreast::guest {
namespace {

CodeRanges wanted;

void protect(const CodeRanges::Range& range, int execution) {
  or_die(kernel(SYS_mprotect, range.begin, range.end - range.begin,
                PROT_READ | PROT_WRITE | execution),
         "change which memory can be executed");
}

// Protects each range of `ranges` that `others` lacks.
void protect_difference(const CodeRanges& ranges, const CodeRanges& others, int execution) {
  for (const auto& range : ranges.used()) {
    if (std::ranges::find(others.used(), range) == others.used().end()) protect(range, execution);
  }
}

}  // namespace

long set_executable(uintptr_t address, size_t bytes, bool executable) {
  uintptr_t end = address + bytes;
  auto overlaps = [&](const auto& range) { return range.begin < end && address < range.end; };
  if (!executable && std::ranges::none_of(wanted.used(), overlaps)) return 0;
  // One range may be split, and another added.
  if (wanted.count + 2 > kMaxCodeRanges && executable) {
    return refuse("mmap", "code can lie in at most 1024 places", ENOMEM);
  }
  for (size_t index = wanted.count; index-- > 0;) {
    CodeRanges::Range range = wanted.ranges[index];
    if (!overlaps(range)) continue;
    wanted.ranges[index] = wanted.ranges[--wanted.count];
    // With no room to split a range, it stays executable as a whole.
    bool splits = range.begin < address && range.end > end;
    if (splits && wanted.count + 2 > kMaxCodeRanges) {
      wanted.ranges[wanted.count++] = range;
      continue;
    }
    if (range.begin < address) wanted.ranges[wanted.count++] = {range.begin, address};
    if (range.end > end) wanted.ranges[wanted.count++] = {end, range.end};
  }
  if (executable) wanted.ranges[wanted.count++] = {address, end};
  apply_code_ranges();
  return 0;
}

void apply_code_ranges() {
  CodeRanges& applied = machine().code_ranges;
  if (std::ranges::equal(applied.used(), wanted.used())) return;
  protect_difference(applied, wanted, 0);
  protect_difference(wanted, applied, PROT_EXEC);
  applied = wanted;
}

}  // namespace abreast::guest
