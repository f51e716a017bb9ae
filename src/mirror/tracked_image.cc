#include "mirror/tracked_image.h"

#include <spdlog/spdlog.h>
#include <sys/uio.h>

#include "mirror/populator.h"

namespace abreast::mirror {
namespace {

using config::Tracking;
using memory::kPageBytes;
using memory::PageNumber;

constexpr Duration kLogPeriod = 400us;
constexpr Duration kScanPeriod = 50ms;

}  // namespace

TrackedImage::TrackedImage(const launch::GuestProcess& guest, MutableBytes shadow,
                           Tracking tracking)
    : guest_(guest),
      live_(guest.image_bytes(), guest.image_fd()),
      shadow_(shadow),
      window_(guest.layout().back()) {
  try {
    if (tracking != Tracking::kCompare) protection_.emplace(guest);
    if (tracking == Tracking::kAuto || tracking == Tracking::kLog)
      log_.emplace(guest, *protection_);
  } catch (const Error& error) {
    if (tracking != Tracking::kAuto) throw;
    spdlog::warn("{} Each checkpoint will {} the whole image.", error.what(),
                 protection_ ? "scan" : "compare");
  }
}

Extents TrackedImage::restart(const std::function<void()>& between_steps) {
  unprotecting_ = {};  // ends it, and waits for that
  tracking_ = true;
  if (log_) log_->restart();
  if (protection_) protection_->protect_all(between_steps);
  return existing();
}

void TrackedImage::stop_tracking() {
  if (!std::exchange(tracking_, false) || !protection_) return;
  try {
    unprotecting_ =
        std::jthread([this](const std::stop_token& stop) { protection_->unprotect_all(stop); });
  } catch (const std::system_error& error) {  // This may be the only replica, and must go on.
    spdlog::warn("The guest's memory stays write-protected: {}.", error.what());
  }
}

void TrackedImage::keep_shadow_only_in(const Extents& extents) {
  auto clear = [&](Extent gap) {
    MutableBytes bytes = gap.in(shadow_);
    or_throw(madvise(bytes.data(), bytes.size(), MADV_DONTNEED), "clear the shadow");
  };
  constexpr size_t kHugeEnoughBytes = 32 << 20;
  PageNumber kept_to = 0;
  for (const Extent& extent : extents) {
    clear({std::exchange(kept_to, extent.end), extent.first});
    // Only where it is about to be filled. Elsewhere a huge page could be cleared during a pause.
    MutableBytes bytes = extent.in(shadow_);
    if (bytes.size() >= kHugeEnoughBytes) madvise(bytes.data(), bytes.size(), MADV_HUGEPAGE);
  }
  clear({kept_to, static_cast<PageNumber>(image().pages())});
}

void TrackedImage::populate_shadow(Extent extent) const { fault_in(extent.in(shadow_)); }

void TrackedImage::populate_guest(Extent extent) const {
  // These pages are small, so fault_in() would take longer. And no client waits for a joiner.
  MutableBytes live = extent.in(live_.bytes());
  madvise(live.data(), live.size(), MADV_POPULATE_WRITE);
  // As the primary's runtime did when it came to use them.
  size_t stretch = (extent.end * kPageBytes - 1) & -guest::kHugePageBytes;
  if (stretch > window_.image_offset && stretch < window_.image_offset + guest::kNotedBytes) {
    madvise(&live_.bytes()[stretch], guest::kHugePageBytes, guest::kAdviseCollapse);
  }
  // Reading a byte of each page through the guest fills its own page tables, protection and all.
  // Otherwise a new backup takes twice the primary's faults, until it has touched every page.
  std::vector<iovec> theirs;
  for (size_t page = extent.first; page < extent.end; ++page) {
    if (page * kPageBytes < window_.image_offset) continue;
    uint64_t address = page * kPageBytes - window_.image_offset + window_.guest_address;
    theirs.push_back({reinterpret_cast<void*>(address), 1});
  }
  Buffer bytes(theirs.size());
  iovec ours{bytes.data(), bytes.size()};
  process_vm_readv(guest_.pid(), &ours, 1, theirs.data(), theirs.size(), 0);
}

void TrackedImage::take_all(PageList& pages) {
  pages.clear();
  if (log_) return log_->take_all(pages);
  if (protection_) return protection_->take_written(pages);
  append_pages(existing(), pages);
}

void TrackedImage::take_some(PageList& pages) {
  pages.clear();
  if (log_) return log_->take_closed(pages);
  if (protection_) protection_->take_written(pages);
}

std::optional<Duration> TrackedImage::period() const {
  if (!protection_) return std::nullopt;
  return log_ ? kLogPeriod : kScanPeriod;
}

}  // namespace abreast::mirror
