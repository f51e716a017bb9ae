// A machine's store: the service's last checkpoint, on its disk.
//
// It is a redo log of the lines that change in the shadow, with a commit after each checkpoint. Now
// and then the log is given every page anew, which is called a base, and what came before that is
// removed. journal/a-redo-log-of-the-shadow.md says why.
//
// Three threads meet here, and only the last ever waits for the disk: the node's, the image's (see
// Journal and Loader), and the one that calls step().
#pragma once

#include <atomic>
#include <deque>
#include <functional>
#include <mutex>

#include "base/time.h"
#include "protocol/store/writer.h"

namespace abreast::store {

// Tests use smaller numbers.
struct Tuning {
  uint64_t segment_bytes = 64 << 20;  // more in a large store
  size_t frame_bytes = 256 << 10;
  size_t max_queued_bytes = 32 << 20;
  // Each takes memory besides its entries. Only what output waits for is queued beyond this.
  size_t max_queued_jobs = 1024;
  // Beyond this, a queued manifest's changes are replaced by the table that they lead to.
  size_t max_queued_rows = 1 << 16;
  // A checkpoint's sync waits for whatever else is unsynced. And only the end of a sync shows that
  // a disk has not hung.
  uint64_t max_unsynced_bytes = 16 << 20;
  // A new base is begun once the log has this much more than one and a half images.
  uint64_t slack_bytes = 32 << 20;
  // The least. Each sync waits for its part of the base, so that is written no faster than it must
  // be.
  uint64_t base_bytes_per_second = 32 << 20;
  // After a write has failed. It doubles with each failure in a row, five times at most.
  Duration retry_after = 1s;
};

class Store {
 public:
  // What the image's thread asks of the disk's.
  struct Job {
    enum class Kind {
      kOpen,
      kBeginLog,  // with a base
      kResumeLog,
      kBeginBase,
      kEndBase,
      kDescribe,
      kAppend,
      kCommit,  // the checkpoint that was last described
    };

    Kind kind = Kind::kAppend;
    uint64_t log = 0;  // see open_log()
    Buffer entries;
    Manifest manifest;
    Connections connections;
    uint64_t lineage = 0;
    std::vector<uint64_t> ended;
  };

  // `disk` must outlive it. `on_work` is called when step() has more to do.
  Store(
      Disk& disk, const Key& key, Tuning tuning = {}, std::function<void()> on_work = [] {});
  ~Store();

  // For the node's thread.

  // Ends the log, surveys `lineage`, and removes the `ended` lineages. Later logs are of `lineage`.
  void open(uint64_t lineage, std::vector<uint64_t> ended = {});
  // Of the next checkpoint.
  void describe(Manifest manifest);
  // Whether a checkpoint waits for the disk to catch up. If not, it may be left out.
  void insist(bool insists) { insists_ = insists; }
  Status status() const;
  // Rises whenever status() changes.
  uint64_t changes() const { return changes_; }
  // Those of the checkpoint which a Loader has installed.
  Connections take_loaded_connections();

  // For the image's thread.

  // A log's jobs count only while this gives its number. 0 while none may be written.
  uint64_t open_log() const { return open_log_; }
  void post(Job job);
  size_t queued_bytes() const { return queued_bytes_; }
  bool has_too_many_jobs() const { return queued_jobs_ > tuning_.max_queued_jobs; }
  bool insists() const { return insists_; }
  // Posts all that describe() has been given, and says whether the last is to be saved.
  bool post_manifests();
  const Tuning& tuning() const { return tuning_; }
  // What the last open() found. Its segments stay until a later checkpoint has been synced.
  std::vector<Place> chain() const;
  SegmentReader read_segment(uint64_t number) const;
  // The checkpoint that was found has turned out to be unusable.
  void condemn(const Unusable& error);
  void keep_loaded_connections(Connections connections);

  // For the disk's thread. It writes or syncs once, and says when to call again at the latest.
  Time step(Time now);

 private:
  std::optional<Job> take_job();
  void run(Job& job);
  void take_manifest(const Manifest& manifest);
  void queue_manifest(Manifest manifest);
  void condense_last_manifest();
  void open_now(const Job& job);
  void sync();
  void fail(const Error& error, Time now);
  void publish(const std::function<void(Status&)>& change);

  Disk& disk_;
  Key key_;
  const Tuning tuning_;
  const std::function<void()> on_work_;

  // Held from when a job leaves the queue until `described_` has it. Taken before `mutex_`.
  std::mutex described_mutex_;
  Described described_;        // only the disk's thread changes it
  size_t condensed_rows_ = 0;  // the image's thread's: of the last manifest that was condensed

  mutable std::mutex mutex_;
  std::deque<Job> jobs_;  // bounded by the Tuning, which the journal heeds
  std::vector<Manifest> manifests_;
  Status status_;
  std::vector<Place> chain_;
  std::optional<std::pair<Place, Found>> condemned_;  // a survey would take it for whole
  Connections loaded_;
  uint64_t lineage_ = 0;
  size_t opens_queued_ = 0;
  std::atomic<size_t> queued_bytes_ = 0;
  std::atomic<size_t> queued_jobs_ = 0;
  std::atomic<uint64_t> open_log_ = 0;
  std::atomic<uint64_t> changes_ = 0;
  std::atomic<bool> insists_ = false;

  // The disk's thread's alone.
  std::optional<Writer> writer_;
  std::optional<Job> last_open_;  // while it has yet to succeed
  uint64_t last_log_ = 0;
  Manifest next_;       // the last that was described, but for its description and rows
  Manifest committed_;  // likewise
  size_t jobs_before_sync_ = 0;
  Time check_segments_at_ = Time::min();
  Time retry_at_ = Time::max();
  int failures_ = 0;  // in a row
};

}  // namespace abreast::store
