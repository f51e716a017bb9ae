#include "protocol/checkpoint/restorer.h"

#include <algorithm>

namespace abreast::checkpoint {

// Walking the map takes as long as it is large, so it gives back the room that a burst took.
constexpr size_t kUsualStalePages = 16384;
constexpr size_t kLinesAsSlowAsPage = 24;
constexpr size_t kDeltaBytesAsSlowAsPage = 128;

Restorer::Restorer(const Image& image, WorkerPool& pool, ShadowLog* log, Sink* sink)
    : image_(image), pool_(pool), log_(log), sink_(sink) {}

// In each of these the pool touches only the pages, and the lists are brought up to date
// afterwards.

bool Restorer::apply(const std::vector<Bytes>& parts) {
  if (!read(parts)) return false;
  OldLines* const old = old_lines();
  Sink* const notes = sink_ != nullptr && sink_->writes() ? sink_ : nullptr;
  pool_.run(changes_.size(), [&](Share share) {
    differing_.begin(share);
    const size_t ahead = kPagesAhead * share.workers;
    for (size_t index = 0; index < changes_.size() + ahead; ++index) {
      if (index < changes_.size() && share.has(changes_[index].page)) {
        image_.prefetch(changes_[index].page, changes_[index].lines);
      }
      if (index >= ahead && share.has(changes_[index - ahead].page)) {
        differing_.add(share, apply_change(changes_[index - ahead], old));
      }
    }
  });
  for (size_t index = 0; index < changes_.size(); ++index) {
    if (index + kPagesAhead < changes_.size()) prepare_to_note(changes_[index + kPagesAhead]);
    const PageChange& change = changes_[index];
    set_stale(change.page, differing_.take(change.page), change.replaces ? 0 : ~change.lines);
    note_change(change.page, change.replaces ? kAllLines : change.lines, change.replaces);
    if (notes == nullptr || change.replaces) continue;
    change.list_words(words_);
    notes->note(change.page, change.lines, words_);
  }
  return true;
}

// The sink reads lines that another worker may have written.
void Restorer::prepare_to_note(const PageChange& change) const {
  if (log_ != nullptr) log_->prefetch(change.page);
  if (sink_ != nullptr) image_.prefetch_shadow(change.page, change.lines);
}

bool Restorer::read(const std::vector<Bytes>& parts) {
  std::array<Bytes, kMaxDeltasAtOnce> deltas;
  size_t count = 0;
  size_t bytes = 0;
  for (Bytes part : parts) {
    bytes += part.size();
    for (Reader reader(part); !reader.done();) {
      std::optional<Bytes> delta = DeltaReader::split_off(reader);
      if (!delta || count == deltas.size()) return false;
      deltas[count++] = *delta;
    }
  }
  std::array<bool, kMaxDeltasAtOnce> sound{};
  pool_.run(count > 1 ? bytes / kDeltaBytesAsSlowAsPage : 0, [&](Share share) {
    for (size_t index = share.worker; index < count; index += share.workers) {
      sound[index] = readers_[index].read(deltas[index], image_.pages());
    }
  });
  changes_.clear();
  for (size_t index = 0; index < count; ++index) {
    if (!sound[index]) return false;
    const std::vector<PageChange>& changes = readers_[index].changes();
    changes_.insert(changes_.end(), changes.begin(), changes.end());
  }
  return true;
}

LineMask Restorer::apply_change(const PageChange& change, OldLines* old) const {
  uint8_t* live = image_.live_page(change.page);
  uint8_t* shadow = image_.shadow_page(change.page);
  if (old != nullptr) old->save(change.page, change.replaces ? kAllLines : change.lines, shadow);
  change.apply(shadow);
  if (change.replaces) return differing_lines(live, shadow);
  LineMask differing = 0;
  for_each_line(change.lines, [&](size_t offset) {
    // If the guest is writing this line just now, the page will be reviewed again.
    if (std::memcmp(live + offset, shadow + offset, kLineBytes) != 0) {
      differing |= LineMask{1} << offset / kLineBytes;
    }
  });
  return differing;
}

std::optional<PageList> Restorer::judge_hashes(Bytes hashes, const PageHashKey& key) {
  std::vector<HashedPage> parsed;
  for (Reader reader(hashes); !reader.done();) {
    auto hashed = reader.take<HashedPage>();
    if (!hashed || hashed->page >= image_.pages()) return std::nullopt;
    parsed.push_back(*hashed);
  }
  std::vector<std::optional<LineMask>> differing(parsed.size());
  std::vector<uint8_t> was_written(parsed.size());
  OldLines* const old = old_lines();
  pool_.run(parsed.size(), [&](Share share) {
    PageHasher hash_of(key);
    for (size_t index = 0; index < parsed.size(); ++index) {
      const auto& [page, hash] = parsed[index];
      if (!share.has(page)) continue;
      const uint8_t* live = image_.live_page(page);
      uint8_t* shadow = image_.shadow_page(page);
      if (hash_of(shadow) == hash) {
        differing[index] = differing_lines(live, shadow);
        continue;
      }
      // The guest may be running, so it is the copy that must match. A wrong one gets replaced.
      if (old != nullptr) old->save(page, kAllLines, shadow);
      std::memcpy(shadow, live, kPageBytes);
      was_written[index] = 1;
      if (hash_of(shadow) == hash) differing[index] = 0;
    }
  });
  PageList misses;
  for (size_t index = 0; index < parsed.size(); ++index) {
    set_stale(parsed[index].page, differing[index].value_or(0));
    note_change(parsed[index].page, kAllLines, was_written[index] != 0);
    if (differing[index]) continue;
    misses.push_back(parsed[index].page);
    // It is listed when it comes. Until then it may be zeros, whose memory would be given back.
    if (changed_ != nullptr) changed_->pop_back();
  }
  return misses;
}

void Restorer::review(Writes writes) {
  const Pages pages = writes.pages;
  pool_.run(pages.size(), [&](Share share) {
    differing_.begin(share);
    compare_pages(image_, writes, share,
                  [&](size_t, LineMask lines) { differing_.add(share, lines); });
  });
  for (size_t index = 0; index < pages.size(); ++index) {
    set_stale(pages[index], differing_.take(pages[index]), ~writes.lines_at(index));
  }
}

void Restorer::install() {
  installing_.assign(stale_.begin(), stale_.end());
  pool_.run(stale_lines_ / kLinesAsSlowAsPage, [&](Share share) {
    // The list names no page twice, so any split of it will do.
    const size_t end = installing_.size() * (share.worker + 1) / share.workers;
    for (size_t index = installing_.size() * share.worker / share.workers; index < end; ++index) {
      if (index + kPagesAhead < end) {
        image_.prefetch(installing_[index + kPagesAhead].first,
                        installing_[index + kPagesAhead].second);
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

PageList Restorer::stale_pages() const {
  PageList pages;
  pages.reserve(stale_.size());
  for (const auto& [page, lines] : stale_) pages.push_back(page);
  return pages;
}

void Restorer::note_change(PageNumber page, LineMask lines, bool was_replaced) {
  if (sink_ != nullptr && was_replaced) sink_->note(page, kAllLines, {});
  if (log_ != nullptr) log_->note(page, lines);
  if (changed_ != nullptr) changed_->push_back(page);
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

}  // namespace abreast::checkpoint
