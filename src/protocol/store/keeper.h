// A seat's promise, and the commits that it keeps for a primary.
//
// Its log is a store like any other, but under a key that is no secret, and with the primary's
// entries sealed inside its own. So it needs no key and no image, and can still find its last
// commit.
//
// Invariants: once a promise shows in the status, the log takes nothing of an earlier epoch, and
// the status has all that it took before. The last commit's position only rises. A whole log gives
// way to a tail only if none of its commits is in that tail's reach. Within an epoch, the last
// commit gives way only to one of a sender that remembers it.
#pragma once

#include "protocol/store/job_queue.h"
#include "protocol/store/keeper_messages.h"

namespace abreast::store {

class Keeper {
 public:
  static constexpr Key kOpenKey{};

  struct Setup {
    Disk& promise_disk;  // both must outlive it
    Disk& log_disk;
    uint64_t room_bytes = UINT64_MAX;  // for the log's segments
    Tuning tuning;
    Send send;
    std::function<void()> on_work;  // step() has more to do
  };

  explicit Keeper(Setup setup) : setup_(std::move(setup)) {}

  // For any thread. The first two are as in replica::KeeperPort.
  void write_promise(Promise promise);
  void discard(const Position& commit);
  void deliver(const std::string& from, Buffer message);
  KeeperStatus status() const;
  // Rises whenever status() changes.
  uint64_t changes() const { return changes_; }

  // For its own thread. It waits for the disk, and says when to call again at the latest.
  Time step(Time now);

  // What a commit that was found in a keeper's log leads on from. Throws Unusable.
  static Holding holding_of(const Found& found);

 private:
  using Verdict = Progress::Verdict;
  struct Incoming {
    std::string from;
    Buffer bytes;
  };
  struct Session {
    std::string address;
    uint64_t id = 0;
    uint64_t taken_bytes = 0;
    uint64_t digest = 0;  // of those
    uint64_t answered_bytes = 0;
    Holding holding;  // as of the next commit
    Buffer description;
    Progress progress;
  };

  void open(Time now);
  void open_log(uint64_t lineage);
  bool keep_promise(Time now);
  void try_disk(Time now);
  bool discard_if_asked();
  void end_log();
  std::optional<Incoming> take_incoming();

  void take(const Incoming& incoming);
  std::optional<std::string> reason_to_refuse(const Term& term) const;
  bool is_remembered(const Term& term, Reader beginning) const;
  bool begin_log(Session& session, Reader& body);
  bool continue_log(Session& session, const Reach& reach, bool only_if_whole);
  // Says whether the message made sense.
  bool take_in_session(Session& session, KeeperHeader::Kind kind, Reader& body);
  Buffer sealed_entry(Bytes piece) const;
  void commit(const Holding& holding, Bytes description, Buffer& entries, const Mark& mark);
  void sync();
  void answer();
  void end_session(Verdict verdict, const std::string& sentence);
  void turn_away(const std::string& address, uint64_t session, Verdict verdict,
                 const std::string& sentence = "");
  void fail(const Error& error, Time now);

  Buffer answer_reader(const KeeperHeader& header, Reader& body);
  Buffer read_pieces(KeeperHeader header, Cursor cursor);
  void publish();

  const Setup setup_;

  mutable std::mutex mutex_;
  std::deque<Incoming> incoming_;
  size_t incoming_bytes_ = 0;
  std::optional<Promise> wanted_promise_;
  std::optional<Position> wanted_discard_;
  KeeperStatus published_;
  std::atomic<uint64_t> changes_ = 0;

  // Its own thread's alone.
  KeeperStatus status_;
  std::string promise_trouble_;
  std::string log_trouble_;
  bool promise_is_damaged_ = false;
  bool log_is_damaged_ = false;
  bool is_too_new_ = false;  // so nothing is written
  Term fence_;               // the highest that has been promised, kept or begun
  Described described_;
  std::optional<Writer> writer_;
  std::optional<Session> session_;
  std::optional<Holding> unsynced_;
  uint64_t unsynced_digest_ = 0;  // these two: see SentCommits
  std::optional<uint64_t> kept_digest_;
  size_t messages_before_sync_ = 0;
  std::optional<std::pair<Reach, Survey>> being_read_;
  Time promise_retry_at_ = Time::min();
  Time log_retry_at_ = Time::min();
};

}  // namespace abreast::store
