// A machine's store: the service's last checkpoint, on its disk.
//
// It is a redo log of the lines that change in the shadow, with a commit after each checkpoint. Now
// and then the log is given every page anew, which is called a base, and what came before that is
// removed. journal/a-redo-log-of-the-shadow.md says why.
//
// Three threads meet here, and only the last ever waits for the disk: the node's, the image's (see
// Journal and Loader), and the one that calls step().
#pragma once

#include "protocol/store/job_queue.h"
#include "protocol/store/saved_state.h"

namespace abreast::store {

class Store final : public JobQueue {
 public:
  // `disk` must outlive it. `on_work` is called when step() has more to do.
  Store(
      Disk& disk, const Key& key, Tuning tuning = {}, std::function<void()> on_work = [] {});
  ~Store() override;

  // For the node's thread.

  // Ends the log, and surveys `lineage`. Later logs are of that. The `ended` lineages may be the
  // service's second copy, so they are removed only once this disk has a checkpoint of `lineage`.
  void open(uint64_t lineage, std::vector<uint64_t> ended = {});
  // Two replicas hold `lineage`, or with 0, none. A disk that isn't writing it, as on a spare or
  // for want of room, then needn't keep the ended lineages either.
  void note_paired(uint64_t lineage);
  // From the next open() on, earlier commits stay until pin_cleared() has passed them.
  void keep_way_back() { keeps_way_back_ = true; }
  void pin_cleared(const Position& commit);
  void insist(bool insists) { insists_ = insists; }
  Status status() const;
  // Rises whenever status() changes.
  uint64_t changes() const { return changes_; }

  // For the image's thread.

  bool insists() const override { return insists_; }
  // What the last open() found. Its segments stay until a later checkpoint has been synced.
  std::vector<Place> chain() const;
  // Looks for a tail's base, as survey_base() does. take_search() soon gives what was found, and a
  // log that is resumed with that reach goes on from there.
  void search(const Reach& reach);
  std::optional<Survey> take_search();
  SegmentReader read_segment(uint64_t number) const;
  // The checkpoint that was found has turned out to be unusable.
  void condemn(const Unusable& error);
  void note_unfit_tail(const Position& last);

  // For the disk's thread. It writes or syncs once, and says when to call again at the latest.
  Time step(Time now);
  // Is called within step(), while that checkpoint's segments are still there.
  std::function<void(const SavedState&)> on_saved = [](const SavedState&) {};

 private:
  void count_taken(const Job& job);
  void run(Job& job);
  void take_manifest(const Manifest& manifest);
  void search_now(const Reach& reach);
  void follow_pin();
  void open_now(const Job& job);
  void find_ended(const Job& job);
  bool is_second_copy() const;
  void remove_ended();
  void sync();
  void fail(const Error& error, Time now);
  void publish(const std::function<void(Status&)>& change);

  Disk& disk_;
  Key key_;

  // `mutex_` guards these.
  Status status_;
  std::vector<Place> chain_;
  std::optional<std::pair<Place, Found>> condemned_;  // a survey would take it for whole
  uint64_t lineage_ = 0;
  size_t opens_queued_ = 0;
  std::optional<Survey> search_;
  size_t searches_queued_ = 0;
  Position cleared_;

  std::atomic<bool> keeps_way_back_ = false;
  std::atomic<bool> awaits_pin_ = false;  // which would free segments
  std::atomic<uint64_t> changes_ = 0;
  std::atomic<bool> insists_ = false;
  std::atomic<uint64_t> paired_lineage_ = 0;

  // The disk's thread's alone.
  std::optional<Writer> writer_;
  std::optional<Job> last_open_;  // while it has yet to succeed
  uint64_t open_lineage_ = 0;
  bool has_checkpoint_ = false;  // of that lineage
  std::vector<std::string> ended_files_;
  Survey searched_;
  uint64_t last_log_ = 0;
  Manifest next_;         // the last that was described, but for its description and rows
  Manifest committed_;    // likewise
  Position vouched_for_;  // by the last commit that has been synced
  size_t jobs_before_sync_ = 0;
  Time check_segments_at_ = Time::min();
  Time retry_at_ = Time::max();
  int failures_ = 0;  // in a row
};

}  // namespace abreast::store
