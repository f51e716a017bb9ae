#include "io/dirty/scrubber.h"

#include <spdlog/spdlog.h>
#include <unistd.h>

namespace abreast::dirty {
namespace {

using checkpoint::kPageBytes;
using checkpoint::PageNumber;

// A slice takes some tens of microseconds, which is the longest that a cut can wait for one.
constexpr Patrol::Pace kContentPace{
    .pages_in_slice = 16, .times_as_long_at_rest = 100, .shortest_lap = 2s};

}  // namespace

Scrubber::Scrubber(int image_fd, Bytes shadow, std::deque<WriteLog>& logs)
    : image_fd_(image_fd),
      shadow_(shadow),
      logs_(logs),
      content_patrol_(image_fd, kContentPace),
      copy_(kContentPace.pages_in_slice * kPageBytes) {}

void Scrubber::await_cut() {
  shadow_is_whole_ = false;
  suspects_.clear();
}

void Scrubber::advance() {
  if (!shadow_is_whole_) return;
  content_patrol_.advance([&](Extent slice) {
    compare(slice, suspects_);
    scrubbed_pages_ += slice.end - slice.first;
  });
}

void Scrubber::clear(checkpoint::Writes given) {
  for (size_t index = 0; index < given.pages.size() && !suspects_.empty(); ++index) {
    const auto suspect = suspects_.find(given.pages[index]);
    if (suspect == suspects_.end()) continue;
    suspect->second &= ~given.lines_at(index);
    if (suspect->second == 0) suspects_.erase(suspect);
  }
}

void Scrubber::take_missed(PageList& pages) {
  shadow_is_whole_ = true;
  PageSet suspects;
  for (const auto& [page, lines] : std::exchange(suspects_, {})) suspects.insert(page);
  for (WriteLog& log : logs_) log.take_strays(suspects);
  Differences missed;
  for (PageNumber page : suspects) compare({page, page + 1}, missed);
  pages.clear();
  for (const auto& [page, lines] : missed) pages.push_back(page);
  if (pages.empty()) return;
  std::ranges::sort(pages);
  missed_pages_ += pages.size();
  spdlog::error(
      "Tracking missed writes to {} of the guest's pages, the first at offset {:#x} of its image. "
      "This checkpoint repairs them. Find out which program writes to the guest's memory.",
      pages.size(), pages.front() * kPageBytes);
}

// By way of the file, since to read a hole through a mapping would fill it.
void Scrubber::compare(Extent slice, Differences& differing) {
  or_throw(pread(image_fd_, copy_.data(), (slice.end - slice.first) * kPageBytes,
                 static_cast<off_t>(slice.first * kPageBytes)),
           "read the guest's image");
  for (PageNumber page = slice.first; page < slice.end; ++page) {
    const uint8_t* live = &copy_[(page - slice.first) * kPageBytes];
    const auto lines = checkpoint::differing_lines(live, &shadow_[page * kPageBytes]);
    if (lines != 0) differing[page] = lines;
  }
}

}  // namespace abreast::dirty
