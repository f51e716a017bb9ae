#include "io/dirty/trial_image.h"
#include <spdlog/spdlog.h>

namespace abreast::dirty {

using checkpoint::kPageBytes;

void TrialImage::take_written() {
  PageList pages;
  image_.take_all(pages);
  touched_.insert(touched_.end(), pages.begin(), pages.end());
}

void TrialImage::clear(const Extents& extents) {
  for (const Extent& extent : extents) {
    const MutableBytes live = extent.in(image_.image().live);
    or_throw(madvise(live.data(), live.size(), MADV_REMOVE), "clear the old build's memory");
  }
}

void TrialImage::pass_to(ProtectedGuest heir, const Extents& kept) {
  const int first_image = heir.guest->first_image_fd();
  const Mapping first(guest::kImageBytes, first_image);
  take_written();
  const Extents existing = image_.existing();
  const Extents old = without(existing, kept);
  kept_ = without(existing, old);
  spdlog::info("T listed");
  append_pages(old, touched_);
  clear(old);
  spdlog::info("T cleared{}", touched_.size());
  const Extents fresh = existing_extents(first_image);
  append_pages(without(fresh, old), touched_);
  for (const Extent& extent : fresh)
    copy_bytes(extent.in(first.bytes()), extent.in(image_.image().live).data());
  spdlog::info("T copied");
  image_.follow(std::move(heir));
  spdlog::info("T followed");
}

void TrialImage::roll_back(config::Tracking tracking) {
  try {
    take_written();
  } catch (const GuestGone&) {  // Its page tables were the only record of what it wrote.
    append_pages(image_.existing(), touched_);
  }
  if (kept_) {
    // The heir may have been killed before it could report a write or a hole.
    const Extents existing = image_.existing();
    append_pages(without(*kept_, existing), touched_);
    clear(without(existing, *kept_));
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
