// Says when each page of the shadow last changed, and which lines a spare has yet to be fed.
//
// A resync begins a *history*, in which the sender's deltas and hashes are counted. A switchover
// carries it on. Both replicas log each change to their shadows under the count at the message that
// carries it, or the next, so either can tell which pages may differ from a copy that is complete
// through some count. Two replicas that have parted can so tell where their shadows may differ:
// in the pages that either has changed since the last count at which they agreed.
//
// One thread writes it: whichever drives the image's sender or receiver. A feed reads it from
// another, and neither ever waits for the other.
#pragma once

#include <atomic>
#include <boost/unordered/unordered_flat_map.hpp>
#include <memory>
#include <optional>

#include "protocol/checkpoint/extent.h"

namespace abreast::checkpoint {

// A copy has this version if it equals the shadows in every page that no later message changed.
struct ShadowVersion {
  uint64_t history = 0;  // random; 0 for a copy that has no version
  uint64_t position = 0;
};

class ShadowLog {
 public:
  // An aligned run of pages. It lasts until the next begin().
  class Block {
   public:
    static constexpr PageNumber kPages = 512;

    PageNumber first_page() const { return first_page_; }
    // If not, the page is zeros.
    bool has(PageNumber page) const { return entry(page).position.load(kRelaxed) != 0; }
    // The lines that have changed since the last call. Whatever is written to the shadow is either
    // there to be read on return, or leads to its lines being given again.
    LineMask take_unfed(PageNumber page);

   private:
    friend ShadowLog;
    struct Entry {
      std::atomic<uint64_t> position;
      std::atomic<LineMask> unfed;
    };
    // Whole pages, so that their memory can be given back.
    struct alignas(kPageBytes) Entries {
      std::array<Entry, kPages> of_pages{};
    };
    static constexpr size_t kPagesInWord = 64;

    Entry& entry(PageNumber page) const { return entries_->of_pages[page % kPages]; }
    std::atomic<uint64_t>& retired_word(PageNumber page) {
      return retired_unfed_[page % kPages / kPagesInWord];
    }

    PageNumber first_page_ = 0;
    Block* older_ = nullptr;
    Entries* entries_ = nullptr;
    // What retire() has left of them: their last position, and a bit for each with unfed lines.
    uint64_t retired_at_ = 0;
    std::array<std::atomic<uint64_t>, kPages / kPagesInWord> retired_unfed_{};
  };

  // For the writer.

  // A resync is about to make the shadow zeros outside `extents`. No feed may be reading.
  void begin(uint64_t history, const Extents& extents);
  // Likewise, but the shadow stays as it is. So the last few histories' versions are still known.
  void branch(uint64_t history);
  // The pages of the shadow that may not be zeros.
  Extents extents() const;
  uint64_t position() const { return position_ - history_.offset; }
  void advance(uint64_t messages = 1) { position_ += messages; }
  // The shadow's page has changed by the present position. A backup says in which lines.
  void note(PageNumber page, LineMask lines = 0);
  // It will soon be noted.
  void prefetch(PageNumber page) const;
  // The shadow's page is zeros, and it doesn't matter since when.
  void forget(PageNumber page);
  // Of the block that has `page`: those of its pages that may not be zeros.
  PageList pages_in_block(PageNumber page) const;
  // That whole block of the shadow is zeros. Gives the memory of its entries, which are now zeros
  // too, for the caller to give back. So addresses that a server has left cost nearly nothing.
  MutableBytes retire(PageNumber page);
  // This shadow is now as the sender's was at the present position, and no missed page is owed.
  void settle() { settled_.store(position(), std::memory_order_release); }
  // The same, in every page: the resync is over. Only a receiver can know that.
  void agree() { history_.agreed = position(); }
  // The last such version. Its position is 0 if there was none.
  ShadowVersion agreed() const { return {history_.name, history_.agreed}; }
  // The version that the present history began with. Only what is noted after advance() is later.
  ShadowVersion first_version() const { return {history_.name, kFirstPosition}; }
  // The last version that both shadows had, given the other's agreed(). It may be no version.
  ShadowVersion common_ancestor(ShadowVersion others) const;
  // Whether that version is from this history, or one that it has branched from.
  bool has(ShadowVersion version) const;
  // Those of `extents` in which a copy of such a version may differ from the shadow.
  PageList changed_since(ShadowVersion version, const Extents& extents) const;
  // All such pages, with those that have become zeros.
  PageList changed_since(ShadowVersion version) const;

  // For a feed.

  // All changes up to this version have been noted.
  ShadowVersion settled() const {
    return {history_.name, settled_.load(std::memory_order_acquire)};
  }
  std::vector<Block*> blocks() const;  // in order

 private:
  static constexpr auto kRelaxed = std::memory_order_relaxed;
  static constexpr uint64_t kFirstPosition = 1;

  // Entries and `position_` count on through a branch. Versions count from their history's start.
  struct History {
    uint64_t name = 0;
    uint64_t offset = 0;  // of the first kind of count over the second
    uint64_t agreed = 0;
    uint64_t end = 0;  // its last position, once it has been branched from
  };

  const History* find_history(uint64_t name) const;
  Block& block_of(PageNumber page);
  Block* find_block(PageNumber page) const;

  History history_;
  std::vector<History> earlier_;
  uint64_t position_ = kFirstPosition;
  std::atomic<uint64_t> settled_ = 0;
  boost::unordered_flat_map<PageNumber, std::unique_ptr<Block>> blocks_;  // by their first pages
  std::atomic<Block*> newest_ = nullptr;
  std::vector<std::unique_ptr<Block::Entries[]>> slabs_;
  std::span<Block::Entries> unused_;  // of the last slab
};

}  // namespace abreast::checkpoint
