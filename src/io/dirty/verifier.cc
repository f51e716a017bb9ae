#include "io/dirty/verifier.h"

#include <spdlog/spdlog.h>

namespace abreast::dirty {

using checkpoint::kPageBytes;

bool Verifier::take(uint64_t first_page, Bytes pages) {
  size_t count = pages.size() / kPageBytes;
  size_t limit = image_.image().pages();
  if (pages.size() % kPageBytes != 0 || first_page > limit || count > limit - first_page)
    return false;
  taken_.push_back({static_cast<checkpoint::PageNumber>(first_page),
                    static_cast<checkpoint::PageNumber>(first_page + count)});
  copy_bytes(pages, taken_.back().in(primary_.bytes()).data());
  return true;
}

void Verifier::judge(uint64_t checkpoint, bool is_installed) {
  if (taken_.empty()) return;  // the primary isn't verifying
  // The shadow too: a write that tracking missed doesn't show in the guests if both have made it.
  // Nor does a hole, so the shadow is also compared wherever it has had pages.
  const checkpoint::Image image = image_.image();
  const Extents existing = image_.existing();
  std::optional<size_t> offset =
      is_installed ? first_difference(image.live, {existing}) : std::nullopt;
  if (!offset) {
    offset =
        first_difference(image.shadow, {existing, without(image_.shadow_log().extents(), existing),
                                        without(taken_before_, existing)});
  }
  if (offset) {
    spdlog::error("After checkpoint {} the images differ at offset {:#x}.", checkpoint, *offset);
  }
  ++(offset ? verdicts_.different : verdicts_.equal);
  taken_before_ = std::exchange(taken_, {});
  madvise(primary_.bytes().data(), primary_.bytes().size(), MADV_DONTNEED);
}

std::optional<size_t> Verifier::first_difference(
    MutableBytes copy, std::initializer_list<Extents> may_have_data) const {
  for (const Extent& extent : taken_) {
    Bytes ours = extent.in(copy);
    Bytes theirs = extent.in(primary_.bytes());
    if (std::memcmp(ours.data(), theirs.data(), ours.size()) == 0) continue;
    return &*std::ranges::mismatch(ours, theirs).in1 - copy.data();
  }
  for (const Extents& extents : may_have_data) {
    for (const auto [first, end] : without(extents, taken_)) {
      for (size_t page = first; page < end; ++page) {
        if (!checkpoint::is_zeros(&copy[page * kPageBytes])) return page * kPageBytes;
      }
    }
  }
  return std::nullopt;
}

}  // namespace abreast::dirty
