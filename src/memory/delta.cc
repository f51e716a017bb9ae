#include "memory/delta.h"

#include "base/planted.h"

namespace abreast::memory {

void append_delta(const Image& image, Pages pages, Buffer& delta) {
  for (PageNumber page : pages) {
    const uint8_t* live = image.live_page(page);
    uint8_t* shadow = image.shadow_page(page);
    PageHeader header{.page = page, .lines = differing_lines(live, shadow)};
    if (header.lines == 0) continue;
    size_t start = delta.size();
    append(delta, bytes_of(header));
    for_each_line(header.lines, [&](size_t offset) {
      // The live line is read only once, so what is sent is what the shadow has.
      std::memcpy(shadow + offset, live + offset, kLineBytes);
      append(delta, {shadow + offset, kLineBytes});
    });
    if (planted(Bug::kLostPage) && page == pages[pages.size() / 2] && pages.size() < 256) {
      delta.resize(start);
    }
  }
}

}  // namespace abreast::memory
