// Turns the changes of a shadow into a store's log. It runs on the thread that writes the shadow,
// so it reads only what stands still, and it leaves all waiting to the store's own thread.
//
// Invariant: the log, from the start of its last whole base, gives the shadow in every line that is
// not listed here as unwritten. An entry holds bytes, and no difference. So a base can be
// read page by page from a shadow that goes on changing, and a spare's torn copy needs only what a
// join changes in it to become a checkpoint.
//
// While few words change between frames, they go into the next at once. Beyond that only their
// lines are listed, so that one which is written again and again takes no more room.
#pragma once

#include <bitset>
#include <boost/unordered/unordered_flat_map.hpp>
#include <set>

#include "protocol/checkpoint/sink.h"
#include "protocol/store/job_queue.h"

namespace abreast::store {

class Journal final : public checkpoint::Sink {
 public:
  // Both must outlive it. It writes nothing before keep_only(), resume() or begin_tail().
  Journal(JobQueue& store, Bytes shadow) : store_(store), shadow_(shadow) {}

  // The shadow is the checkpoint that the store found, which took `log_bytes` and had
  // `connections`. If `searched` has any commit, it is the one that Store::search() found there.
  void resume(const checkpoint::Extents& extents, uint64_t log_bytes, Connections connections,
              const Reach& searched = {});
  // It writes only that log, which its caller has begun. The log lacks only the `changes`, or
  // without them everything.
  void begin_tail(uint64_t log, const checkpoint::Extents& extents,
                  const checkpoint::LineSet* changes);
  // The log had that much before it began.
  void add_log_bytes(uint64_t bytes) { log_bytes_ += bytes; }
  uint64_t log_bytes() const { return log_bytes_; }
  uint64_t image_bytes() const { return page_count_ * checkpoint::kPageBytes; }
  // What a log with a base may come to take.
  uint64_t most_whole_bytes() const;
  // A base is written though none is due, for as long as this is wanted.
  void want_base(bool wants);
  // Or none is, even if it is due.
  void forbid_base(bool forbids) { base_is_forbidden_ = forbids; }
  bool writes_base() const { return base_at_.has_value(); }
  // The log has no commit yet, or none since a base that it lacked.
  bool lacks_commit() const { return lacks_commit_ && !is_committing_; }
  // As commit(), once the manifests have been posted.
  void commit_described();

  void keep_only(const checkpoint::Extents& extents) override;
  void note(checkpoint::PageNumber page, checkpoint::LineMask lines,
            std::span<const checkpoint::WordMask> words) override;
  void commit() override;
  bool holds_shadow() const override { return is_committing_; }
  Time step(Time now) override;

 private:
  using PageNumber = checkpoint::PageNumber;
  using Kind = JobQueue::Job::Kind;
  static constexpr PageNumber kPagesInBlock = 512;

  void set_pages(const checkpoint::Extents& extents);
  void add_page(PageNumber page);
  void drop_page(PageNumber page);
  void drop_if_zeros(PageNumber page, checkpoint::LineMask changed);
  std::optional<PageNumber> next_page(PageNumber from) const;
  bool make_room_for_words();
  Time write_frame(Time now, size_t queue_bytes);
  bool follow_store();
  void try_to_commit();
  bool has_room() const { return store_.queued_bytes() < tuning_.max_queued_bytes; }
  bool has_changes() const { return !unwritten_.empty() || !entries_.empty(); }
  void write_changes();
  void begin_base(Kind kind);
  void excuse_arrears();
  uint64_t base_owed_bytes() const;
  uint64_t add_to_base(uint64_t bytes);
  uint64_t write_base(uint64_t bytes);
  void write_page(PageNumber page);
  void post(Kind kind);

  JobQueue& store_;
  const Tuning& tuning_ = store_.tuning();
  const Bytes shadow_;
  bool knows_shadow_ = false;
  std::optional<uint64_t> only_log_;
  // Those that may not be zeros, in blocks. Each note looks one up, so the order is kept apart.
  boost::unordered_flat_map<PageNumber, std::bitset<kPagesInBlock>> pages_;
  std::set<PageNumber> blocks_in_order_;
  uint64_t page_count_ = 0;

  uint64_t log_ = 0;  // see JobQueue::open_log()
  boost::unordered_flat_map<PageNumber, checkpoint::LineMask> unwritten_;
  std::deque<PageNumber> unwritten_order_;
  uint64_t unwritten_bytes_ = 0;
  size_t notes_in_step_ = 0;
  uint64_t listed_in_step_bytes_ = 0;  // while checkpoints may be left out
  Time written_at_{};
  Buffer entries_;  // of the next frame
  bool is_committing_ = false;
  bool lacks_commit_ = true;

  bool has_base_ = false;
  std::optional<PageNumber> base_at_;  // while one is being written
  uint64_t log_bytes_ = 0;             // since the last one began
  uint64_t base_bytes_ = 0;            // of those
  uint64_t arrears_bytes_ = 0;         // likewise: see excuse_arrears()
  uint64_t base_read_bytes_ = 0;
  bool base_is_early_ = false;    // want_base() has begun one
  bool base_is_put_off_ = false;  // it is written only as far as it is owed
  bool base_is_forbidden_ = false;
  Time base_due_at_{};
};

}  // namespace abreast::store
