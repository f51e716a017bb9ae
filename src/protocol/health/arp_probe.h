// Keeps asking one neighbour for its MAC address, to learn whether this machine can reach it.
//
// Probes come from no address (RFC 5227), so they change nobody's cache and need no lease.
#pragma once

#include <deque>
#include <optional>
#include <vector>

#include "base/time.h"
#include "protocol/wire/ethernet.h"

namespace abreast::replica {

class ArpProbe {
 public:
  ArpProbe(wire::Ipv4Address target, Time now) : target_(target), doubted_since_(now) {}
  wire::Ipv4Address target() const { return target_; }
  const wire::MacAddress& mac() const { return mac_; }  // of the last answer

  // Call it for as long as the answers matter. If a probe is due, gives the address to send it to.
  std::optional<wire::MacAddress> advance(Time now, Duration longest_interval = Duration::max());
  Time next_due(Duration longest_interval) const;
  // It has lain unread for `waited`.
  void on_arp(const wire::Arp& arp, Time now, Duration waited = {});
  // Frames are waiting unread or being dropped here, so silence means nothing.
  void excuse(Time now) { doubted_since_ = now; }

  // Neither holds in between, so a neighbour that dies is lost to both replicas before it matters.
  bool answers(Time now) const;
  bool is_lost() const;
  Duration unanswered_for() const { return probed_at_ - doubted_since_; }
  // It answers, and has not only just come back: so the other replica has had time to hear it too.
  bool answers_steadily(Time now) const;
  bool has_ever_answered() const { return answered_at_ != Time::min(); }
  bool awaits_answer() const { return probes_since_answer_ > 0; }
  Time answer_arrived_at() const { return answer_arrived_at_; }

  // How many probes have been lost, between others that were answered, since the last call. An
  // outage counts as only a few.
  uint32_t take_missed(Time now);
  // Or their answers are only late, which will soon be known.
  bool may_have_missed() const { return !gaps_.empty(); }
  // How many more probes have left since then than answers have arrived. It sees back for a second.
  int shortfall_since(Time since) const;
  // For how long the latest probe before it had been out, when an answer arrived.
  Duration since_probe(Time arrived_at) const;

 private:
  void count_answer(Time now, Duration waited);

  wire::Ipv4Address target_;
  wire::MacAddress mac_{};
  Time doubted_since_;
  Time probed_at_ = Time::min();
  Time answered_at_ = Time::min();
  Time came_back_at_ = Time::min();
  Time answer_arrived_at_ = Time::min();
  size_t probes_since_answer_ = 0;
  std::vector<Time> gaps_;         // when each probe was found to lack its answer
  bool has_spare_answer_ = false;  // it came early, so the next gap is none
  std::deque<Time> recent_probes_;
  std::deque<Time> recent_answers_;  // by when they arrived
};

}  // namespace abreast::replica
