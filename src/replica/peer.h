// The primary's view of the replica at the other end of its link: its vote, and its health.
#pragma once

#include "replica/role.h"

namespace abreast::replica {

class Peer {
 public:
  // Sends the Welcome.
  explicit Peer(Replica& replica);
  // The old primary, after a switchover. Sends Turned.
  Peer(Replica& replica, Member member);

  uint64_t epoch() const { return epoch_; }
  // Known once it has said hello.
  const std::optional<Member>& member() const { return member_; }
  void send(uint64_t checkpoint, Body body) const;

  bool on_hello(const Hello& hello);
  void on_echo(const Echo& echo);
  // It is taking over, and its vote is void. Should it fail to, it will be dropped as silent.
  void withdraw() { vote_until_ = Time::min(); }
  // It has gone for good, though the record may name it still.
  void lose(const std::string& reason);
  const std::optional<std::string>& lost() const { return lost_; }

  // Sends a heartbeat if one is due, and says when the next is.
  Time beat(uint64_t checkpoint, Sickness sickness, bool hands_over);
  void note_lag(Duration lag);

  // Counted from when a heartbeat left here, so an echo that lay in a queue is worth nothing.
  Time vote_until() const { return vote_until_; }
  const Echo& last_echo() const { return echo_; }
  Duration round_trip() const { return round_trip_; }  // of that echo
  // Why it should be dropped, if it should.
  std::optional<std::string> fault() const;
  bool lags() const;

 private:
  Replica& replica_;
  const uint64_t epoch_;
  std::optional<Member> member_;
  std::optional<std::string> lost_;
  Echo echo_;
  Duration round_trip_{};
  Time vote_until_ = Time::min();
  Time voted_at_;
  Time next_beat_{};
  Sickness told_sickness_ = Sickness::kNone;
  // Grows while it lags, and shrinks slowly while it doesn't.
  Duration lag_debt_{};
  Time lag_noted_at_;
};

}  // namespace abreast::replica
