#include "io/dirty/trial_image.h"

#include <sys/uio.h>

#include <climits>

#include "io/dirty/thread_pool.h"

namespace abreast::dirty {
namespace {

using checkpoint::kPageBytes;
using checkpoint::PageNumber;

// Linux finds the end of an extent by visiting each of its pages, so it is never asked for one that
// may run on into `kept`.
Extents existing_outside(int image_fd, const Extents& kept) {
  Extents extents;
  for (const auto [first, end] : without({{0, guest::kImageBytes / kPageBytes}}, kept)) {
    PageNumber tail = end;
    while (tail > first && next_existing_page(image_fd, tail - 1) == tail - 1) --tail;
    for (PageNumber at = first; (at = next_existing_page(image_fd, at).value_or(tail)) < tail;
         at = extents.back().end) {
      extents.push_back({at, next_hole(image_fd, at)});
    }
    if (tail < end) extents.push_back({tail, end});
  }
  return extents;
}

// Those of `extents`. Unlike SEEK_HOLE, mincore() needs only a look at this process's page tables
// for most pages. One that is swapped out passes for a hole.
PageList holes_among(const Extents& extents, MutableBytes live) {
  PageList holes;
  std::vector<uint8_t> is_resident;
  for (const Extent& extent : extents) {
    const MutableBytes bytes = extent.in(live);
    is_resident.resize(extent.end - extent.first);
    or_throw(mincore(bytes.data(), bytes.size(), is_resident.data()), "find the stored memory");
    for (PageNumber page = extent.first; page < extent.end; ++page) {
      if ((is_resident[page - extent.first] & 1) == 0) holes.push_back(page);
    }
  }
  return holes;
}

// One byte of each stretch that Linux maps at a single fault, as long as no userfaultfd watches it.
// existing_extents() would lock the image for so long that checkpoints had to wait.
std::vector<iovec> bytes_to_touch(const launch::GuestProcess& guest) {
  constexpr PageNumber kPagesInFault = 16;
  const launch::Region window = guest.layout().back();
  std::vector<iovec> bytes;
  for (PageNumber from = (window.image_offset + guest::kRuntimesBytes) / kPageBytes;
       const auto page = next_existing_page(guest.image_fd(), from);) {
    const uint64_t address = *page * kPageBytes - window.image_offset + window.guest_address;
    bytes.push_back({reinterpret_cast<void*>(address), 1});
    from = (*page / kPagesInFault + 1) * kPagesInFault;
  }
  return bytes;
}

}  // namespace

void fill_page_tables(const launch::GuestProcess& guest) {
  const std::vector<iovec> theirs = bytes_to_touch(guest);
  ThreadPool(/*spin=*/1us).run(theirs.size(), [&](checkpoint::Share share) {
    std::array<uint8_t, IOV_MAX> bytes;
    const iovec ours{bytes.data(), bytes.size()};
    for (size_t first = share.worker * bytes.size(); first < theirs.size();
         first += share.workers * bytes.size()) {
      const size_t count = std::min(bytes.size(), theirs.size() - first);
      for (size_t core = 0; core < guest.core_count(); ++core)
        process_vm_readv(guest.pid_of(core), &ours, 1, &theirs[first], count, 0);
    }
  });
}

void TrialImage::take_written() {
  PageList pages;
  image_.doubt_guest();
  image_.take_all(pages);
  touched_.insert(touched_.end(), pages.begin(), pages.end());
}

// The runtime's huge pages stay, since an old build that came back would never make them again.
void TrialImage::clear(const Extents& extents) {
  const auto noted_from = static_cast<PageNumber>(old_.layout().back().image_offset / kPageBytes);
  const Extents freed =
      without(extents, {{noted_from, static_cast<PageNumber>(noted_from + guest::kNotedPages)}});
  for (const Extent& extent : without(extents, freed))
    std::ranges::fill(extent.in(image_.image().live), 0);
  for (const Extent& extent : freed) {
    const MutableBytes live = extent.in(image_.image().live);
    or_throw(madvise(live.data(), live.size(), MADV_REMOVE), "clear the old build's memory");
  }
}

void TrialImage::pass_to(ProtectedGuest heir, const Extents& kept) {
  const int first_image = heir.guest->first_image_fd();
  const Mapping first(guest::kImageBytes, first_image);
  take_written();
  const Extents old = existing_outside(old_.image_fd(), kept);
  kept_ = kept;
  append_pages(old, touched_);
  clear(old);
  const Extents fresh = existing_extents(first_image);
  append_pages(without(fresh, old), touched_);
  for (const Extent& extent : fresh)
    copy_bytes(extent.in(first.bytes()), extent.in(image_.image().live).data());
  image_.follow(std::move(heir));
}

void TrialImage::roll_back(config::Tracking tracking) {
  try {
    take_written();
  } catch (const GuestGone&) {  // Its page tables were the only record of what it wrote.
    append_pages(image_.existing(), touched_);
  }
  if (kept_) {
    // The heir may have been killed before it could report a write or a hole.
    const Extents known = image_.shadow_log().extents();
    const PageList holes = holes_among(without(known, without(known, *kept_)), image_.image().live);
    touched_.insert(touched_.end(), holes.begin(), holes.end());
    clear(existing_outside(old_.image_fd(), *kept_));
  }
  const checkpoint::Image both = image_.image();
  for (const checkpoint::PageNumber page : std::exchange(touched_, {})) {
    const bool is_hole_for_zeros = checkpoint::is_zeros(both.shadow_page(page)) &&
                                   next_existing_page(old_.image_fd(), page) != page;
    if (!is_hole_for_zeros) std::memcpy(both.live_page(page), both.shadow_page(page), kPageBytes);
  }
  if (&image_.guest() != &old_) image_.follow(ProtectedGuest(old_, tracking));
}

}  // namespace abreast::dirty
