// Takes both replicas' output, and releases what they agree on.
//
// Each side's reports come in the order that its guest made them, with consumed() between batches.
// Output from after a cut must be kept from the comparator until commit() has been called for it.
#pragma once

#include <boost/unordered/unordered_flat_map.hpp>
#include <deque>
#include <optional>
#include <vector>

#include "base/sharded_map.h"
#include "base/time.h"
#include "protocol/lockstep/connection.h"
#include "protocol/lockstep/datagrams.h"
#include "protocol/lockstep/fair_queue.h"
#include "protocol/lockstep/release_queue.h"
#include "protocol/lockstep/stray_resets.h"

namespace abreast::lockstep {

class Comparator {
 public:
  enum class Mode {
    kAlone,    // the primary's word is enough
    kHold,     // no backup is running: everything waits for commit()
    kCompare,  // the usual case
  };

  // Starts alone. `outlet` must outlive it.
  Comparator(Outlet& outlet, size_t max_connections);

  void take(Side side, const Report& report, Bytes payload);
  void consumed(Side side, uint64_t batch);
  // Brings these into the cache, while the guests work on their answers.
  void prefetch(std::span<const Incarnation> connections) const;
  // For a lone primary: the RST of a connection that it has forgotten may have been lost.
  void repeat_reset(const Report& reset) { stray_resets_.repeat(reset); }
  // The last of which it has both sides' output.
  uint64_t compared_batch() const { return std::min(consumed_[kPrimary], consumed_[kBackup]); }

  // The backup is now a copy of the primary as it last reported, or has been dropped. Everything
  // that the primary produced counts as agreed, and all that the backup did is forgotten.
  void commit(Mode from_now_on);

  // The backup has taken over, and is alone. The table stays, so the guest need report only the
  // connections on which it has something to send again.
  void promote_backup();

  // Sends what has been agreed, as far as the outlet has room. Only call it with a lease.
  void release(Time now = {});
  bool has_output() const {
    return !ready_.empty() || !drawn_.empty() || has_output_for_strangers() ||
           datagrams_.has_output();
  }
  // How long the first connection that the last release() had no room for had been waiting.
  Duration release_wait() const { return ready_.wait(); }
  // All that either side has produced has been agreed and released.
  bool at_rest() const {
    return ready_.empty() && syn_acks_.empty() && unsettled_.empty() && !datagrams_.has_output() &&
           !datagrams_.holding();
  }

  // Looks for connections that wait although neither replica is behind or wrong: one side's TCP
  // has timed out and the other's hasn't, say. Call it every few tens of milliseconds.
  void look_for_stuck(Time now);

  // Some output can leave only after a checkpoint.
  bool needs_checkpoint() const;
  // How the connections differ that wait for one: see Connection::owes_answer().
  struct Differences {
    bool primary_owes_answers = false;
    bool backup_owes_answers = false;
    bool has_others = false;
    bool primary_has_dropped_client = false;
  };
  Differences differences() const;
  // A report of the primary's from after a cut. It counts only towards what that owes.
  void preview(const Report& report);

  // After an outage, each connection's next ACK waits until hear() has been given something that
  // its client has sent since, or until trust_timestamps(). See timestamp_echo.h.
  void doubt_timestamps() { doubting_ = true; }
  void hear(const wire::Segment& segment);
  // Sends keepalives to the clients for which ACKs still wait, and says whether there are any. No
  // others will be made to wait.
  bool ask_again();
  void trust_timestamps();

  // Sends questions to at most `count` clients, and to others at each call. Only with a lease.
  void ask_some(size_t count);
  // A client sends such a segment only because it has heard from the service.
  bool is_reply(Incarnation incarnation, const wire::Segment& segment) const;

  struct Measures {
    uint64_t inherited = 0;        // connections that were under way before this comparator was
    uint64_t inherited_heard = 0;  // those of them on which the client has sent more since
  };
  const Measures& measures() const { return measures_; }

  // From now on the measures count every connection that there is as inherited.
  void count_all_as_inherited();

  // The table is copied to the comparator that releases next, nearly all of it ahead of time.
  // copy_more() goes round and round, and gives the news of the next so many slots.
  void begin_copy();
  std::vector<Summary> copy_more(size_t slots);
  // All that the copy still lacks. Only while this one is at rest.
  std::vector<Summary> summaries() const;
  // Returns false if it makes no sense.
  bool inherit(const Summary& summary);

  // The primary's so far, without those that it only sent again or reported quietly.
  uint64_t new_segments() const { return new_segments_; }
  // Those of them that took their streams further.
  uint64_t fresh_segments() const { return fresh_segments_; }
  size_t connections() const { return index_.size(); }
  size_t held_bytes() const { return held_bytes_; }
  uint64_t miscompares() const { return miscompares_; }
  // Those found since the caller last emptied it, up to a limit.
  std::vector<Divergence>& divergences() { return divergences_; }

 private:
  static constexpr Duration kStuckAfter = 300ms;
  static constexpr size_t kMaxDivergences = 256;
  // The guest's timers make up for any more.
  static constexpr size_t kMaxDrawnRepeats = 4096;
  static constexpr size_t kMaxRepeatedSynAcks = 4096;
  static constexpr uint32_t kNowhere = UINT32_MAX;

  enum class Copy : uint8_t { kNone, kCurrent, kStale };

  // NOLINTNEXTLINE(bugprone-exception-escape): see SmallWrites.
  struct Slot {
    Incarnation incarnation = 0;  // 0 if free
    Connection connection;
    uint64_t commit_seen = 0;
    uint32_t place_in_unsettled = kNowhere;
    ReleasePlaces places{};
    Copy copy = Copy::kNone;
    bool unheard = false;  // inherited, and its client has sent nothing new
  };
  // One side has got to `position`; the other must have too, once it has consumed `batch`.
  struct Expectation {
    Slot* slot;
    Incarnation incarnation;
    Position position;
    uint64_t batch;
  };
  struct Unsettled {
    Slot* slot;
    uint64_t progress = 0;  // 0 until look_for_stuck() has seen it
    uint64_t batch = 0;
    Time since{};
  };

  // It leaves after all the answers that were waiting when it came.
  struct DrawnRepeat {
    Report report;
    Buffer payload;
    uint64_t after_turn;
  };

  Slot* find_or_open(Side side, const Report& report);
  Slot* open(Incarnation incarnation, Connection connection);  // null if there is no room
  Slot* count_as_inherited(Slot* slot);
  // Runs `change` on a connection, and brings the counts and lists up to date with it.
  template <typename Change>
  void update(Slot& slot, Change change);
  void note_miscompare(const Divergence& divergence);
  void expire_datagrams();
  void release_datagrams(size_t most);
  void doubt_once(Slot& slot);
  Slot* find(Incarnation incarnation) const;  // or null
  void close(Slot& slot);
  static Summary news_of(const Slot& slot);
  void queue_output(Slot& slot);
  void release_drawn_repeats();
  bool has_output_for_strangers() const {
    return !syn_acks_.empty() || !repeated_syn_acks_.empty() || stray_resets_.has_output();
  }
  void release_to_a_stranger();
  void resend(const Report& report, Bytes payload);
  size_t release_one(Slot& slot);
  void set_unsettled(Slot& slot, bool unsettled);

  Outlet& outlet_;
  size_t max_connections_;
  Mode mode_ = Mode::kAlone;
  std::deque<Slot> slots_;  // a deque, because pointers to slots are kept
  std::vector<Slot*> free_;
  ShardedMap<Incarnation, Slot*> index_;
  ReleaseQueue<Slot> ready_;
  std::deque<DrawnRepeat> drawn_;
  // Anybody can draw a SYN-ACK or a stray RST. So of a full outlet, strangers get one frame for
  // each frame of the connections in `ready_`, and whatever those leave.
  FairQueue<Slot*> syn_acks_;  // first ones, and only if the outlet was full
  FairQueue<Report> repeated_syn_acks_;
  size_t strangers_frames_ = 0;  // that they are owed for the last turn
  bool is_resets_turn_ = false;  // within those
  std::vector<Unsettled> unsettled_;
  std::array<std::deque<Expectation>, 2> expected_of_;
  std::array<std::vector<Slot*>, 2> with_unsent_;  // at some time in each side's present batch
  std::array<uint64_t, 2> consumed_{};
  StrayResets stray_resets_;
  Datagrams datagrams_;  // of a full outlet, they get as much as strangers do
  size_t next_to_copy_ = 0;
  std::vector<Summary> forgotten_;  // since they were copied
  std::vector<Divergence> divergences_;
  // The connections that were used while `doubting_`, by their packed tuples.
  boost::unordered_flat_map<uint64_t, Incarnation> doubted_;
  bool doubting_ = false;
  size_t last_asked_ = 0;  // in slots_
  uint64_t new_segments_ = 0;
  uint64_t fresh_segments_ = 0;
  uint64_t commits_ = 0;
  uint64_t miscompares_ = 0;
  Measures measures_;
  size_t held_bytes_ = 0;
  bool needs_checkpoint_ = false;
};

}  // namespace abreast::lockstep
