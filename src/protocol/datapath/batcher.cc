#include "protocol/datapath/batcher.h"

#include "base/check.h"
#include "protocol/flow/tuning.h"
#include "protocol/lockstep/timestamp_echo.h"

namespace abreast::replica {
namespace {

constexpr size_t kMaxSignsOfLife = 1024;

void append_record(Buffer& batch, const wire::InPacket& header, const wire::Packet& packet) {
  append(batch, bytes_of(header));
  append(batch, packet.bytes);
  wire::clear_id_and_checksums(MutableBytes(batch).last(packet.bytes.size()), packet);
}

}  // namespace

Batcher::Batcher(Platform& platform, Guest& guest, const Clocks& clocks,
                 ServiceClock& service_clock)
    : platform_(platform),
      guest_(guest),
      clocks_(clocks),
      service_clock_(service_clock),
      progress_at_(clocks.awake) {}

void Batcher::add(const wire::MacAddress& next_hop, const wire::Packet& packet, Duration waited,
                  bool drops_repeats) {
  if (wire::is_sign_of_life(packet.segment)) [[unlikely]] {
    if (signs_of_life_.size() == kMaxSignsOfLife) signs_of_life_.clear();  // they soon come again
    Buffer& record = signs_of_life_[packet.segment.source.value];
    record.clear();
    return append_record(record, {.next_hop = next_hop}, packet);
  }
  last_packet_at_ = clocks_.now;
  last_wait_ = waited;
  if (!drops_repeats) {
    repeats_.note(packet.segment);
  } else if (repeats_.is_repeat(packet.segment)) {
    return;
  }
  packets_ += 1 + packet.bytes.size() / tuning::kBytesLikeAnotherPacket;
  bool stale = waited > lockstep::TimestampEcho::kStaleAfter;
  wire::InPacket header{.stale = static_cast<uint8_t>(stale), .next_hop = next_hop};
  if (packet.segment.dials()) {
    // The service's clock never goes back, from one primary to the next. Names run ahead of it only
    // by a nanosecond for each SYN that is read at one time, which no takeover is as quick as.
    last_name_ = std::max<wire::Incarnation>(last_name_ + 1, service_clock_.stamp(clocks_.now));
    header.incarnation = last_name_;
  }
  append_record(filling_.bytes, header, packet);
  ++filling_.packets;
  filling_.merged += packet.merged;
  packets_in_flight_ += packet.merged;
  filling_.longest_wait = std::max(filling_.longest_wait, waited);
}

bool Batcher::add(const wire::Order& order) {
  if (orders_.size() == UINT8_MAX) return false;
  orders_.push_back(order);
  return true;
}

bool Batcher::full() const {
  return filling_.packets >= tuning::kMaxBatchPackets ||
         filling_.bytes.size() >= tuning::kMaxBatchBytes;
}

Batcher::Issued Batcher::issue(uint8_t flags, wire::FileAnswer file_answer, Brings brings) {
  std::optional<Filling> nothing;
  Filling& filling = brings == Brings::kAll ? filling_ : nothing.emplace();
  const bool brings_time = brings != Brings::kNoTime || issued_at_ == Time{};
  if (brings_time) {
    issued_at_ = clocks_.now;
    for (const auto& [mount, record] : signs_of_life_) append(filling.bytes, record);
    filling.packets += signs_of_life_.size();
    signs_of_life_.clear();
  }
  if (!orders_.empty()) {
    const auto* bytes = reinterpret_cast<const uint8_t*>(orders_.data());
    filling.bytes.insert(filling.bytes.begin() + sizeof(wire::Batch), bytes,
                         bytes + orders_.size() * sizeof(wire::Order));
  }
  if (auto time = brings_time ? service_clock_.time_to_set(platform_, clocks_.now) : std::nullopt) {
    flags |= wire::Batch::kSetsTime;
    Bytes bytes = bytes_of(*time);
    filling.bytes.insert(filling.bytes.begin() + sizeof(wire::Batch), bytes.begin(), bytes.end());
  }
  if (mirroring()) flags |= wire::Batch::kMirrored;
  wire::Batch header{.flags = flags,
                     .order_count = static_cast<uint8_t>(orders_.size()),
                     .file_answer = file_answer,
                     .packet_count = std::exchange(filling.packets, 0),
                     .number = guest_.last_fed() + 1,
                     .stamp_ns = service_clock_.stamp(issued_at_)};
  std::ranges::copy(bytes_of(header), filling.bytes.begin());
  orders_.clear();
  std::swap(filling.bytes, issued_);
  filling.bytes.resize(sizeof header);

  if (guest_.consumed() == guest_.last_fed()) progress_at_ = clocks_.awake;
  ABREAST_CHECK(guest_.feed(issued_));
  in_flight_.push_back({header.number, header.packet_count, issued_.size(), clocks_.awake});
  in_flight_.back().merged = std::exchange(filling.merged, 0);
  packets_in_flight_ += header.packet_count;
  packets_before_guest_ += header.packet_count;
  bytes_in_flight_ += issued_.size();
  return {header, issued_, std::exchange(filling.longest_wait, {})};
}

bool Batcher::timers_are_behind(Duration longest_lag) const {
  const Time due = std::max(issued_at_, service_clock_.when(guest_.next_timer_ns(), clocks_.now));
  return clocks_.now - due > longest_lag / tuning::kTimersShareOfLagIsOneIn;
}

bool Batcher::has_room() const {
  // Each batch carries some time. A server whose timers write would make up for all of a long
  // pause, and so make the next one longer.
  if (guest_.parked() && guest_lag() > tuning::kLongestTurn) return false;
  return packets_before_guest_ + filling_.packets < most_packets_before_guest_ &&
         packets_in_flight_ < tuning::kMaxPacketsInFlight &&
         bytes_in_flight_ < tuning::kMaxBytesInFlight &&
         output_in_flight_ < tuning::kMaxOutputInFlight;
}

Time Batcher::next_tick() const {
  // A guest that has a batch to come will say afterwards when it wants the next.
  // Its twin's timers wait for that too, or they would bury a guest that crawls in batches, and
  // keep the twin so busy that the two seemed alike.
  const bool is_idle = guest_.consumed() == guest_.last_fed();
  int64_t timer_ns = is_idle ? guest_.next_timer_ns() : INT64_MAX;
  if (is_idle && backup_consumed_ == guest_.last_fed())
    timer_ns = std::min(timer_ns, backup_timer_ns_);
  return service_clock_.when(timer_ns, issued_at_ + tuning::kIdleTick);
}

void Batcher::primary_made(size_t bytes) {
  latest_output_bytes_ += bytes;
  output_in_flight_ += bytes;
}

void Batcher::primary_consumed(uint64_t batch, Duration longest_lag) {
  const Duration took = clocks_.awake - std::exchange(progress_at_, clocks_.awake);
  if (!in_flight_.empty() && batch >= in_flight_.front().number) {
    InFlight& consumed = in_flight_[batch - in_flight_.front().number];
    consumed.consumed_at = progress_at_;
    consumed.took = took;
    consumed.output_bytes = std::exchange(latest_output_bytes_, 0);
    packets_before_guest_ -= consumed.packets;
    if (consumed.packets > 0) {
      // One batch may have been all ACKs, so the bound only doubles.
      const size_t would_take = longest_lag * consumed.packets / std::max(took, Duration(1));
      const size_t would_draw = tuning::kMaxOutputInFlight / 2 * consumed.packets /
                                std::max<size_t>(consumed.output_bytes, 1);
      most_packets_before_guest_ =
          std::clamp(std::min({would_take, would_draw, 2 * most_packets_before_guest_}),
                     tuning::kMinPacketsBeforeGuest, tuning::kMaxPacketsBeforeGuest);
    }
  }
  retire();
}

void Batcher::start_mirroring() { backup_consumed_ = guest_.last_fed(); }

void Batcher::stop_mirroring() {
  backup_consumed_.reset();
  last_mirrored_.reset();
  backup_timer_ns_ = INT64_MAX;
  retire();
}

bool Batcher::backup_consumed(const wire::Consumed& consumed) {
  if (!backup_consumed_ || consumed.batch < *backup_consumed_ ||
      consumed.batch > guest_.last_fed()) {
    return false;
  }
  if (*backup_consumed_ <= guest_.consumed()) backup_passed_at_ = clocks_.awake;
  backup_consumed_ = consumed.batch;
  backup_timer_ns_ = consumed.next_timer_ns;
  retire();
  return true;
}

void Batcher::backup_restored(uint64_t batch) {
  if (last_mirrored_ == batch) return stop_mirroring();
  if (backup_consumed_) backup_consumed_ = std::max(*backup_consumed_, batch);
  retire();
}

void Batcher::retire() {
  uint64_t done = std::min(guest_.consumed(), backup_consumed_.value_or(UINT64_MAX));
  for (; !in_flight_.empty() && in_flight_.front().number <= done; in_flight_.pop_front()) {
    packets_in_flight_ -= in_flight_.front().packets + in_flight_.front().merged;
    bytes_in_flight_ -= in_flight_.front().bytes;
    output_in_flight_ -= in_flight_.front().output_bytes;
    retired_output_bytes_ += in_flight_.front().output_bytes;
  }
}

Duration Batcher::guest_stuck_for() const {
  bool has_work = guest_.consumed() < guest_.last_fed() && !guest_.parked();
  return has_work ? clocks_.awake - progress_at_ : Duration{};
}

Duration Batcher::backup_ahead_for() const {
  return backup_consumed_ > guest_.consumed() ? clocks_.awake - backup_passed_at_ : Duration{};
}

Duration Batcher::guest_lag() const {
  if (in_flight_.empty() || guest_.consumed() == guest_.last_fed()) return {};
  uint64_t first = std::max(guest_.consumed() + 1, in_flight_.front().number);
  return clocks_.awake - in_flight_[first - in_flight_.front().number].issued_at;
}

Duration Batcher::backup_lag() const {
  if (!backup_consumed_ || *backup_consumed_ >= guest_.consumed()) return {};
  return clocks_.awake - in_flight_.front().consumed_at;
}

Duration Batcher::lagging_batch_took() const {
  return backup_lag() > Duration{} ? in_flight_.front().took : Duration{};
}

}  // namespace abreast::replica
