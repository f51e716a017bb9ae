#include "guest/core/window.h"

#include <unistd.h>

#include <boost/intrusive/set.hpp>
#include <utility>

#include "guest/core/heap.h"
#include "guest/core/immortal.h"
#include "guest/core/kernel.h"
#include "guest/core/machine.h"

namespace abreast::guest::window {
namespace {

struct Gap : boost::intrusive::set_base_hook<>, heap::Allocated {
  uintptr_t begin = 0;
  uintptr_t end = 0;
};

struct EndOfGap {
  using type = uintptr_t;
  uintptr_t operator()(const Gap& gap) const { return gap.end; }
};

Region region;
// Nothing from here up was ever handed out. The noted memory at the start is the heap's.
uintptr_t untouched = kWindowAddress + kNotedBytes;
// The free stretches below `untouched`. No two touch.
Immortal<boost::intrusive::set<Gap, boost::intrusive::key_of_value<EndOfGap>>> gaps;
// For splitting one. Allocating it then could take, for the heap, the very stretch that is claimed.
Gap* spare = nullptr;

void add_gap(Gap* gap, uintptr_t begin, uintptr_t end) {
  gap->begin = begin;
  gap->end = end;
  gaps->insert(*gap);
}

// Returns how many bytes of [begin, end) were in gaps.
size_t remove_from_gaps(uintptr_t begin, uintptr_t end) {
  size_t removed = 0;
  for (auto gap = gaps->upper_bound(begin); gap != gaps->end() && gap->begin < end;) {
    removed += std::min(end, gap->end) - std::max(begin, gap->begin);
    if (gap->end > end) {
      if (gap->begin < begin) add_gap(std::exchange(spare, nullptr), gap->begin, begin);
      gap->begin = end;
    } else if (gap->begin < begin) {
      (gap++)->end = begin;
    } else {
      gap = gaps->erase_and_dispose(gap, [](Gap* used_up) { delete used_up; });
    }
  }
  return removed;
}

size_t claim(uintptr_t address, size_t bytes) {
  uintptr_t end = address + bytes;
  size_t claimed = remove_from_gaps(address, end);
  if (address < untouched) zero(address, std::min(end, untouched) - address);
  if (end > untouched) {
    claimed += end - std::max(address, untouched);
    untouched = end;
    publish_mark();
  }
  return claimed;
}

}  // namespace

void start() {
  region = control().regions[control().region_count - 1];
  spare = new Gap;
  publish_mark();
}

bool contains(uintptr_t address, size_t bytes) {
  return bytes <= region.bytes && address - kWindowAddress <= region.bytes - bytes;
}

uintptr_t take(size_t bytes) {
  auto fit = std::ranges::find_if(
      *gaps, [&](const Gap& gap) { return gap.end - gap.begin >= bytes || gap.end == untouched; });
  uintptr_t address = fit == gaps->end() ? untouched : fit->begin;
  if (!contains(address, bytes)) return 0;
  claim(address, bytes);  // taking the front of a gap never splits it
  return address;
}

void* take_for_runtime(size_t bytes) {
  uintptr_t address = take(whole_pages(bytes));
  if (address == 0) die("The runtime is out of memory. Raise memory_mib.");
  return reinterpret_cast<void*>(address);
}

bool is_free(uintptr_t address, size_t bytes) {
  if (!contains(address, bytes)) return false;
  if (address >= untouched) return true;
  auto gap = gaps->upper_bound(address);
  return gap != gaps->end() && gap->begin <= address &&
         gap->end >= std::min(address + bytes, untouched);
}

size_t take_at(uintptr_t address, size_t bytes) {
  uintptr_t skipped = untouched;
  size_t claimed = claim(address, bytes);
  if (spare == nullptr) spare = new Gap;
  if (address > skipped) give_back(skipped, address - skipped);
  return claimed;
}

size_t give_back(uintptr_t address, size_t bytes) {
  Gap* merged = new Gap;
  uintptr_t begin = std::min(address, untouched);
  uintptr_t end = std::min(address + bytes, untouched);
  if (begin == end) {
    delete merged;
    return 0;
  }
  if (auto below = gaps->lower_bound(begin); below != gaps->end()) {
    begin = std::min(begin, below->begin);
  }
  if (auto above = gaps->upper_bound(end); above != gaps->end() && above->begin <= end) {
    end = above->end;
  }
  size_t already_free = remove_from_gaps(begin, end);  // only whole gaps
  add_gap(merged, begin, end);
  return end - begin - already_free;
}

void zero(uintptr_t address, size_t bytes) {
  long to_offset = region.image_offset - kWindowAddress;
  for (uintptr_t page = address; page < address + bytes; page += kPageBytes) {
    // Even to read a page that doesn't exist would allocate it.
    long next_data = kernel(SYS_lseek, kImageFd, page + to_offset, SEEK_DATA);
    if (next_data == -ENXIO) return;
    page = or_die(next_data, "search the image") - to_offset;
    if (page >= address + bytes) return;
    std::span words(reinterpret_cast<uint64_t*>(page), kPageBytes / sizeof(uint64_t));
    if (std::ranges::any_of(words, std::identity())) std::ranges::fill(words, 0);
  }
}

void publish_mark() { control().used_bytes = region.image_offset + (untouched - kWindowAddress); }

}  // namespace abreast::guest::window
