#include "memory/restorer.h"

#include <algorithm>

#include "base/planted.h"
#include "memory/packed_line.h"

namespace abreast::memory {

// Walking the map takes as long as it is large, so it gives back the room that a burst took.
constexpr size_t kUsualStalePages = 16384;
// Nearly every line is a cache miss, so they are asked for this many pages early.
constexpr size_t kPagesAhead = 6;
constexpr size_t kLinesAsSlowAsPage = 24;

Restorer::Restorer(const Image& image, Crew& crew) : image_(image), crew_(crew) {}

// In each of these the crew touches only the pages, and the lists are brought up to date
// afterwards.

bool Restorer::apply(const std::vector<Bytes>& deltas) {
  changes_.clear();
  for (Bytes delta : deltas) {
    for (Reader reader(delta); !reader.done();) {
      auto header = reader.take<PageHeader>();
      auto lines = header ? reader.take_bytes(header->packed_bytes) : std::nullopt;
      if (!header || !lines || header->page >= image_.pages()) return false;
      changes_.push_back({*header, *lines});
    }
  }
  crew_.run(changes_.size(), [&](Share share) {
    const size_t ahead = kPagesAhead * share.hands;
    for (size_t index = 0; index < changes_.size() + ahead; ++index) {
      if (index < changes_.size() && share.has(changes_[index].header.page)) {
        prefetch(changes_[index].header.page, changes_[index].header.lines);
      }
      if (index >= ahead && share.has(changes_[index - ahead].header.page)) {
        apply_change(changes_[index - ahead]);
      }
    }
  });
  for (const auto& [header, lines, applied, differing] : changes_) {
    LineMask untouched = header.replaces != 0 ? 0 : ~header.lines;
    set_stale(header.page, differing, untouched);
  }
  return std::ranges::all_of(changes_, &Change::applied);
}

void Restorer::apply_change(Change& change) const {
  const PageHeader& header = change.header;
  change.applied =
      measure_packed_lines(change.lines, std::popcount(header.lines)) == change.lines.size();
  if (!change.applied) return;
  uint8_t* live = image_.live_page(header.page);
  uint8_t* shadow = image_.shadow_page(header.page);
  const uint8_t* packed = change.lines.data();
  if (header.replaces != 0) std::memset(shadow, 0, kPageBytes);
  LineMask differing = 0;
  for_each_line(header.lines, [&](size_t offset) {
    packed = unpack_line(packed, shadow + offset);
    const uint8_t* line = shadow + offset;
    if (planted(Bug::kTornCheckpoint)) std::memcpy(live + offset, line, kLineBytes);
    // If the guest is writing this line just now, the page will be reviewed again.
    if (header.replaces == 0 && std::memcmp(live + offset, line, kLineBytes) != 0) {
      differing |= LineMask{1} << offset / kLineBytes;
    }
  });
  change.differing = header.replaces != 0 ? differing_lines(live, shadow) : differing;
}

std::optional<PageList> Restorer::accept(Bytes offers, uint64_t seed) {
  std::vector<Offer> parsed;
  for (Reader reader(offers); !reader.done();) {
    auto offer = reader.take<Offer>();
    if (!offer || offer->page >= image_.pages()) return std::nullopt;
    parsed.push_back(*offer);
  }
  std::vector<std::optional<LineMask>> differing(parsed.size());
  crew_.run(parsed.size(), [&](Share share) {
    for (size_t index = 0; index < parsed.size(); ++index) {
      const auto& [page, hash] = parsed[index];
      if (!share.has(page)) continue;
      const uint8_t* live = image_.live_page(page);
      uint8_t* shadow = image_.shadow_page(page);
      if (hash_page(shadow, seed) == hash) {
        differing[index] = differing_lines(live, shadow);
        continue;
      }
      // The guest may be running, so it is the copy that must match. A wrong one gets replaced.
      std::memcpy(shadow, live, kPageBytes);
      if (hash_page(shadow, seed) == hash) differing[index] = 0;
    }
  });
  PageList wanted;
  for (size_t index = 0; index < parsed.size(); ++index) {
    set_stale(parsed[index].page, differing[index].value_or(0));
    if (!differing[index]) wanted.push_back(parsed[index].page);
  }
  return wanted;
}

void Restorer::review(Pages pages) {
  reviewed_.resize(pages.size());
  crew_.run(pages.size(), [&](Share share) {
    compare_pages(image_, pages, share,
                  [&](size_t index, LineMask lines) { reviewed_[index] = lines; });
  });
  for (size_t index = 0; index < pages.size(); ++index) {
    if (planted(Bug::kBackupPageKept) && !stale_.contains(pages[index])) continue;
    set_stale(pages[index], reviewed_[index]);
  }
}

void Restorer::install() {
  installing_.assign(stale_.begin(), stale_.end());
  crew_.run(stale_lines_ / kLinesAsSlowAsPage, [&](Share share) {
    // The list names no page twice, so any split of it will do.
    const size_t end = installing_.size() * (share.hand + 1) / share.hands;
    for (size_t index = installing_.size() * share.hand / share.hands; index < end; ++index) {
      if (index + kPagesAhead < end) {
        prefetch(installing_[index + kPagesAhead].first, installing_[index + kPagesAhead].second);
      }
      auto [page, lines] = installing_[index];
      copy_lines(image_.live_page(page), image_.shadow_page(page), lines);
    }
  });
  stale_.clear();
  if (installing_.size() < kUsualStalePages && stale_.bucket_count() > 2 * kUsualStalePages) {
    stale_.rehash(kUsualStalePages);
  }
  stale_lines_ = 0;
}

void Restorer::prefetch(PageNumber page, LineMask lines) const {
  // The processor follows a long run by itself, once it has been started.
  lines &= ~(lines << 1 & lines << 2 & lines << 3);
  for_each_line(lines, [&](size_t offset) {
    __builtin_prefetch(image_.live_page(page) + offset);
    __builtin_prefetch(image_.shadow_page(page) + offset);
  });
}

void Restorer::set_stale(PageNumber page, LineMask lines, LineMask kept) {
  auto found = stale_.find(page);
  const LineMask before = found == stale_.end() ? 0 : found->second;
  lines |= before & kept;
  stale_lines_ += std::popcount(lines) - std::popcount(before);
  if (before == 0) {
    if (lines != 0) stale_.emplace(page, lines);
  } else if (lines == 0) {
    stale_.erase(found);
  } else {
    found->second = lines;
  }
}

}  // namespace abreast::memory
