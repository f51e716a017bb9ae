#include "mirror/verifier.h"

#include <spdlog/spdlog.h>

namespace abreast::mirror {

using memory::kPageBytes;

bool Verifier::take(uint64_t first_page, Bytes pages) {
  size_t count = pages.size() / kPageBytes;
  size_t limit = image_.image().pages();
  if (pages.size() % kPageBytes != 0 || first_page > limit || count > limit - first_page)
    return false;
  taken_.push_back({static_cast<memory::PageNumber>(first_page),
                    static_cast<memory::PageNumber>(first_page + count)});
  copy_bytes(pages, taken_.back().in(primary_.bytes()).data());
  return true;
}

void Verifier::judge(uint64_t checkpoint) {
  if (taken_.empty()) return;  // the primary isn't verifying
  // What exists in neither image is zeros in both.
  Extents extents = image_.existing();
  std::ranges::move(std::exchange(taken_, {}), std::back_inserter(extents));
  // The shadow too: a write that tracking missed doesn't show in the guests if both have made it.
  for (MutableBytes copy : {image_.image().live, image_.image().shadow}) {
    for (const Extent& extent : extents) {
      Bytes ours = extent.in(copy);
      Bytes theirs = extent.in(primary_.bytes());
      if (std::memcmp(ours.data(), theirs.data(), ours.size()) == 0) continue;
      spdlog::error("After checkpoint {} the images differ at offset {:#x}.", checkpoint,
                    &*std::ranges::mismatch(ours, theirs).in1 - copy.data());
      ++verdicts_.different;
      return;
    }
  }
  ++verdicts_.equal;
}

}  // namespace abreast::mirror
