#include "mirror/tracked_image.h"

#include <spdlog/spdlog.h>

namespace abreast::mirror {

TrackedImage::TrackedImage(const launch::GuestProcess& guest, config::Tracking tracking)
    : guest_(guest), live_(guest.image_bytes(), guest.image_fd()), shadow_(guest.image_bytes()) {
  if (tracking == config::Tracking::kCompare) return;
  try {
    protection_.emplace(guest);
  } catch (const Error& error) {
    if (tracking != config::Tracking::kAuto) throw;
    spdlog::warn("{} Each checkpoint will compare the whole image.", error.what());
  }
}

PageList TrackedImage::restart() {
  shadow_.zero();
  if (protection_) protection_->protect_all();
  PageList pages;
  append_existing(pages);
  return pages;
}

void TrackedImage::take_written(PageList& pages) {
  pages.clear();
  if (protection_) return protection_->take_written(pages);
  append_existing(pages);
}

// The guest never punches holes, so a hole has always been zeros. Reading one would fill it.
void TrackedImage::append_existing(PageList& pages) const {
  int fd = guest_.image_fd();
  for (off_t start = 0, end = 0; (start = lseek(fd, end, SEEK_DATA)) >= 0;) {
    end = or_throw(lseek(fd, start, SEEK_HOLE), "find the pages of the guest's image");
    for (; start < end; start += memory::kPageBytes) pages.push_back(start / memory::kPageBytes);
  }
}

}  // namespace abreast::mirror
