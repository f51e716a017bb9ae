#include "protocol/mount/known_sizes.h"

#include <algorithm>

namespace abreast::mount {

void KnownSizes::note_entry(uint64_t node, int64_t size) {
  ++files_[node].times_told;
  note_status(node, size);
}

void KnownSizes::forget(uint64_t node, uint64_t times) {
  const auto found = files_.find(node);
  if (found == files_.end()) return;
  if (found->second.times_told <= times) return void(files_.erase(found));
  found->second.times_told -= times;
}

void KnownSizes::note_status(uint64_t node, int64_t size) {
  const auto found = files_.find(node);
  if (found == files_.end()) return;
  auto& sizes = found->second.sizes;
  sizes[size] = ++notes_;
  if (sizes.size() <= kMaxSizesOfFile) return;
  sizes.erase(std::ranges::min_element(sizes, {}, [](const auto& each) { return each.second; }));
  found->second.has_had_more = true;
}

void KnownSizes::note_write(uint64_t node, int64_t end) {
  const auto found = files_.find(node);
  if (found == files_.end()) return;
  if (std::erase_if(found->second.sizes, [&](const auto& each) { return each.first < end; }) > 0)
    note_status(node, end);
}

void KnownSizes::settle(uint64_t node, int64_t size, uint64_t since) {
  const auto found = files_.find(node);
  if (found == files_.end()) return;
  File& file = found->second;
  if (std::erase_if(file.sizes, [&](const auto& each) { return each.second <= since; }) > 0)
    file.has_had_more = false;
  note_status(node, size);
}

KnownSizes::Match KnownSizes::match(uint64_t node, int64_t offset) const {
  const auto found = files_.find(node);
  if (found == files_.end()) return Match::kPerhapsAnOldOne;
  if (found->second.sizes.contains(offset)) return Match::kOne;
  return found->second.has_had_more ? Match::kPerhapsAnOldOne : Match::kNone;
}

}  // namespace abreast::mount
