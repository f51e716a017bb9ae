#include "protocol/store/writer.h"

#include <algorithm>
#include <utility>

#include "base/check.h"
#include "protocol/store/entries.h"

namespace abreast::store {

// `abreast save` has them all open at once.
constexpr uint64_t kSegmentsInLargeStore = 64;
// A service that has committed less gains too little for the zeros that a new blank takes.
constexpr uint64_t kBlanksFromOneInSegment = 4;

Writer::Writer(Disk& disk, const Key& key, const Described& described, uint64_t lineage,
               const Survey& found, uint64_t segment_bytes, bool keeps_way_back)
    : disk_(disk),
      key_(key),
      described_(described),
      lineage_(lineage),
      segment_bytes_(segment_bytes),
      committed_{found.commit, found.chain.empty() ? 0 : found.chain.front().segment,
                 found.found.mark.position},
      kept_through_(found.commit.segment) {
  for (uint64_t number : found.segments) {
    sizes_[number] = disk.size(SegmentName{lineage, number}.text());
    last_number_ = number;
  }
  // How far the last process had cleared is not known, so all that it has left stays for now.
  if (keeps_way_back) {
    way_back_.push_back({.first_segment = sizes_.empty() ? 0 : sizes_.begin()->first});
    if (!found.chain.empty()) note_synced();
  }
  if (found.found.condition == Condition::kDamaged) kept_through_ = last_number_;
  last_number_ = std::max(last_number_, kept_through_);
  disk.keep_blanks(0, most_blank_bytes());
  // The last process may have ended between its write and its sync.
  if (!found.chain.empty()) disk.sync(SegmentName{lineage, found.commit.segment}.text());
}

void Writer::begin_base(bool continues) {
  if (!continues) whole_base_ = 0;
  sync();
  open_segment(continues ? segment_.value().end() : Place{});
  next_base_ = last_number_;
  append_connections(unwritten_, described_.connections);
  remove_needless();
}

void Writer::end_base() {
  whole_base_ = std::exchange(next_base_, 0);
  remove_needless();
}

void Writer::resume() {
  open_segment(committed_.place);
  whole_base_ = committed_.first_segment;
  next_base_ = 0;
}

void Writer::resume_from(const Survey& earlier) {
  ABREAST_CHECK(!earlier.chain.empty());
  open_segment(earlier.commit);
  whole_base_ = earlier.chain.front().segment;
  next_base_ = 0;
}

// A commit of another epoch may be of a history that has ended, whatever its position.
bool Writer::pin_cleared(const Position& commit) {
  const auto cleared =
      std::find_if(way_back_.rbegin(), way_back_.rend(),
                   [&](const Committed& each) { return each.position.leads_to(commit); });
  if (way_back_.rend() - cleared <= 1) return false;
  way_back_.erase(way_back_.begin(), cleared.base() - 1);
  remove_needless();
  return true;
}

void Writer::note_synced() {
  if (way_back_.empty()) return;
  const Committed& last = way_back_.back();
  if (last.first_segment != committed_.first_segment ||
      !last.position.leads_to(committed_.position))
    way_back_.push_back(committed_);
}

uint64_t Writer::first_kept_segment() const {
  uint64_t first = committed_.first_segment;
  for (const Committed& each : way_back_) first = std::min(first, each.first_segment);
  return first;
}

void Writer::abandon() {
  // A commit whose sync has failed may be on the disk all the same, and would then be the last.
  if (std::exchange(unsynced_commit_, std::nullopt)) kept_through_ = last_number_;
  segment_.reset();
  unwritten_.clear();
  whole_base_ = next_base_ = 0;
  remove_needless();
}

void Writer::describe(const Manifest& manifest) {
  if (!is_open()) return;
  if (manifest.description) append_description(unwritten_, *manifest.description);
  append_manifest(unwritten_, manifest);
}

void Writer::append(Buffer& entries) {
  prepare_frame(entries);
  write(entries);
}

void Writer::prepare_frame(Buffer& entries) {
  // Not between a commit and its sync, of which the caller must hear.
  if (!unsynced_commit_ && segment_is_full(entries.size() + unwritten_.size())) {
    sync();
    open_segment(segment_.value().end());
  }
  abreast::append(entries, unwritten_);
  unwritten_.clear();
}

void Writer::commit(Buffer& entries, const Mark& mark, const Descent& descent) {
  ABREAST_CHECK(can_commit());
  prepare_frame(entries);
  append_commit(entries, {mark, whole_base_}, descent);
  committed_bytes_ += std::max(entries.size(), kBlockBytes);
  write(entries);
  unsynced_commit_ = {segment_.value().end(), whole_base_, mark.position};
}

void Writer::sync() {
  if (segment_) segment_->sync();
  if (!unsynced_commit_) return;
  committed_ = *unsynced_commit_;
  unsynced_commit_.reset();
  kept_through_ = committed_.place.segment;
  note_synced();
  remove_needless();
}

void Writer::check_segments() const {
  if (whole_base_ == 0) return;
  for (auto each = sizes_.lower_bound(whole_base_); each != sizes_.end(); ++each)
    disk_.size(SegmentName{lineage_, each->first}.text());
}

uint64_t Writer::stored_bytes() const { return segments_bytes() + disk_.blank_bytes(); }

uint64_t Writer::segments_bytes() const {
  uint64_t bytes = 0;
  for (const auto& [number, size] : sizes_) bytes += size;
  return bytes;
}

uint64_t Writer::log_bytes() const {
  uint64_t bytes = 0;
  const uint64_t first = is_open() ? whole_base_ : committed_.first_segment;
  for (auto each = sizes_.lower_bound(first); each != sizes_.end(); ++each) bytes += each->second;
  return bytes;
}

uint64_t Writer::usual_segment_bytes() const {
  return std::max(segment_bytes_, segments_bytes() / kSegmentsInLargeStore);
}

// About what a compaction frees, and the next will need.
uint64_t Writer::most_blank_bytes() const {
  const uint64_t used = segments_bytes();
  return std::min(used + 2 * usual_segment_bytes(), room_bytes_ - std::min(room_bytes_, used));
}

// A file grows only while there is no blank to go on in.
bool Writer::segment_is_full(size_t next_bytes) const {
  const uint64_t end = segment_.value().end().offset;
  return end > kBlockBytes && end + next_bytes + kBlockBytes > sizes_.at(last_number_) &&
         (end >= usual_segment_bytes() || disk_.blank_bytes() > 0);
}

// Each segment has the description, so that a survey need read no other.
void Writer::open_segment(const Place& previous) {
  const SegmentLinks links{previous, committed_.place};
  sizes_[++last_number_] = kBlockBytes;
  const SegmentName name{lineage_, last_number_};
  segment_.emplace(disk_, key_, name, links);
  sizes_[last_number_] = disk_.size(name.text());
  append_description(unwritten_, described_.description);
}

void Writer::write(Buffer& entries) {
  SegmentWriter& segment = segment_.value();
  const uint64_t before = segment.end().offset;
  Bytes left = entries;
  do {
    const size_t bytes = first_frame_bytes(left);
    segment.append(left.first(bytes));
    left = left.subspan(bytes);
  } while (!left.empty());
  entries.clear();
  written_bytes_ += segment.end().offset - before;
  sizes_[last_number_] = std::max(sizes_[last_number_], segment.end().offset);
}

void Writer::remove_needless() {
  const uint64_t log_begins = !is_open() ? UINT64_MAX : whole_base_ != 0 ? whole_base_ : next_base_;
  const uint64_t first_kept = first_kept_segment();
  for (auto each = sizes_.begin(); each != sizes_.end();) {
    const uint64_t number = each->first;
    if (number >= log_begins || (number >= first_kept && number <= kept_through_)) {
      ++each;
      continue;
    }
    disk_.remove(SegmentName{lineage_, number}.text());
    each = sizes_.erase(each);
  }
  const bool is_busy = committed_bytes_ >= segment_bytes_ / kBlanksFromOneInSegment;
  disk_.keep_blanks(is_busy ? std::min(committed_bytes_ / 2, usual_segment_bytes()) : 0,
                    most_blank_bytes());
}

}  // namespace abreast::store
