// Applies a whole log to a shadow of zeros, and a tail to any shadow.
#pragma once

#include <boost/unordered/unordered_flat_set.hpp>

#include "protocol/checkpoint/old_lines.h"
#include "protocol/store/entries.h"
#include "protocol/store/store.h"

namespace abreast::store {

class LogReader {
 public:
  // All of these must outlive it.
  LogReader(MutableBytes shadow, checkpoint::WorkerPool& pool) : shadow_(shadow), pool_(pool) {}
  // Of the checkpoint that the store has found.
  LogReader(const Store& store, MutableBytes shadow, checkpoint::WorkerPool& pool)
      : LogReader(shadow, pool) {
    open(store, store.chain());
  }

  void open(const Store& store, std::vector<Place> chain);
  bool is_done() const { return link_index_ == chain_.size(); }
  // A few MiB, for which it waits. Throws Error.
  void read_frames();
  uint64_t done_bytes() const { return log_bytes_ + (segment_ ? offset_ : 0); }
  uint64_t total_bytes() const;

  // For a log that is not on this machine's disk. These throw Error too.
  void apply_entries(Bytes entries);
  // Gives the lines that it has written, and saves them first in `old`, if given.
  std::vector<checkpoint::LinesOfPage> apply_tail(Bytes entries, checkpoint::OldLines* old);
  // Whether that very commit is among those that are applied from now on.
  void look_for(const Mark& commit) { missing_ = commit; }
  bool misses_commit() const { return missing_.has_value(); }

  // Once it is done.
  const Position& last_commit() const { return last_commit_; }
  void append_pages_not_zeros(checkpoint::PageList& pages);
  const Connections& connections() const { return connections_; }

 private:
  using PageSet = boost::unordered_flat_set<checkpoint::PageNumber>;

  void apply(const Entry& entry);
  void apply_changes();
  uint8_t* page_of(const PageLines& change) const;
  void apply_lines(const PageLines& change);
  void keep_only(const checkpoint::Extents& extents);

  const Store* store_ = nullptr;
  const MutableBytes shadow_;
  checkpoint::WorkerPool& pool_;
  std::vector<Place> chain_;
  size_t link_index_ = 0;  // in `chain_`
  std::optional<SegmentReader> segment_;
  uint64_t offset_ = 0;
  uint64_t log_bytes_ = 0;
  std::vector<PageLines> changes_;
  std::array<PageSet, checkpoint::WorkerPool::kMaxWorkers> written_;  // in the shadow, by worker
  Connections connections_;
  Position last_commit_;
  std::optional<Mark> missing_;
  bool has_tail_ = false;  // so any page of the shadow may have been written
};

}  // namespace abreast::store
