#include "memory/delta.h"

#include "base/planted.h"

namespace abreast::memory {
namespace {

constexpr int kLinesOfRewrittenPage = 60;
constexpr std::array<uint8_t, kPageBytes> kZeros{};

void append_page(const Image& image, const PageHeader& header, Buffer& delta) {
  append(delta, bytes_of(header));
  const uint8_t* shadow = image.shadow_page(header.page);
  for_each_run(header.lines, [&](size_t offset, size_t bytes) {
    append(delta, {shadow + offset, bytes});
  });
}

}  // namespace

void append_delta(const Image& image, Pages pages, Buffer& delta, PageList* rewritten,
                  Share share) {
  compare_pages(image, pages, share, [&](size_t index, LineMask lines) {
    if (lines == 0) return;
    PageNumber page = pages[index];
    // A live line is read only once more, so what is sent is what the shadow has.
    copy_lines(image.shadow_page(page), image.live_page(page), lines);
    if (planted(Bug::kLostPage) && page == pages[pages.size() / 2] && pages.size() < 256) return;
    if (rewritten != nullptr && std::popcount(lines) >= kLinesOfRewrittenPage) {
      rewritten->push_back(page);
    } else {
      append_page(image, {.page = page, .lines = lines}, delta);
    }
  });
}

void append_replacements(const Image& image, Pages pages, Buffer& delta) {
  for (PageNumber page : pages) {
    append_page(image, {page, 1, differing_lines(image.shadow_page(page), kZeros.data())}, delta);
  }
}

void append_offers(const Image& image, Pages pages, uint64_t seed, Buffer& offers) {
  for (PageNumber page : pages) {
    append(offers, bytes_of(Offer{page, hash_page(image.shadow_page(page), seed)}));
  }
}

}  // namespace abreast::memory
