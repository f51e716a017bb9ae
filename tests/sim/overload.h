// Gives the pair more than some part of it can carry, for a while, and judges what its controller
// does about that. It does nothing in other weather.
#pragma once

#include <deque>

#include "protocol/membership/record.h"
#include "sim/bottleneck.h"

namespace abreast::sim {

class Overload {
 public:
  explicit Overload(World& world);

  // Call it every few milliseconds.
  void advance();
  bool over() const { return phase_ == Phase::kOver; }
  // Whether P3's limit on stalls holds. It can't while no replica could carry the load.
  bool stalls_are_limited() const;
  // A failure or a drop has begun a new epoch.
  void on_parting(const replica::Record& before, const replica::Record& record);

  Bottleneck& network_of(size_t machine) { return networks_.at(machine); }
  // How long that machine's guest takes over a batch, beyond the usual.
  Duration time_for(const Host& host, size_t packets) const;
  // The bytes a second that each lane of the link carries, if that is limited. Heartbeats need few.
  std::optional<double> link_rate() const;
  bool starves(const Host& host) const { return strains(Strain::kOneCrawls) && crawler_ == &host; }
  // The primary's guest has been given a batch, in which it writes for the time since its last.
  void on_batch(const Host& host);
  bool writes_outrun_link() const;
  // What the link has carried of those writes. No image here is big enough to hold them.
  uint64_t bulk_bytes() const { return bulk_bytes_; }
  uint64_t write_faults() const { return write_faults_; }

 private:
  enum class Phase { kBefore, kStrained, kDraining, kOver };

  bool strains(Strain strain) const;
  template <typename T>
  T choose(const std::string& name, T drawn) {
    return world_.script.choose("overload." + name, drawn);
  }
  void begin();
  void end();
  void judge_status();
  void judge_primarys_queue();
  void carry_bulk();
  void time_passages();
  Duration longest_backlog();

  World& world_;
  std::vector<Bottleneck> networks_;
  // When what entered the queues at each advance() comes out, and how long it has waited by then.
  std::deque<std::pair<Time, Duration>> passages_;
  Duration last_passage_{};
  Phase phase_;
  Time phase_began_{};
  Duration begins_after_{};
  Duration length_{};
  std::array<double, kMaxMachines> slowness_;
  double primarys_speed_ = 1;  // beside any other machine's, all along
  double link_rate_ = 0;
  uint64_t bulk_bytes_ = 0;
  Duration bulk_backlog_{};  // as long as the link would take over it
  Time wrote_at_{};
  Time carried_at_{};
  uint64_t write_faults_ = 0;
  const Host* crawler_ = nullptr;  // whose twin doesn't
  std::string may_be_stuck_;
  bool has_tried_others_ = false;
  bool backup_was_killed_ = false;
  const Host* must_make_way_ = nullptr;  // once its queue is long
  Time long_since_ = kNever;
  Time noticeable_since_ = kNever;  // the queue of a replica in the record
  Time queued_at_ = Time::min();    // anywhere
  Time too_late_at_ = Time::min();  // output had been held, or a round trip took, for too long
};

}  // namespace abreast::sim
