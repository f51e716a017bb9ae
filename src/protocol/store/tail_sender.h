// The primary's end of a tail: seals a Journal's jobs, sends them to a keeper, and hears how far
// that has synced. It waits for no answer before it sends the next.
//
// Each session has a log number of its own. When one ends, the number changes, and Journals begins
// the next with whatever the keeper may lack.
#pragma once

#include "protocol/store/job_queue.h"
#include "protocol/store/keeper_messages.h"

namespace abreast::store {

class TailSender final : public JobQueue {
 public:
  // What is known of the keeper of the open log.
  struct Known {
    uint64_t restoration = 0;
    std::optional<Position> kept;      // a commit of this history that it has had
    bool has_no_fit = false;           // it could not continue its log
    bool grows = false;                // see replica::KeeperPort::grow_tail()
    std::optional<Progress> progress;  // once it has answered in this session
  };

  // `key` must outlive it. `on_work` is called when step() has more to do.
  TailSender(const Key& key, Tuning tuning, Send send, std::function<void()> on_work)
      : JobQueue(tuning, std::move(on_work)), key_(key), send_(std::move(send)) {}

  // For the node's thread, as in replica::KeeperPort.
  void start(const std::string& address, const Term& term);
  void stop();
  void grow(bool grows);
  void pin_cleared(const Position& commit);
  KeptStatus status() const;
  // Rises whenever status() changes.
  uint64_t changes() const { return changes_; }

  // For any thread.
  void deliver(const KeeperHeader& header, Bytes body);

  // For the image's thread.
  bool is_wanted() const { return is_wanted_; }
  Known known() const;
  // The shadow has been loaded from there, or else is new.
  void set_kept(const std::string& address, std::optional<Position> commit);
  void set_wants_checkpoint(bool wants);
  // A whole log would need so much, which the keeper lacks. Or 0.
  void set_lack_of_room(uint64_t needed_bytes) { needed_bytes_ = needed_bytes; }
  // The next log begins at the anchor.
  void begin_anew();
  // With all that the keeper has yet to take.
  size_t queued_bytes() const override { return JobQueue::queued_bytes() + bytes_on_way_; }
  bool insists() const override { return true; }

  // For its own thread. Says when to call again at the latest.
  Time step(Time now);

 private:
  struct Session {
    uint64_t log = 0;
    uint64_t id = 0;
    std::string address;
    uint64_t sent_bytes = 0;
    uint64_t digest = 0;  // of those
    uint64_t taken_bytes = 0;
    Position last_commit;
    std::optional<Progress> progress;
  };

  void open_next_log();
  void run(Job& job);
  void begin_session(const Job& job);
  void send_description();
  void send_entries(Buffer& entries, const std::optional<CommitNote>& commit);
  void send(Buffer message);
  Time keep_in_touch(Time now);

  const Key& key_;
  const Send send_;
  std::atomic<bool> is_wanted_ = false;
  std::atomic<uint64_t> bytes_on_way_ = 0;
  std::atomic<uint64_t> changes_ = 0;
  std::atomic<uint64_t> needed_bytes_ = 0;

  // `mutex_` guards these.
  std::string address_;
  Term term_;
  Position cleared_;
  KeptStatus status_;
  std::string kept_by_;
  Known known_;
  SentCommits sent_;
  std::optional<Term> forked_in_;  // no keeper is sent anything more of that term
  Session session_;                // its log is 0 once it has ended
  uint64_t last_log_ = 0;
  std::optional<Duration> pause_;  // before the next log, from the next step on
  Time retry_at_ = Time::max();

  // Its own thread's alone.
  uint64_t sending_log_ = 0;
  std::optional<Sealer> sealer_;
  Buffer unsent_;  // entries, which go into the next piece
  Mark next_;
  bool has_sent_ = false;  // in this step
  Time ping_at_{};
};

}  // namespace abreast::store
