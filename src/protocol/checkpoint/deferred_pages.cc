#include "protocol/checkpoint/deferred_pages.h"

#include <algorithm>

namespace abreast::checkpoint {

// When it overflows it lets go of this share of its limit besides.
constexpr size_t kPartsOfLimit = 5;

void DeferredPages::exchange(PageList& pages, LineMasks& lines, Time now) {
  // So many would flush out all the others, and the guest is then too busy to gain from waiting.
  if (pages.size() >= limit_) return release_into(pages, lines);
  for (size_t index = 0; index < pages.size(); ++index) {
    Held& held = held_[pages[index]];
    held = {now, held.lines | Writes{pages, lines}.lines_at(index)};
  }
  pages.clear();
  lines.clear();
  if (size() <= limit_ && now < aged_at_ + age_) return;

  aged_at_ = now;
  by_age_.clear();
  for (const auto& [page, held] : held_) by_age_.emplace_back(held.written_at, page);
  size_t leaving =
      std::ranges::count_if(by_age_, [&](auto page) { return page.first + age_ <= now; });
  if (size() > limit_) leaving = std::max(leaving, size() - limit_ + limit_ / kPartsOfLimit);
  std::ranges::nth_element(by_age_, by_age_.begin() + static_cast<ptrdiff_t>(leaving));
  for (auto [time, page] : std::span(by_age_).first(leaving)) pages.push_back(page);
  let_go(pages, lines);
}

void DeferredPages::release_into(PageList& pages, LineMasks& lines) {
  if (held_.empty()) return;
  lines.resize(pages.size(), kAllLines);
  for (size_t index = 0; index < pages.size(); ++index) {
    const auto found = held_.find(pages[index]);
    if (found == held_.end()) continue;
    lines[index] |= found->second.lines;
    held_.erase(found);
  }
  for (const auto& [page, held] : held_) pages.push_back(page);
  let_go(pages, lines);
}

void DeferredPages::let_go(PageList& pages, LineMasks& lines) {
  const std::span leaving = std::span(pages).subspan(lines.size());
  std::ranges::sort(leaving);  // Close numbers take fewer bytes in a delta.
  for (PageNumber page : leaving) {
    const auto found = held_.find(page);
    lines.push_back(found->second.lines);
    held_.erase(found);
  }
}

}  // namespace abreast::checkpoint
