// The primary's view of the replica at the other end of its link: its lease, and its health.
#pragma once

#include "protocol/environment/clocks.h"
#include "protocol/flow/round_trip.h"
#include "protocol/link/messages.h"
#include "protocol/seats/reported_output.h"

namespace abreast::replica {

class Peer {
 public:
  // The first three must outlive it. `member` is the old primary after a switchover, or nothing for
  // a joiner.
  Peer(LinkPort& link, const Clocks& clocks, const Settings& settings, uint64_t epoch,
       std::optional<Member> member);

  uint64_t epoch() const { return epoch_; }
  // Known once it has said hello.
  const std::optional<Member>& member() const { return member_; }
  void send(uint64_t checkpoint, Body body);
  const ReportedOutput& reported() const { return reported_; }

  bool on_hello(const Hello& hello, const Member& self);
  void on_ack(const HeartbeatAck& ack);
  // After a switchover: the old primary's last word, which came `at`, gave each of them a lease.
  void on_demoted(const Demoted& demoted, Time at);
  // See Triage. The backup is asked to bear only the `shared` silence.
  void bear_at_least(Duration shared, Duration own) {
    shared_forbearance_ = shared;
    own_forbearance_ = own;
  }
  // It is taking over, and its lease is void. Should it fail to, it will be dropped as silent.
  void withdraw() {
    lease_until_ = Time::min();
    has_withdrawn_ = true;
  }
  bool has_withdrawn() const { return has_withdrawn_; }
  // It has gone for good, though the record may name it still.
  void lose(const std::string& reason);
  void lose_guest();
  const std::optional<std::string>& lost() const { return lost_; }

  // Sends `news` if a heartbeat is due, and says when to call again. The backup may release for no
  // longer than until `grant_until`, and loses its lease at once if that has passed.
  Time beat(uint64_t checkpoint, Heartbeat news, Time grant_until);
  // False once it has no lease, or is known to have given it up.
  bool may_release() const { return !lost_ && clocks_.now < granted_until_; }
  // It has said that it has the lease that it was last granted.
  bool has_taken_lease() const { return !revoked_at_ && answered_beat_ >= granted_since_; }

  // It waits at the end of a detour until all of its frames have left this machine.
  void on_detoured_frame() { ++detoured_frames_; }
  bool has_detoured_frames() const { return detoured_frames_left_ != detoured_frames_; }
  void on_detoured_frames_left() { detoured_frames_left_ = detoured_frames_; }
  uint32_t detoured_frames_left() const { return detoured_frames_left_; }

  // Counted from when a heartbeat left here, so an ack that lay in a queue is worth nothing.
  Time lease_until() const { return lease_until_; }
  const HeartbeatAck& last_ack() const { return last_ack_; }
  const RoundTrip& round_trip() const { return round_trip_; }
  // The round trip's, once the acks that may have waited through a pause have all come.
  Duration queueing() const {
    return clocks_.now < burst_ends_at_ ? queueing_before_burst_ : round_trip_.queueing();
  }
  // A queue that has only just built up shows here first, by the heartbeats that are still in it.
  Duration latest_queueing() const;
  Duration unheard_for() const { return clocks_.awake - heard_at_; }
  bool is_silent() const {
    return member_ && unheard_for() > std::max(timeout(), own_forbearance_);
  }
  bool is_heard() const { return !lost_ && unheard_for() <= patience(); }
  // It may soon be silent, so it is time to ask whether the arbiter answers.
  bool is_overdue() const { return unheard_for() > timeout() / tuning::kOverdueAtOneIn; }
  // Between two of its acks, since it entered the record.
  Duration longest_silence() const { return longest_silence_; }
  // Why it should be dropped, if it should, whatever the load. For `may_leave`, see Parting.
  std::optional<std::string> fault(bool may_leave) const;

 private:
  bool has_answered() const { return answered_beat_ != Time::min(); }
  bool is_enrolled() const { return answered_beat_ > enrolled_at_; }
  Time next_look() const;
  Duration timeout() const;
  Duration patience() const;

  LinkPort& link_;
  const Clocks& clocks_;
  const Settings& settings_;
  const uint64_t epoch_;
  std::optional<Member> member_;
  bool has_had_cut_;
  std::optional<std::string> lost_;  // why, as the record will say
  bool has_withdrawn_ = false;
  ReportedOutput reported_;
  HeartbeatAck last_ack_;
  RoundTrip round_trip_;
  Time lease_until_ = Time::min();
  Time heard_at_;  // by the awake clock
  Time acked_at_ = Time::min();
  Time woke_at_ = Time::min();        // from a silence that only forbearance let pass
  Time answered_beat_ = Time::min();  // when that heartbeat was sent
  Time burst_ends_at_ = Time::min();
  Duration queueing_before_burst_{};
  Time granted_since_{};
  Time granted_until_ = Time::min();
  std::optional<Time> revoked_at_ = Time::min();  // nothing while heartbeats grant a lease
  Time next_beat_{};
  Time enrolled_at_ = Time::min();  // when it was last seen not to be in the record
  Duration longest_silence_{};
  Duration shared_forbearance_{};
  Duration own_forbearance_{};
  uint32_t detoured_frames_ = 0;
  uint32_t detoured_frames_left_ = 0;
  Health told_health_ = Health::kHealthy;
};

}  // namespace abreast::replica
