#include "protocol/store/journal.h"

#include "protocol/store/entries.h"

namespace abreast::store {
namespace {

using checkpoint::Extents;
using checkpoint::kPageBytes;
using checkpoint::LineMask;

// A spare has no checkpoints to wait for.
constexpr Duration kWriteChangesEvery = 100ms;
constexpr Duration kLookForRoomEvery = 500us;
constexpr Duration kLookForLogEvery = 50ms;
// What no client waits for keeps the queue this short, in frames.
constexpr size_t kBackgroundFrames = 4;
constexpr size_t kMaxPagesInStep = 256;
constexpr size_t kPacedPartsInFrame = 8;
constexpr size_t kNotesInLongBurst = 1024;
constexpr size_t kWordsFillOneInFrame = 2;
// So the log grows by at most half an image while a base is written.
constexpr uint64_t kBaseBytesForEachOther = 2;
// A disk that is catching up then gains on the changes, in a compaction too.
constexpr uint64_t kWrittenForEachListed = kBaseBytesForEachOther + 2;
constexpr std::array<uint8_t, kPageBytes> kZeros{};

}  // namespace

void Journal::resume(const Extents& extents, uint64_t log_bytes, Connections connections,
                     const Reach& searched) {
  set_pages(extents);
  log_ = store_.open_log();
  has_base_ = true;
  log_bytes_ = log_bytes;
  store_.post({.kind = Kind::kResumeLog,
               .log = log_,
               .connections = std::move(connections),
               .reach = searched});
}

void Journal::begin_tail(uint64_t log, const Extents& extents, const checkpoint::LineSet* changes) {
  set_pages(extents);
  only_log_ = log_ = log;
  if (changes == nullptr) return begin_base(Kind::kBeginLog);
  has_base_ = true;
  for (const auto& [page, lines] : *changes) note(page, lines, {});
}

// The last base and the next, each with half an image of changes, and some to spare.
uint64_t Journal::most_whole_bytes() const {
  return page_count_ * kPageBytes * 13 / 4 + tuning_.slack_bytes;
}

// No answer waits for such a base, until the log has grown by half an image.
void Journal::want_base(bool wants) {
  base_is_put_off_ = !wants && base_is_early_ && base_at_;
  if (!wants || base_at_ || base_is_early_ || base_is_forbidden_ || log_ == 0) return;
  begin_base(Kind::kBeginBase);
  base_is_early_ = true;
  arrears_bytes_ = page_count_ * kPageBytes / 2;
}

void Journal::keep_only(const Extents& extents) {
  is_committing_ = false;
  set_pages(extents);
  if (log_ == 0) return;
  append_entry(entries_, Tag::kKeepOnly, bytes_of_all(extents));
  post(Kind::kAppend);
}

void Journal::set_pages(const Extents& extents) {
  knows_shadow_ = true;
  pages_.clear();
  blocks_in_order_.clear();
  page_count_ = 0;
  for (const auto [first, end] : extents) {
    for (PageNumber page = first; page < end; ++page) add_page(page);
  }
}

void Journal::add_page(PageNumber page) {
  const auto [block, is_new] = pages_.try_emplace(page / kPagesInBlock);
  if (is_new) blocks_in_order_.insert(block->first);
  auto bit = block->second[page % kPagesInBlock];
  page_count_ += bit ? 0 : 1;
  bit = true;
}

void Journal::drop_page(PageNumber page) {
  const auto block = pages_.find(page / kPagesInBlock);
  if (block == pages_.end() || !block->second[page % kPagesInBlock]) return;
  block->second.reset(page % kPagesInBlock);
  --page_count_;
  if (block->second.any()) return;
  blocks_in_order_.erase(block->first);
  pages_.erase(block);
}

// A compaction is due by the count of pages, so one that has been freed must leave it at once.
// A line that has changed is read anyway, and is seldom zeros.
void Journal::drop_if_zeros(PageNumber page, LineMask changed) {
  const uint8_t* bytes = &shadow_[page * kPageBytes];
  if (std::memcmp(bytes + std::countr_zero(changed) * kLineBytes, kZeros.data(), kLineBytes) == 0 &&
      checkpoint::is_zeros(bytes))
    drop_page(page);
}

std::optional<checkpoint::PageNumber> Journal::next_page(PageNumber from) const {
  for (auto each = blocks_in_order_.lower_bound(from / kPagesInBlock);
       each != blocks_in_order_.end(); ++each) {
    const PageNumber first = *each * kPagesInBlock;
    const auto& block = pages_.at(*each);
    for (PageNumber index = std::max(from, first) - first; index < kPagesInBlock; ++index) {
      if (block[index]) return first + index;
    }
  }
  return std::nullopt;
}

void Journal::note(PageNumber page, LineMask lines, std::span<const checkpoint::WordMask> words) {
  is_committing_ = false;
  if (lines == 0) return;
  add_page(page);
  if (log_ == 0) return;
  ++notes_in_step_;
  if (!words.empty() && lines != checkpoint::kAllLines && has_base_ && make_room_for_words()) {
    append_words(entries_, page, lines, words, &shadow_[page * kPageBytes]);
    return drop_if_zeros(page, lines);
  }
  const auto [entry, is_new] = unwritten_.try_emplace(page);
  if (is_new) unwritten_order_.push_back(page);
  LineMask& unwritten = entry->second;
  const size_t listed_bytes = std::popcount(lines & ~unwritten) * kLineBytes;
  unwritten_bytes_ += listed_bytes;
  if (has_base_ && !store_.insists()) listed_in_step_bytes_ += listed_bytes;
  unwritten |= lines;
}

// A long burst names few pages twice, so a list of its lines would save nothing.
bool Journal::make_room_for_words() {
  if (entries_.size() < tuning_.frame_bytes / kWordsFillOneInFrame) return true;
  if (notes_in_step_ < kNotesInLongBurst || store_.queued_bytes() > tuning_.max_queued_bytes / 2)
    return false;
  post(Kind::kAppend);
  return true;
}

void Journal::commit() {
  is_committing_ = false;
  if (store_.post_manifests()) return commit_described();
  follow_store();
}

void Journal::commit_described() {
  is_committing_ = true;
  follow_store();
  try_to_commit();
}

// A thread that is always busy may note far more than a frame between two steps.
Time Journal::step(Time now) {
  notes_in_step_ = 0;
  const uint64_t owed_frames =
      std::exchange(listed_in_step_bytes_, 0) * kWrittenForEachListed / tuning_.frame_bytes;
  const size_t queue_bytes = (kBackgroundFrames + owed_frames) * tuning_.frame_bytes;
  Time next = write_frame(now, queue_bytes);
  for (uint64_t frame = 0; frame < owed_frames && next <= now; ++frame)
    next = write_frame(now, queue_bytes);
  return next;
}

// What no client waits for is written only while less than `queue_bytes` is queued.
Time Journal::write_frame(Time now, size_t queue_bytes) {
  const bool has_log = follow_store();
  if (is_committing_) try_to_commit();
  if (!has_log) return now + kLookForLogEvery;
  if (!base_at_ && !base_is_forbidden_ &&
      log_bytes_ > page_count_ * kPageBytes * 3 / 2 + tuning_.slack_bytes)
    begin_base(Kind::kBeginBase);
  // A smaller debt is paid within the next commit's frame.
  if (base_owed_bytes() >= tuning_.frame_bytes && has_room()) {
    write_base(base_owed_bytes());
    return now;
  }
  if (store_.queued_bytes() >= queue_bytes || !has_room() ||
      (has_base_ && store_.has_too_many_jobs()))
    return now + kLookForRoomEvery;
  if (!has_changes()) written_at_ = now;
  // A first base would only write those pages again.
  if (has_base_ &&
      (unwritten_bytes_ >= tuning_.frame_bytes || now >= written_at_ + kWriteChangesEvery)) {
    write_changes();
    excuse_arrears();
    if (!entries_.empty()) post(Kind::kAppend);
    return now;
  }
  // Only a compaction is paced. Until there is a first base no checkpoint can be saved, and until a
  // keeper has one the state is whole on only one machine that runs.
  const bool paces_base = base_at_ && !base_is_put_off_;
  if (paces_base && now >= base_due_at_) {
    const bool compacts = has_base_ && !base_is_early_;
    const uint64_t bytes =
        write_base(compacts ? tuning_.frame_bytes / kPacedPartsInFrame : UINT64_MAX);
    base_due_at_ = now + Duration(compacts ? 1s : 0s) * bytes / tuning_.base_bytes_per_second;
    if (is_committing_) return now;  // that may have been the last part
  }
  return std::min(paces_base && base_at_ ? base_due_at_ : Time::max(),
                  has_changes() ? written_at_ + kWriteChangesEvery : Time::max());
}

// Says whether there is a log to write to. After a failure there is another, which needs a base.
bool Journal::follow_store() {
  uint64_t log = knows_shadow_ ? store_.open_log() : 0;
  if (log != only_log_.value_or(log)) log = 0;
  if (std::exchange(log_, log) == log) return log != 0;
  entries_.clear();
  unwritten_ = {};
  unwritten_order_ = {};
  unwritten_bytes_ = 0;
  has_base_ = false;
  base_at_.reset();
  if (log != 0) begin_base(Kind::kBeginLog);
  return log != 0;
}

void Journal::try_to_commit() {
  const bool is_behind = !has_base_ || store_.has_too_many_jobs() ||
                         store_.queued_bytes() + unwritten_bytes_ > tuning_.max_queued_bytes;
  if (log_ == 0 || (is_behind && !store_.insists())) {
    is_committing_ = false;
    return;
  }
  while (has_base_ && has_room()) {
    const uint64_t owed_bytes = base_owed_bytes();
    if (owed_bytes >= tuning_.frame_bytes) {
      write_base(owed_bytes);
      continue;
    }
    if (owed_bytes > 0) add_to_base(owed_bytes);
    write_changes();
    is_committing_ = !unwritten_.empty();
    post(is_committing_ ? Kind::kAppend : Kind::kCommit);
    if (!is_committing_) return;
  }
}

void Journal::write_changes() {
  for (; !unwritten_order_.empty() && entries_.size() < tuning_.frame_bytes;
       unwritten_order_.pop_front()) {
    const PageNumber page = unwritten_order_.front();
    const auto found = unwritten_.find(page);
    const LineMask lines = found->second;
    unwritten_.erase(found);
    unwritten_bytes_ -= std::popcount(lines) * kLineBytes;
    if (lines == 0) continue;
    const uint8_t* bytes = &shadow_[page * kPageBytes];
    if (lines == checkpoint::kAllLines) {
      append_lines(entries_, Tag::kPage, page, checkpoint::differing_lines(bytes, kZeros.data()),
                   bytes);
    } else {
      append_lines(entries_, Tag::kLines, page, lines, bytes);
    }
    drop_if_zeros(page, lines);
  }
}

void Journal::begin_base(Kind kind) {
  if (!entries_.empty()) post(Kind::kAppend);
  post(kind);
  base_at_ = 0;
  base_is_put_off_ = false;
  log_bytes_ = base_bytes_ = arrears_bytes_ = base_read_bytes_ = 0;
}

// The guest may write as much as the disk that counts can take. A disk like it catches up only by
// putting its base off, which costs it at most half an image of room in each.
void Journal::excuse_arrears() {
  const bool is_behind = unwritten_bytes_ > tuning_.max_queued_bytes / 4 && !store_.insists();
  if (is_behind && arrears_bytes_ < page_count_ * kPageBytes / 2) arrears_bytes_ += entries_.size();
}

uint64_t Journal::base_owed_bytes() const {
  const uint64_t other_bytes = log_bytes_ - base_bytes_;
  const uint64_t due_bytes =
      base_at_ ? kBaseBytesForEachOther * (other_bytes - std::min(other_bytes, arrears_bytes_)) : 0;
  return due_bytes - std::min(due_bytes, base_read_bytes_);
}

uint64_t Journal::write_base(uint64_t bytes) {
  const uint64_t other_bytes = log_bytes_ - base_bytes_ + entries_.size();
  const uint64_t read_bytes = add_to_base(bytes);
  if (!entries_.empty()) post(Kind::kAppend);
  base_bytes_ = log_bytes_ - other_bytes;
  return read_bytes;
}

// Reads about so much of the shadow, but for one frame at most. Says how much that was.
uint64_t Journal::add_to_base(uint64_t bytes) {
  const uint64_t most_bytes = std::min<uint64_t>(bytes, kMaxPagesInStep * kPageBytes);
  std::optional<PageNumber> page = next_page(base_at_.value_or(0));
  const size_t other_bytes = entries_.size();
  uint64_t read_bytes = 0;
  for (; page && entries_.size() < tuning_.frame_bytes && read_bytes < most_bytes;
       page = next_page(*page + 1)) {
    write_page(*page);
    read_bytes += kPageBytes;
  }
  base_bytes_ += entries_.size() - other_bytes;
  base_read_bytes_ += read_bytes;
  base_at_ = page;
  if (!page) {
    if (!entries_.empty()) post(Kind::kAppend);
    post(Kind::kEndBase);
    has_base_ = true;
  }
  return read_bytes;
}

// A page of zeros needs no entry. If the log has given it other bytes since the base began, the
// lines that cleared it have been noted.
void Journal::write_page(PageNumber page) {
  const uint8_t* bytes = &shadow_[page * kPageBytes];
  if (const LineMask lines = checkpoint::differing_lines(bytes, kZeros.data())) {
    if (const auto found = unwritten_.find(page); found != unwritten_.end())
      unwritten_bytes_ -= std::popcount(std::exchange(found->second, 0)) * kLineBytes;
    return append_lines(entries_, Tag::kPage, page, lines, bytes);
  }
  drop_page(page);
}

void Journal::post(Kind kind) {
  if (kind == Kind::kAppend || kind == Kind::kCommit)
    log_bytes_ += (entries_.size() / kBlockBytes + 1) * kBlockBytes;
  if (kind == Kind::kCommit || kind == Kind::kEndBase) lacks_commit_ = kind == Kind::kEndBase;
  const size_t bytes = entries_.size();
  store_.post({.kind = kind, .log = log_, .entries = std::exchange(entries_, {})});
  // The next is much like it, and growing from nothing would copy it several times.
  entries_.reserve(std::min(bytes + bytes / 2, tuning_.frame_bytes));
}

}  // namespace abreast::store
