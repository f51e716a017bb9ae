#include "protocol/checkpoint/delta.h"

namespace abreast::checkpoint {

constexpr int kLinesOfRewrittenPage = 60;

void append_delta(const Image& image, Writes writes, DeltaWriter& delta, PageList* rewritten,
                  Share share, ChangedLines* changed) {
  compare_pages(image, writes, share, [&](size_t index, LineMask lines) {
    if (lines == 0) return;
    PageNumber page = writes.pages[index];
    if (changed != nullptr) changed->emplace_back(page, lines);
    uint8_t* shadow = image.shadow_page(page);
    const uint8_t* live = image.live_page(page);
    if (rewritten != nullptr && std::popcount(lines) >= kLinesOfRewrittenPage) {
      copy_lines(shadow, live, lines);
      return rewritten->push_back(page);
    }
    delta.add_changes(page, lines, live, shadow);
  });
}

void append_replacements(const Image& image, Pages pages, DeltaWriter& delta) {
  for (PageNumber page : pages) delta.add_replacement(page, image.shadow_page(page));
}

void append_hashes(const Image& image, Pages pages, const PageHashKey& key, Buffer& hashes) {
  if (pages.empty()) return;
  PageHasher hash_of(key);
  for (PageNumber page : pages) {
    append(hashes, bytes_of(HashedPage{page, hash_of(image.shadow_page(page))}));
  }
}

}  // namespace abreast::checkpoint
