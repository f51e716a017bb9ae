#include "memory/restorer.h"

#include "base/planted.h"
#include "memory/delta.h"

namespace abreast::memory {

// The list is weeded when it has this many pages too many.
constexpr size_t kListSlack = 16384;

Restorer::Restorer(const Image& image)
    : image_(image), stale_(image.pages()), listed_(image.pages()) {}

bool Restorer::apply(Bytes delta) {
  for (Reader reader(delta); !reader.done();) {
    auto header = reader.take<PageHeader>();
    if (!header || header->page >= image_.pages()) return false;
    auto lines = reader.take_bytes(std::popcount(header->lines) * kLineBytes);
    if (!lines) return false;

    uint8_t* live = image_.live_page(header->page);
    uint8_t* shadow = image_.shadow_page(header->page);
    const uint8_t* line = lines->data();
    LineMask stale = stale_[header->page] & ~header->lines;
    for_each_line(header->lines, [&](size_t offset) {
      std::memcpy(shadow + offset, line, kLineBytes);
      if (planted(Bug::kTornCheckpoint)) std::memcpy(live + offset, line, kLineBytes);
      // If the guest is writing this line just now, the page will be reviewed again.
      if (std::memcmp(live + offset, line, kLineBytes) != 0) {
        stale |= LineMask{1} << offset / kLineBytes;
      }
      line += kLineBytes;
    });
    set_stale(header->page, stale);
  }
  return true;
}

void Restorer::review(Pages pages) {
  for (PageNumber page : pages) {
    if (planted(Bug::kBackupPageKept) && stale_[page] == 0) continue;
    set_stale(page, differing_lines(image_.live_page(page), image_.shadow_page(page)));
  }
}

void Restorer::install() {
  for (PageNumber page : list_) {
    uint8_t* live = image_.live_page(page);
    const uint8_t* shadow = image_.shadow_page(page);
    for_each_line(std::exchange(stale_[page], 0),
                  [&](size_t offset) { std::memcpy(live + offset, shadow + offset, kLineBytes); });
    listed_[page] = false;
  }
  list_.clear();
  stale_pages_ = stale_lines_ = 0;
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
