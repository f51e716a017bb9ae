// What lies between a Journal and the thread that puts its log on a disk, or sends it to a keeper.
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

class JobQueue {
 public:
  // What the image's thread asks of the log's.
  struct Job {
    enum class Kind {
      kOpen,
      kBeginLog,   // with a base
      kResumeLog,  // from the last commit, or from one of `reach` if that has any
      kBeginTail,  // a keeper's log goes on from a commit of `reach`
      kBeginBase,
      kEndBase,
      kDescribe,
      kAppend,
      kFind,    // a commit of `reach`
      kPass,    // the history has come through `reach`, whether or not the log has all of that
      kCommit,  // the checkpoint that was last described
    };

    Kind kind = Kind::kAppend;
    uint64_t log = 0;  // see open_log()
    Buffer entries;
    Manifest manifest;
    Connections connections;
    Reach reach;
    bool reach_is_anchored = false;  // so a tail may begin there
    uint64_t lineage = 0;
    std::vector<uint64_t> ended;
  };

  virtual ~JobQueue() = default;

  // For the node's thread. Of the next checkpoint.
  void describe(Manifest manifest);

  // For the image's thread.

  // A log's jobs count only while this gives its number. 0 while none may be written.
  uint64_t open_log() const { return open_log_; }
  void post(Job job);
  virtual size_t queued_bytes() const { return queued_bytes_; }
  bool has_too_many_jobs() const { return queued_jobs_ > tuning_.max_queued_jobs; }
  // Whether a checkpoint waits for the log to catch up. If not, it may be left out.
  virtual bool insists() const = 0;
  // Posts all that describe() has been given. Gives the mark of the last, if that is to be
  // saved.
  std::optional<Mark> post_manifests();
  const Tuning& tuning() const { return tuning_; }

 protected:
  // `on_work` is called when a job has come. Manifests alone can wait.
  JobQueue(Tuning tuning, std::function<void()> on_work)
      : tuning_(tuning), on_work_(std::move(on_work)) {}

  // For the log's thread. `described_` then has what the job describes.
  std::optional<Job> take_job();

  const Tuning tuning_;
  const std::function<void()> on_work_;
  Described described_;  // only the log's thread changes it

  mutable std::mutex mutex_;
  std::deque<Job> jobs_;  // bounded by the Tuning, which the journal heeds
  std::vector<Manifest> manifests_;
  std::atomic<uint64_t> open_log_ = 0;

 private:
  void queue_manifest(Manifest manifest);
  void condense_last_manifest();

  // Held from when a job leaves the queue until `described_` has it. Taken before `mutex_`.
  std::mutex described_mutex_;
  size_t condensed_rows_ = 0;  // the image's thread's: of the last manifest that was condensed
  std::atomic<size_t> queued_bytes_ = 0;
  std::atomic<size_t> queued_jobs_ = 0;
};

}  // namespace abreast::store
