#include "protocol/checkpoint/shadow_log.h"

#include <algorithm>

#include "base/check.h"
#include "base/prefetch.h"

namespace abreast::checkpoint {
namespace {

// One at a time, each would waste a page on its alignment.
constexpr size_t kMostBlocksInSlab = 64;
// One for each join that may have failed since the pair parted.
constexpr size_t kMostEarlierHistories = 8;

uint64_t bit_of(PageNumber page) { return uint64_t{1} << page % 64; }

PageNumber first_of_block(PageNumber page) { return page - page % ShadowLog::Block::kPages; }

}  // namespace

LineMask ShadowLog::Block::take_unfed(PageNumber page) {
  std::atomic<LineMask>& unfed = entry(page).unfed;
  const LineMask lines =
      unfed.load(std::memory_order_acquire) == 0 ? 0 : unfed.exchange(0, std::memory_order_acquire);
  // In this order, since retire() sets the bit before it clears the lines.
  std::atomic<uint64_t>& retired = retired_word(page);
  if ((retired.load(std::memory_order_acquire) & bit_of(page)) == 0) return lines;
  retired.fetch_and(~bit_of(page));
  return kAllLines;
}

void ShadowLog::begin(uint64_t history, const Extents& extents) {
  newest_ = nullptr;
  blocks_.clear();
  slabs_.clear();
  unused_ = {};
  history_ = {.name = history};
  earlier_.clear();
  position_ = kFirstPosition;
  settled_ = 0;
  for (const auto [first, end] : extents) {
    Block* block = nullptr;
    for (PageNumber page = first; page < end; ++page) {
      if (block == nullptr || page == first_of_block(page)) block = &block_of(page);
      block->entry(page).position.store(position_, kRelaxed);
    }
  }
}

void ShadowLog::branch(uint64_t history) {
  if (earlier_.size() == kMostEarlierHistories) earlier_.erase(earlier_.begin());
  history_.end = position();
  earlier_.push_back(history_);
  history_ = {.name = history, .offset = position_ - kFirstPosition};
  settled_ = 0;
}

Extents ShadowLog::extents() const {
  Extents extents;
  for (const Block* block : blocks()) {
    for (PageNumber index = 0; index < Block::kPages; ++index) {
      if (block->has(index)) append_page(block->first_page() + index, extents);
    }
  }
  return extents;
}

ShadowLog::Block& ShadowLog::block_of(PageNumber page) {
  std::unique_ptr<Block>& block = blocks_[first_of_block(page)];
  if (!block) {
    if (unused_.empty()) {
      const size_t count = std::min(blocks_.size(), kMostBlocksInSlab);
      unused_ = {slabs_.emplace_back(std::make_unique<Block::Entries[]>(count)).get(), count};
    }
    block = std::make_unique<Block>();
    block->entries_ = unused_.data();
    unused_ = unused_.subspan(1);
    block->first_page_ = first_of_block(page);
    block->older_ = newest_.load(kRelaxed);
    newest_.store(block.get(), std::memory_order_release);
  }
  return *block;
}

ShadowLog::Block* ShadowLog::find_block(PageNumber page) const {
  const auto found = blocks_.find(first_of_block(page));
  return found == blocks_.end() ? nullptr : found->second.get();
}

void ShadowLog::forget(PageNumber page) {
  Block& block = block_of(page);
  if (block.has(page))
    block.entry(page).position.store(0, kRelaxed);  // or it would take memory again
}

PageList ShadowLog::pages_in_block(PageNumber page) const {
  PageList pages;
  const Block* block = find_block(page);
  for (PageNumber index = 0; block != nullptr && index < Block::kPages; ++index) {
    if (block->has(index)) pages.push_back(block->first_page() + index);
  }
  return pages;
}

MutableBytes ShadowLog::retire(PageNumber page) {
  Block* block = find_block(page);
  if (block == nullptr) return {};
  for (PageNumber index = 0; index < Block::kPages; ++index) {
    Block::Entry& entry = block->entry(index);
    block->retired_at_ = std::max(block->retired_at_, entry.position.exchange(0, kRelaxed));
    if (entry.unfed.load(kRelaxed) == 0) continue;
    block->retired_word(index).fetch_or(bit_of(index));
    entry.unfed = 0;
  }
  return {reinterpret_cast<uint8_t*>(block->entries_), sizeof(Block::Entries)};
}

void ShadowLog::note(PageNumber page, LineMask lines) {
  Block::Entry& entry = block_of(page).entry(page);
  entry.position.store(position_, kRelaxed);
  if (lines != 0) entry.unfed.fetch_or(lines, std::memory_order_release);
}

void ShadowLog::prefetch(PageNumber page) const {
  if (const Block* block = find_block(page)) prefetch_to_write(&block->entry(page));
}

const ShadowLog::History* ShadowLog::find_history(uint64_t name) const {
  if (name == 0) return nullptr;
  if (name == history_.name) return &history_;
  const auto found = std::ranges::find(earlier_, name, &History::name);
  return found == earlier_.end() ? nullptr : &*found;
}

bool ShadowLog::has(ShadowVersion version) const {
  const History* history = find_history(version.history);
  return history != nullptr &&
         version.position <= (history == &history_ ? position() : history->end);
}

// After switchovers each has been the receiver. The one that was so last knows of the later
// version.
ShadowVersion ShadowLog::common_ancestor(ShadowVersion others) const {
  if (!has(others)) return {};
  const uint64_t position = std::max(others.position, find_history(others.history)->agreed);
  return position == 0 ? ShadowVersion{} : ShadowVersion{others.history, position};
}

PageList ShadowLog::changed_since(ShadowVersion version) const {
  Extents all;
  for (const Block* block : blocks())
    all.push_back({block->first_page(), block->first_page() + Block::kPages});
  return changed_since(version, all);
}

PageList ShadowLog::changed_since(ShadowVersion version, const Extents& extents) const {
  ABREAST_CHECK(has(version));
  const uint64_t since = find_history(version.history)->offset + version.position;
  PageList changed;
  for (const auto [first, end] : extents) {
    const Block* block = nullptr;
    for (PageNumber page = first; page < end; ++page) {
      if (page == first || page == first_of_block(page)) block = find_block(page);
      if (block != nullptr &&
          std::max(block->entry(page).position.load(kRelaxed), block->retired_at_) > since)
        changed.push_back(page);
    }
  }
  return changed;
}

std::vector<ShadowLog::Block*> ShadowLog::blocks() const {
  std::vector<Block*> all;
  for (Block* block = newest_.load(std::memory_order_acquire); block; block = block->older_)
    all.push_back(block);
  std::ranges::sort(all, {}, &Block::first_page);
  return all;
}

}  // namespace abreast::checkpoint
