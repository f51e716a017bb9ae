// With storage.mode = "fsync": how far a pair's output may run ahead of its commits.
//
// Invariant: output leaves ahead of the last cleared commit only if the server has not synced in
// between, and that commit and every later cut say that they may be outrun. So a recovery that
// finds such a commit starts the server anew on its files, and any other has all that clients were
// told. journal/answers-wait-for-the-servers-syncs.md
#pragma once

#include <algorithm>
#include <cstdint>
#include <deque>

namespace abreast::replica {

class SyncPoints {
 public:
  // Whether output may run ahead at all. Once it may again, that takes another commit.
  void allow(bool is_allowed) {
    is_allowed_ = is_allowed;
    if (!is_allowed) is_on_ = false;
  }
  // Says whether that commit may be outrun.
  bool on_cut(uint64_t batch) {
    if (!is_on_) {
      first_ = batch;
      awaited_.clear();
    }
    return last_cut_says_so_ = is_on_ = is_allowed_;
  }
  // An operator's order counts as a sync.
  void on_consumed(uint64_t batch, bool has_synced) {
    consumed_ = batch;
    if (is_on_ && has_synced) awaited_.push_back(batch);
  }

  // The batch through which output may leave once the twins agree on it, or 0.
  uint64_t open_through(uint64_t cleared) {
    while (!awaited_.empty() && awaited_.front() <= cleared) awaited_.pop_front();
    if (!is_on_ || cleared < first_) return 0;
    return awaited_.empty() ? consumed_ : std::min(consumed_, awaited_.front() - 1);
  }
  // No output needs a later commit than that of this batch.
  bool needs_nothing_after(uint64_t batch) const {
    return is_on_ && first_ <= batch && (awaited_.empty() || awaited_.back() <= batch);
  }
  // A commit should say that it can't be outrun any more.
  bool wants_cut() const { return last_cut_says_so_ && !is_allowed_; }

 private:
  bool is_allowed_ = false;
  bool is_on_ = false;  // since the cut at `first_`
  bool last_cut_says_so_ = false;
  uint64_t first_ = 0;
  uint64_t consumed_ = 0;
  std::deque<uint64_t> awaited_;  // batches with syncs. Input stops while output is held
};

}  // namespace abreast::replica
