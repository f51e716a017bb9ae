// Applies the log of the checkpoint that a store has found to a shadow of zeros.
#pragma once

#include <boost/unordered/unordered_flat_set.hpp>

#include "protocol/store/entries.h"
#include "protocol/store/store.h"

namespace abreast::store {

class LogReader {
 public:
  // All of these must outlive it.
  LogReader(const Store& store, MutableBytes shadow, checkpoint::WorkerPool& pool)
      : store_(store), shadow_(shadow), pool_(pool) {}

  bool is_done() const { return link_index_ == chain_.size(); }
  // A few MiB, for which it waits. Throws Error.
  void read_frames();
  uint64_t done_bytes() const { return log_bytes_ + (segment_ ? offset_ : 0); }
  uint64_t total_bytes() const;

  // Once it is done.
  void append_pages_not_zeros(checkpoint::PageList& pages);
  const Connections& connections() const { return connections_; }

 private:
  using PageSet = boost::unordered_flat_set<checkpoint::PageNumber>;

  void apply(const Entry& entry);
  void apply_changes();
  void apply_lines(const PageLines& change);
  void keep_only(const checkpoint::Extents& extents);

  const Store& store_;
  const MutableBytes shadow_;
  checkpoint::WorkerPool& pool_;
  const std::vector<Place> chain_ = store_.chain();
  size_t link_index_ = 0;  // in `chain_`
  std::optional<SegmentReader> segment_;
  uint64_t offset_ = 0;
  uint64_t log_bytes_ = 0;
  std::vector<PageLines> changes_;
  std::array<PageSet, checkpoint::WorkerPool::kMaxWorkers> written_;  // in the shadow, by worker
  Connections connections_;
};

}  // namespace abreast::store
