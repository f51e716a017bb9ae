#include "protocol/store/log_reader.h"

#include <algorithm>

namespace abreast::store {

using checkpoint::Extents;
using checkpoint::kPageBytes;
using checkpoint::PageNumber;

// Workers that faulted in pages of one page table would wait for its lock.
static size_t worker_of(PageNumber page) {
  constexpr PageNumber kPagesInTable = 512;
  return page / kPagesInTable % checkpoint::WorkerPool::kMaxWorkers;
}

void LogReader::open(const Store& store, std::vector<Place> chain) {
  store_ = &store;
  chain_ = std::move(chain);
}

uint64_t LogReader::total_bytes() const {
  uint64_t bytes = 0;
  for (const Place& place : chain_) bytes += place.offset;
  return bytes;
}

void LogReader::read_frames() {
  const Place& end = chain_[link_index_];
  if (!segment_) {
    segment_.emplace(store_->read_segment(end.segment));
    offset_ = kBlockBytes;
  }
  if (offset_ >= end.offset) {
    log_bytes_ += end.offset;
    segment_.reset();
    ++link_index_;
    return;
  }
  for (const SegmentReader::Frame& frame : segment_->read_some(offset_, end.offset, pool_)) {
    for (Reader body(frame.body); !body.done();) apply(take_entry(body));
    offset_ = frame.end;
  }
  apply_changes();
}

void LogReader::apply_entries(Bytes entries) {
  for (Reader body(entries); !body.done();) apply(take_entry(body));
  apply_changes();
}

// If it throws, it has written nothing.
std::vector<checkpoint::LinesOfPage> LogReader::apply_tail(Bytes entries,
                                                           checkpoint::OldLines* old) {
  has_tail_ = true;
  for (Reader body(entries); !body.done();) {
    const Entry entry = take_entry(body);
    if (entry.tag == Tag::kKeepOnly)
      throw Unusable(Condition::kTooNew, "A later release wrote the tail.");
    apply(entry);
  }
  std::vector<checkpoint::LinesOfPage> written;
  written.reserve(changes_.size());
  for (const PageLines& change : changes_) {
    const uint8_t* page = page_of(change);
    written.push_back(
        {change.page, change.tag == Tag::kPage ? checkpoint::kAllLines : change.lines});
    if (old != nullptr) old->save(change.page, written.back().lines, page);
  }
  apply_changes();
  return written;
}

void LogReader::apply(const Entry& entry) {
  switch (entry.tag) {
    case Tag::kLines:
    case Tag::kPage:
    case Tag::kWords:
      changes_.push_back(lines_in(entry));
      return;
    case Tag::kKeepOnly:
      apply_changes();
      return keep_only(all_in<checkpoint::Extent>(entry));
    case Tag::kCommit: {
      const Mark mark = commit_in(entry).mark;
      last_commit_ = mark.position;
      if (missing_ && missing_->position == mark.position && missing_->stamp_ns == mark.stamp_ns)
        missing_.reset();
      return;
    }
    case Tag::kSealed:
      throw Unusable(Condition::kTooNew, "It has entries that only a keeper's log may have.");
    case Tag::kClearTable:
      connections_ = {};
      return;
    case Tag::kResets:
      for (const Reset& reset : all_in<Reset>(entry)) connections_.add(reset);
      return;
    case Tag::kRows:
      for (const Row& row : all_in<Row>(entry)) apply_row(row, connections_.table);
      return;
    default:
      return;
  }
}

void LogReader::apply_changes() {
  pool_.run(changes_.size(), [&](checkpoint::Share share) {
    for (const PageLines& change : changes_) {
      if (share.has(worker_of(change.page))) apply_lines(change);
    }
  });
  changes_.clear();
}

uint8_t* LogReader::page_of(const PageLines& change) const {
  if (change.page >= shadow_.size() / kPageBytes)
    throw Error("The stored image is larger than this guest's.");
  return &shadow_[change.page * kPageBytes];
}

void LogReader::apply_lines(const PageLines& change) {
  uint8_t* page = page_of(change);
  PageSet& written = written_[worker_of(change.page)];
  if (change.tag == Tag::kPage && (has_tail_ || written.contains(change.page)))
    std::memset(page, 0, kPageBytes);
  if (change.lines != 0) written.insert(change.page);
  change.write_to(page);
}

void LogReader::keep_only(const Extents& extents) {
  auto clear_if_outside = [&](PageNumber page) {
    const auto next = std::ranges::upper_bound(extents, page, {}, &checkpoint::Extent::end);
    const bool is_kept = next != extents.end() && next->first <= page;
    if (!is_kept) std::memset(&shadow_[page * kPageBytes], 0, kPageBytes);
    return !is_kept;
  };
  for (PageSet& written : written_) erase_if(written, clear_if_outside);
}

void LogReader::append_pages_not_zeros(checkpoint::PageList& pages) {
  pool_.run(written_.front().size(), [&](checkpoint::Share share) {
    for (size_t worker = share.worker; worker < written_.size(); worker += share.workers) {
      erase_if(written_[worker],
               [&](PageNumber page) { return checkpoint::is_zeros(&shadow_[page * kPageBytes]); });
    }
  });
  for (const PageSet& written : written_) pages.insert(pages.end(), written.begin(), written.end());
  written_ = {};
}

}  // namespace abreast::store
