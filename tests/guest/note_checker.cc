#include "note_checker.h"

#include <unistd.h>

#include <map>
#include <thread>

namespace abreast::launch {

using checkpoint::kPageBytes;

NoteChecker::NoteChecker(const GuestProcess& guest, const uint8_t* image)
    : guest_(guest),
      image_(image),
      start_(static_cast<off_t>(guest.layout().back().image_offset)) {}

void NoteChecker::check(uint64_t batch) {
  while (guest_.finished_batch() != batch) {
    if (guest_.exit_reason()) return;
    std::this_thread::yield();
  }
  if (const std::optional<size_t> offset = compare())
    throw Error("The guest did not note its write at offset " + std::to_string(*offset));
}

std::optional<size_t> NoteChecker::compare() {
  checkpoint::PageList pages;
  checkpoint::LineMasks lines;
  notes_.take(pages, lines);
  std::map<size_t, checkpoint::LineMask> noted;
  for (size_t index = 0; index < pages.size(); ++index)
    noted[pages[index] * kPageBytes] = checkpoint::Writes{pages, lines}.lines_at(index);

  std::optional<size_t> missed;
  const off_t limit = start_ + off_t{guest::kNotedBytes};
  for (off_t at = start_; (at = lseek(guest_.image_fd(), at, SEEK_DATA)) >= 0 && at < limit;) {
    const off_t end = std::min(lseek(guest_.image_fd(), at, SEEK_HOLE), limit);
    copy_.resize(std::max<size_t>(copy_.size(), end - start_));
    for (; at < end; at += kPageBytes) {
      const size_t offset = at - start_;
      const auto changed = checkpoint::differing_lines(image_ + at, &copy_[offset]);
      if (changed == 0) continue;
      checkpoint::copy_lines(&copy_[offset], image_ + at, changed);
      if (const auto unnoted = changed & ~noted[offset])
        missed = offset + std::countr_zero(unnoted) * kLineBytes;
    }
  }
  return missed;
}

}  // namespace abreast::launch
