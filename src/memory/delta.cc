#include "memory/delta.h"

#include "base/planted.h"
#include "memory/packed_line.h"

namespace abreast::memory {
namespace {

constexpr int kLinesOfRewrittenPage = 60;
constexpr std::array<uint8_t, kPageBytes> kZeros{};

// `pack(offset of a line, where to put it)` returns the end of what it put there.
template <typename Pack>
void append_page(PageHeader header, Buffer& delta, Pack pack) {
  std::array<uint8_t, kPageBytes / kLineBytes * kMaxPackedLineBytes> packed;
  uint8_t* end = packed.data();
  for_each_line(header.lines, [&](size_t offset) { end = pack(offset, end); });
  header.packed_bytes = end - packed.data();
  append(delta, bytes_of(header));
  append(delta, {packed.data(), end});
}

// A real image begins with the runtime's memory. A guest that lacked a page of that would just
// crash, and no check for wrong answers would be put to the test.
bool is_to_be_lost(const Image& image, Pages pages, PageNumber page) {
  constexpr PageNumber kBeyondRuntime = (328 << 20) / kPageBytes;
  if (pages.size() >= 256) return false;
  return image.pages() > kBeyondRuntime ? page >= kBeyondRuntime : page == pages[pages.size() / 2];
}

}  // namespace

void append_delta(const Image& image, Pages pages, Buffer& delta, PageList* rewritten,
                  Share share) {
  compare_pages(image, pages, share, [&](size_t index, LineMask lines) {
    if (lines == 0) return;
    PageNumber page = pages[index];
    uint8_t* shadow = image.shadow_page(page);
    const uint8_t* live = image.live_page(page);
    if (planted(Bug::kLostPage) && is_to_be_lost(image, pages, page)) {
      return copy_lines(shadow, live, lines);
    }
    if (rewritten != nullptr && std::popcount(lines) >= kLinesOfRewrittenPage) {
      copy_lines(shadow, live, lines);
      return rewritten->push_back(page);
    }
    append_page({.page = page, .lines = lines}, delta, [&](size_t offset, uint8_t* packed) {
      // The line is packed from the shadow, so what is sent is what that has, whatever the guest
      // writes meanwhile.
      std::array<uint8_t, kLineBytes> old;
      std::memcpy(old.data(), shadow + offset, kLineBytes);
      std::memcpy(shadow + offset, live + offset, kLineBytes);
      return pack_line(shadow + offset, old.data(), packed);
    });
  });
}

void append_replacements(const Image& image, Pages pages, Buffer& delta) {
  for (PageNumber page : pages) {
    const uint8_t* shadow = image.shadow_page(page);
    append_page({.page = page, .replaces = 1, .lines = differing_lines(shadow, kZeros.data())},
                delta, [&](size_t offset, uint8_t* packed) {
                  return pack_line(shadow + offset, kZeros.data(), packed);
                });
  }
}

void append_offers(const Image& image, Pages pages, uint64_t seed, Buffer& offers) {
  for (PageNumber page : pages) {
    append(offers, bytes_of(Offer{page, hash_page(image.shadow_page(page), seed)}));
  }
}

}  // namespace abreast::memory
