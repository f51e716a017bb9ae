// The primary's input: numbers and stamps the clients' packets, feeds them to the guest in batches,
// and knows how far each replica has got. That is what limits input, and what shows lag.
#pragma once

#include <deque>

#include "lockstep/repeat_filter.h"
#include "replica/crowding.h"
#include "replica/role.h"

namespace abreast::replica {

class Batcher {
 public:
  explicit Batcher(Replica& replica);

  void add(const wire::MacAddress& next_hop, const wire::Packet& packet, Duration waited);
  bool empty() const { return packet_count_ == 0; }
  bool full() const;

  // Feeds the guest what has been added, perhaps nothing. The result is valid until the next call.
  struct Issued {
    wire::Batch header;
    Bytes bytes;
  };
  Issued issue(uint8_t flags);

  // False while too much input is waiting for either replica.
  bool has_room() const;
  // Packets have lately lain unread for long.
  bool has_backlog() const { return replica_.clocks.now < backlog_until_; }
  // Call often while the guest's writes are tracked: see Crowding.
  bool is_crowded_out();
  // When the guests next need a batch, if only to learn the time.
  Time next_tick() const;
  Time issued_at() const { return issued_at_; }
  Time last_packet_at() const { return last_packet_at_; }

  void primary_consumed(uint64_t batch);
  // The backup runs every batch from the next one on, or none.
  void start_mirroring();
  void stop_mirroring();
  bool mirroring() const { return backup_consumed_.has_value(); }
  // Returns false if the backup can't have consumed that.
  bool backup_consumed(const wire::Consumed& consumed);
  // It has the state that follows `batch`, whether or not its guest got that far.
  void backup_restored(uint64_t batch);

  // The time that the guest spent parked doesn't count against it.
  void guest_resumed() { progress_at_ = replica_.clocks.awake; }
  // How long the primary's guest has had input and got no further.
  Duration guest_stuck_for() const;
  bool backup_is_ahead() const { return backup_consumed_ > replica_.guest->consumed(); }
  // How long ago the first batch was issued that either guest has yet to finish.
  Duration oldest_input_age() const;
  // How long ago the primary finished the first batch that the backup hasn't.
  Duration backup_lag() const;

 private:
  struct InFlight {
    uint64_t number;
    uint32_t packets;
    size_t bytes;
    Time issued_at;
    Time consumed_at;  // by the primary
  };

  void retire();

  Replica& replica_;
  Buffer filling_;
  Buffer issued_;
  uint32_t packet_count_ = 0;
  lockstep::RepeatFilter repeats_;
  Crowding crowding_;
  Time backlog_until_{};
  uint64_t syn_count_ = 0;
  Time issued_at_{};
  Time last_packet_at_ = Time::min();

  std::deque<InFlight> in_flight_;  // numbered without gaps
  size_t packets_in_flight_ = 0;
  size_t packets_before_guest_ = 0;  // those of them that the primary's guest has yet to take
  size_t bytes_in_flight_ = 0;
  Time progress_at_;
  std::optional<uint64_t> backup_consumed_;
  int64_t backup_timer_ns_ = INT64_MAX;
};

}  // namespace abreast::replica
