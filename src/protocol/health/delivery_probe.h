// Finds out, on the primary, whether the frames that the backup releases reach the clients.
//
// The gateway probe can't tell: ARP gets past a filter on the service's address, and past a sending
// thread that is stuck. So the rule is that once anything has had to be sent again, some client
// must soon show that it hears the backup. Any one will do, and the backup asks idle ones by
// keepalives, so neither loss nor clients that never acknowledge raise an alarm.
//
// If no client shows that, the backup's frames take the detour by way of the primary. If clients
// hear those, the fault is the backup's. Its own way is then tried again, at growing intervals.
#pragma once

#include <boost/unordered/unordered_flat_map.hpp>

#include "base/keyed_hasher.h"
#include "base/time.h"
#include "protocol/lockstep/report.h"

namespace abreast::replica {

// What the primary's heartbeats tell the backup.
struct DeliveryNews {
  uint32_t detoured_frames_left = 0;  // how many of the backup's have left the primary's machine
  uint8_t detours = 0;
  uint8_t asks = 0;  // the backup is to send keepalives to some clients
  uint8_t unused[2] = {};
};

class DeliveryProbe {
 public:
  struct Situation {
    Time now{};                    // by the awake clock
    bool backup_may_send = false;  // it is the one that releases, and has its lease
    bool backup_detours = false;
    bool has_backlog = false;
    bool congested = false;
    bool has_connections = true;
    uint64_t repeats = 0;   // how many segments the primary's guest has sent again, or duplicated
    Duration transit{};     // how long an exchange with a client now waits in the pair's queues
    Duration hold_limit{};  // for how long the pair may leave replies unread
  };

  // Clients choose the keys of its table, so `hash_key` must be one that they can't guess.
  explicit DeliveryProbe(uint64_t hash_key) : awaited_(0, KeyedHasher{hash_key}) {}

  void advance(const Situation& situation);
  // The next backup may be the same machine, so what was found stands until that one is heard.
  void on_backup_gone();

  // Only while it listens does it need the next three.
  bool listens() const {
    return state_ == State::kListening || state_ == State::kTryingDetour ||
           state_ == State::kSettling;
  }
  void on_output(const lockstep::Report& report, Bytes payload);
  void on_segment(const wire::Segment& segment);
  // A client has sent an ACK that only a segment of ours can have drawn.
  void on_reply() {
    is_heard_ = true;
    detour_brought_bytes_ |= state_ == State::kTryingDetour && !asks_;
  }
  // The backup has changed its way, and bytes that went the old way were still unacknowledged.
  void on_bytes_resent() { had_bytes_to_resend_ |= wants_detour(); }
  void on_any_packet() {
    if (state_ == State::kFutile) [[unlikely]] {
      state_ = State::kResting;
    }
  }

  bool wants_detour() const {
    return state_ == State::kTryingDetour || state_ == State::kDetouring;
  }
  // Some client heard the backup when that was last in question.
  bool is_content() const { return state_ == State::kResting && !doubts_backup(); }
  bool asks() const { return asks_; }
  // Clients have heard the detour, and have not heard the backup's own frames since.
  bool doubts_backup() const { return rescues_ > 0; }
  // And it brought some client bytes that had gone unacknowledged the backup's own way. A reply to
  // a keepalive doesn't show that, since Linux ignores one that comes within 500 ms of another.
  bool backup_has_failed_a_client() const {
    return doubts_backup() && had_bytes_to_resend_ && detour_brought_bytes_;
  }
  // The detour has been heard twice running. Once may be the ill luck of a service's only client.
  bool backup_is_unheard() const { return rescues_ > 1; }

 private:
  enum class State {
    kResting,       // until something is sent again
    kListening,     // for any client that hears the backup
    kTryingDetour,  // for any that hears the detour
    kFutile,        // none heard either way, so there is nothing to try until a client speaks
    kDetouring,
    kSettling,  // the detour has ended, and clients may still be replying to it
  };

  void enter(State state, Duration length);
  void settle();
  void listen(const Situation& situation);

  State state_ = State::kResting;
  Time now_{};
  Time entered_at_{};
  Time first_awaited_at_{};
  Time quiet_since_{};  // while it settles
  Duration length_{};
  Duration grace_{};      // the most that queues have called for in this state
  uint64_t repeats_ = 0;  // at the last verdict
  int rescues_ = 0;       // how often the detour has been heard since the backup's own frames were
  Time doubted_since_{};
  bool had_bytes_to_resend_ = false;  // these two are of the latest detour
  bool detour_brought_bytes_ = false;
  bool is_heard_ = false;
  bool asks_ = false;
  // For each connection, the end of a segment that its client has yet to acknowledge.
  boost::unordered_flat_map<wire::Tuple, wire::Sequence, KeyedHasher> awaited_;
};

}  // namespace abreast::replica
