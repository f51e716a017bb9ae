#include "memory/restorer.h"

#include "base/planted.h"

namespace abreast::memory {

// The list is weeded when it has this many pages too many.
constexpr size_t kListSlack = 16384;
// Nearly every line is a cache miss, so they are asked for this many pages early.
constexpr size_t kPagesAhead = 6;

Restorer::Restorer(const Image& image)
    : image_(image), stale_(image.pages()), listed_(image.pages()) {}

bool Restorer::apply(Bytes delta) {
  Reader ahead(delta);
  auto look_ahead = [&] {
    auto header = ahead.take<PageHeader>();
    if (!header || header->page >= image_.pages()) return;
    prefetch(header->page, header->lines);
    ahead.take_bytes(std::popcount(header->lines) * kLineBytes);
  };
  for (size_t count = 0; count < kPagesAhead; ++count) look_ahead();

  for (Reader reader(delta); !reader.done(); look_ahead()) {
    auto header = reader.take<PageHeader>();
    if (!header || header->page >= image_.pages()) return false;
    auto lines = reader.take_bytes(std::popcount(header->lines) * kLineBytes);
    if (!lines) return false;

    uint8_t* live = image_.live_page(header->page);
    uint8_t* shadow = image_.shadow_page(header->page);
    const uint8_t* line = lines->data();
    LineMask stale = stale_[header->page] & ~header->lines;
    if (header->replaces != 0 && ~header->lines != 0) std::memset(shadow, 0, kPageBytes);
    for_each_line(header->lines, [&](size_t offset) {
      std::memcpy(shadow + offset, line, kLineBytes);
      if (planted(Bug::kTornCheckpoint)) std::memcpy(live + offset, line, kLineBytes);
      // If the guest is writing this line just now, the page will be reviewed again.
      if (std::memcmp(live + offset, line, kLineBytes) != 0) {
        stale |= LineMask{1} << offset / kLineBytes;
      }
      line += kLineBytes;
    });
    set_stale(header->page, header->replaces != 0 ? differing_lines(live, shadow) : stale);
  }
  return true;
}

bool Restorer::accept(const Offer& offer, uint64_t seed) {
  auto page = static_cast<PageNumber>(offer.page);
  uint8_t* shadow = image_.shadow_page(page);
  if (make_offer(page, shadow, seed) == offer) {
    review({&page, 1});
    return true;
  }
  // The guest may be running, so it is the copy that must match. A wrong one is replaced anyway.
  std::memcpy(shadow, image_.live_page(page), kPageBytes);
  set_stale(page, 0);
  return make_offer(page, shadow, seed) == offer;
}

void Restorer::review(Pages pages) {
  compare_pages(image_, pages, [&](PageNumber page, LineMask lines) {
    if (!planted(Bug::kBackupPageKept) || stale_[page] != 0) set_stale(page, lines);
  });
}

void Restorer::install() {
  for (size_t index = 0; index < list_.size(); ++index) {
    if (index + kPagesAhead < list_.size()) {
      prefetch(list_[index + kPagesAhead], stale_[list_[index + kPagesAhead]]);
    }
    PageNumber page = list_[index];
    copy_lines(image_.live_page(page), image_.shadow_page(page), std::exchange(stale_[page], 0));
    listed_[page] = false;
  }
  list_.clear();
  stale_pages_ = stale_lines_ = 0;
}

void Restorer::prefetch(PageNumber page, LineMask lines) const {
  // The processor follows a long run by itself, once it has been started.
  lines &= ~(lines << 1 & lines << 2 & lines << 3);
  for_each_line(lines, [&](size_t offset) {
    __builtin_prefetch(image_.live_page(page) + offset);
    __builtin_prefetch(image_.shadow_page(page) + offset);
  });
}

void Restorer::set_stale(PageNumber page, LineMask lines) {
  LineMask before = std::exchange(stale_[page], lines);
  stale_lines_ += std::popcount(lines) - std::popcount(before);
  stale_pages_ += (lines != 0) - (before != 0);
  if (lines == 0 || listed_[page]) return;
  listed_[page] = true;
  list_.push_back(page);
  if (list_.size() < 2 * stale_pages_ + kListSlack) return;
  std::erase_if(list_, [&](PageNumber listed) { return !(listed_[listed] = stale_[listed] != 0); });
}

}  // namespace abreast::memory
