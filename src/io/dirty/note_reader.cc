#include "io/dirty/note_reader.h"

#include <utility>

#include "protocol/checkpoint/extent.h"

namespace abreast::dirty {

using checkpoint::kAllLines;

// A guest that lies here spoils only its own checkpoints.
void NoteReader::take(checkpoint::PageList& pages, checkpoint::LineMasks& lines) {
  const uint64_t start = std::exchange(taken_, ring_.published);
  if (start == taken_) return;
  const size_t before = pages.size();
  lines_of_page_.resize(UINT16_MAX + 1);
  for (uint64_t at = start; at != taken_ && taken_ - start <= ring_.notes.size(); ++at) {
    const auto [page, first, last] = ring_.notes[at % ring_.notes.size()].load();
    const checkpoint::LineMask noted = kAllLines << first % 64 & kAllLines >> (63 - last % 64);
    if (lines_of_page_[page] == 0) pages.push_back(first_page_ + page);
    lines_of_page_[page] |= noted;
  }
  lines.resize(before, kAllLines);
  for (size_t index = before; index < pages.size(); ++index)
    lines.push_back(std::exchange(lines_of_page_[pages[index] - first_page_], 0));
  if (ring_.begun - start <= ring_.notes.size()) return;

  pages.resize(before);
  lines.resize(before);
  checkpoint::append_pages({{first_page_, first_page_ + ring_.last_page + 1}}, pages);
}

}  // namespace abreast::dirty
