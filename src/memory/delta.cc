#include "memory/delta.h"

#define XXH_INLINE_ALL
#include <xxhash.h>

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

void append_delta(const Image& image, Pages pages, Buffer& delta, PageList* rewritten) {
  compare_pages(image, pages, [&](PageNumber page, LineMask lines) {
    if (lines == 0) return;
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

Offer make_offer(PageNumber page, const uint8_t* contents, uint64_t seed) {
  XXH128_hash_t hash = XXH3_128bits_withSeed(contents, kPageBytes, seed);
  return {page, {hash.low64, hash.high64}};
}

}  // namespace abreast::memory
