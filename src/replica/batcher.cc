#include "replica/batcher.h"

#include "base/check.h"

namespace abreast::replica {
namespace {

constexpr uint32_t kMaxBatchPackets = 128;
constexpr size_t kMaxBatchBytes = 128 << 10;
constexpr size_t kMaxPacketsInFlight = 16384;
// Enough to keep the guest busy. Any more would only delay a cut.
constexpr size_t kMaxPacketsBeforeGuest = 2048;
constexpr size_t kMaxBytesInFlight = 4 << 20;
constexpr Duration kBacklogWait = 40ms;
// Even an idle guest gets batches, or nobody would notice that it had hung.
constexpr Duration kIdleTick = 50ms;
// Incarnations count up within an epoch, and only one replica is ever an epoch's primary.
constexpr int kSynCountBits = 40;

}  // namespace

Batcher::Batcher(Replica& replica)
    : replica_(replica), filling_(sizeof(wire::Batch)), progress_at_(replica.clocks.awake) {}

void Batcher::add(const wire::MacAddress& next_hop, const wire::Packet& packet, Duration waited) {
  last_packet_at_ = replica_.clocks.now;
  crowding_.note_wait(waited);
  if (waited > kBacklogWait) {
    backlog_until_ = replica_.clocks.now + kBacklogWait;
    if (repeats_.is_repeat(packet.segment)) return;
  }
  crowding_.admit(packet.bytes.size());
  bool stale = waited > lockstep::TimestampEcho::kStaleAfter;
  wire::InPacket header{.stale = static_cast<uint8_t>(stale), .next_hop = next_hop};
  if (packet.segment.dials()) {
    header.incarnation = replica_.seat->record().epoch << kSynCountBits | ++syn_count_;
  }
  append(filling_, bytes_of(header));
  append(filling_, packet.bytes);
  ++packet_count_;
}

bool Batcher::full() const {
  return packet_count_ >= kMaxBatchPackets || filling_.size() >= kMaxBatchBytes;
}

Batcher::Issued Batcher::issue(uint8_t flags) {
  Guest& guest = *replica_.guest;
  const Clocks& clocks = replica_.clocks;
  if (has_backlog()) flags |= wire::Batch::kBacklog;
  wire::Batch header{.flags = flags,
                     .packet_count = std::exchange(packet_count_, 0),
                     .number = guest.last_fed() + 1,
                     .stamp_ns = replica_.service_clock.stamp(clocks.now)};
  std::ranges::copy(bytes_of(header), filling_.begin());
  std::swap(filling_, issued_);
  filling_.resize(sizeof header);

  if (guest.consumed() == guest.last_fed()) progress_at_ = clocks.awake;
  ABREAST_CHECK(guest.feed(issued_));
  in_flight_.push_back({header.number, header.packet_count, issued_.size(), clocks.awake});
  packets_in_flight_ += header.packet_count;
  packets_before_guest_ += header.packet_count;
  bytes_in_flight_ += issued_.size();
  issued_at_ = clocks.now;
  return {header, issued_};
}

bool Batcher::has_room() const {
  if (in_flight_.empty()) return true;
  // Beyond the lag limit, so that pushing back can't hide a backup that is too slow.
  Duration oldest_allowed = replica_.settings.lag_limit * 2;
  return packets_before_guest_ < kMaxPacketsBeforeGuest &&
         packets_in_flight_ < kMaxPacketsInFlight && bytes_in_flight_ < kMaxBytesInFlight &&
         replica_.clocks.awake < in_flight_.front().issued_at + oldest_allowed;
}

bool Batcher::is_crowded_out() {
  Time now = replica_.clocks.now;
  if (!crowding_.look_is_due(now)) return false;
  if (!has_backlog() && has_room()) crowding_.note_wait({});  // packets may just have stopped
  return crowding_.look(now, replica_.machine.guest_faults(), syn_count_);
}

Time Batcher::next_tick() const {
  const Guest& guest = *replica_.guest;
  // A guest that has a batch to come will say afterwards when it wants the next.
  int64_t timer_ns = guest.consumed() == guest.last_fed() ? guest.next_timer_ns() : INT64_MAX;
  if (backup_consumed_ == guest.last_fed()) timer_ns = std::min(timer_ns, backup_timer_ns_);
  return replica_.service_clock.when(timer_ns, issued_at_ + kIdleTick);
}

void Batcher::primary_consumed(uint64_t batch) {
  progress_at_ = replica_.clocks.awake;
  if (!in_flight_.empty() && batch >= in_flight_.front().number) {
    InFlight& consumed = in_flight_[batch - in_flight_.front().number];
    consumed.consumed_at = progress_at_;
    packets_before_guest_ -= consumed.packets;
  }
  retire();
}

void Batcher::start_mirroring() { backup_consumed_ = replica_.guest->last_fed(); }

void Batcher::stop_mirroring() {
  backup_consumed_.reset();
  backup_timer_ns_ = INT64_MAX;
  retire();
}

bool Batcher::backup_consumed(const wire::Consumed& consumed) {
  if (!backup_consumed_ || consumed.batch != *backup_consumed_ + 1 ||
      consumed.batch > replica_.guest->last_fed()) {
    return false;
  }
  backup_consumed_ = consumed.batch;
  backup_timer_ns_ = consumed.next_timer_ns;
  retire();
  return true;
}

void Batcher::backup_restored(uint64_t batch) {
  if (backup_consumed_) backup_consumed_ = batch;
  retire();
}

void Batcher::retire() {
  uint64_t done = std::min(replica_.guest->consumed(), backup_consumed_.value_or(UINT64_MAX));
  for (; !in_flight_.empty() && in_flight_.front().number <= done; in_flight_.pop_front()) {
    packets_in_flight_ -= in_flight_.front().packets;
    bytes_in_flight_ -= in_flight_.front().bytes;
  }
}

Duration Batcher::guest_stuck_for() const {
  const Guest& guest = *replica_.guest;
  bool has_work = guest.consumed() < guest.last_fed() && !guest.parked();
  return has_work ? replica_.clocks.awake - progress_at_ : Duration{};
}

Duration Batcher::oldest_input_age() const {
  return in_flight_.empty() ? Duration{} : replica_.clocks.awake - in_flight_.front().issued_at;
}

Duration Batcher::backup_lag() const {
  if (!backup_consumed_ || *backup_consumed_ >= replica_.guest->consumed()) return {};
  return replica_.clocks.awake - in_flight_.front().consumed_at;
}

}  // namespace abreast::replica
