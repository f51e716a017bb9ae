// The primary's input: numbers and stamps the clients' packets, feeds them to the guest in batches,
// and knows how far each replica has got. That bounds the input in flight, and shows lag.
#pragma once

#include <deque>
#include <map>

#include "protocol/datapath/guest.h"
#include "protocol/datapath/service_clock.h"
#include "protocol/environment/clocks.h"
#include "protocol/flow/tuning.h"
#include "protocol/lockstep/repeat_filter.h"

namespace abreast::replica {

class Batcher {
 public:
  // All of these must outlive it.
  Batcher(Platform& platform, Guest& guest, const Clocks& clocks, ServiceClock& service_clock);

  void add(const wire::MacAddress& next_hop, const wire::Packet& packet, Duration waited,
           bool drops_repeats);
  bool empty() const { return filling_.packets == 0; }
  bool full() const;

  // Goes into the next batch, and so reaches both guests at one place in their input. False if too
  // many are waiting for that.
  bool add(const wire::Order& order);

  enum class Brings {
    kAll,
    kNoPackets,  // they wait for the next batch
    kNoTime,     // nor packets: it is as if it had been issued just after the last
  };
  // Feeds the guest what has been added, perhaps nothing. The result is valid until the next call.
  struct Issued {
    wire::Batch header;
    Bytes bytes;
    Duration waited;  // the longest that any of its packets lay unread
  };
  Issued issue(uint8_t flags, wire::FileAnswer file_answer, Brings brings = Brings::kAll);
  // The guest's timers have so much to make up for that the next batch may take long, whatever is
  // in it. Its packets should then wait for the one after, or they would be taken for slow.
  bool timers_are_behind(Duration longest_lag) const;

  // False while too much input is in flight, or too much of the output that it has drawn.
  bool has_room() const;
  // When the guests next need a batch, if only to learn the time.
  Time next_tick() const;
  Time issued_at() const { return issued_at_; }
  // Its guest has been brought the time by others, and no later batch may take that back.
  void catch_up_with_clock() { issued_at_ = clocks_.now; }
  Time last_packet_at() const { return last_packet_at_; }
  uint64_t packets() const { return packets_; }  // so far, but for repeats
  // How long the latest had lain unread.
  Duration last_wait() const { return last_wait_; }

  // Its guest has made so many bytes, which are streamed to the backup.
  void primary_made(size_t bytes);
  // The guest is then given only as much input as it would get through in `longest_lag`, since a
  // cut queues behind that, and so do the answers that need the cut. Nor may a batch pass for a
  // hang. And it is given only as much as would draw half of the output that may be in flight.
  void primary_consumed(uint64_t batch, Duration longest_lag);
  // The backup runs every batch from the next one on, or none.
  void start_mirroring();
  void stop_mirroring();
  // Likewise none, but it has yet to finish those that have been issued.
  void wind_up_mirroring() { last_mirrored_ = guest_.last_fed(); }
  bool backup_has_input() const { return backup_consumed_.has_value(); }
  bool mirroring() const { return backup_consumed_ && !last_mirrored_; }
  // Returns false if the backup can't have consumed that.
  bool backup_consumed(const wire::Consumed& consumed);
  // It has the state that follows `batch`, whether or not its guest got that far.
  void backup_restored(uint64_t batch);

  // The time that the guest spent parked doesn't count against it.
  void guest_resumed() { guest_resumed_at_ = progress_at_ = clocks_.awake; }
  Time guest_resumed_at() const { return guest_resumed_at_; }
  // How long the primary's guest has had input and got no further.
  Duration guest_stuck_for() const;
  // For how long the backup's guest has been past the batch that the primary's is at.
  Duration backup_ahead_for() const;
  // How long ago the first batch was issued that the primary's guest has yet to finish.
  Duration guest_lag() const;
  // How long ago the primary finished the first batch that the backup hasn't.
  Duration backup_lag() const;
  // How long the primary's guest took over that batch.
  Duration lagging_batch_took() const;
  // The output of all batches that both guests have finished.
  uint64_t retired_output_bytes() const { return retired_output_bytes_; }

 private:
  // The packets of the next batch, after room for its header.
  struct Filling {
    Buffer bytes = Buffer(sizeof(wire::Batch));
    uint32_t packets = 0;
    size_t merged = 0;  // into those. Each may draw an answer, and so counts as in flight
    Duration longest_wait{};
  };

  struct InFlight {
    uint64_t number;
    uint32_t packets;
    size_t bytes;
    Time issued_at;
    Time consumed_at;  // by the primary
    size_t output_bytes = 0;
    Duration took{};
    size_t merged = 0;
  };

  void retire();

  Platform& platform_;
  Guest& guest_;
  const Clocks& clocks_;
  ServiceClock& service_clock_;
  Filling filling_;
  // Each mount's latest. The file server frees the locks of a mount that it doesn't hear while its
  // time passes. So these wait behind nothing, and go with whichever batch brings time.
  std::map<uint32_t, Buffer> signs_of_life_;
  Buffer issued_;
  std::vector<wire::Order> orders_;
  lockstep::RepeatFilter repeats_;
  Duration last_wait_{};
  uint64_t packets_ = 0;
  wire::Incarnation last_name_ = 0;
  Time issued_at_{};  // of the last batch that brought the time
  Time last_packet_at_ = Time::min();

  std::deque<InFlight> in_flight_;   // numbered without gaps
  size_t packets_before_guest_ = 0;  // those that the primary's guest has yet to take
  size_t most_packets_before_guest_ = tuning::kMaxPacketsBeforeGuest;
  size_t packets_in_flight_ = 0;
  size_t bytes_in_flight_ = 0;
  size_t output_in_flight_ = 0;
  uint64_t retired_output_bytes_ = 0;
  size_t latest_output_bytes_ = 0;  // of those, since the primary's guest last finished a batch
  Time progress_at_;
  Time guest_resumed_at_{};
  Time backup_passed_at_{};
  std::optional<uint64_t> backup_consumed_;
  std::optional<uint64_t> last_mirrored_;
  int64_t backup_timer_ns_ = INT64_MAX;
};

}  // namespace abreast::replica
