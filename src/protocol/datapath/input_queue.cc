#include "protocol/datapath/input_queue.h"

#include <algorithm>

#include "protocol/wire/ipv4.h"

namespace abreast::replica {
namespace {

constexpr int kSlotBits = 18;
// Each merge copies the whole packet.
constexpr size_t kMaxMergedBytes = 4096;
// The merged segment has the later ACK. TCP drops a segment whose own ACK is far out (RFC 5961), so
// no merge may lend a sound one to forged bytes, nor a forged one to sound bytes.
constexpr uint32_t kMaxAckStepBytes = UINT16_MAX;

uint64_t connection_of(const wire::Segment& segment) {
  return wire::Tuple{segment.source, segment.source_port, segment.destination_port}.packed();
}

// It has only bytes, an ACK, a window and perhaps timestamps.
bool is_plain(const wire::Packet& packet) {
  constexpr size_t kTcpHeaderBytes = 20;
  const size_t options = packet.segment.timestamps ? wire::Timestamps::kPaddedBytes : 0;
  return (packet.segment.flags & ~wire::kPush) == wire::kAck &&
         packet.headers().size() == wire::kIpHeaderBytes + kTcpHeaderBytes + options;
}

bool is_no_older(const wire::Segment& next, const wire::Segment& last) {
  if (next.timestamps && last.timestamps)
    return static_cast<int32_t>(next.timestamps->value - last.timestamps->value) >= 0;
  return !next.timestamps && !last.timestamps;
}

// The bytes that `next` adds to `last`, if one segment can say all that the two do.
std::optional<Bytes> continuation(const wire::Segment& last, const wire::Segment& next) {
  const size_t start = next.sequence.distance_from(last.sequence);
  // The guest counts these, to find a loss.
  const bool is_duplicate_ack =
      next.payload.empty() && next.ack == last.ack && next.window == last.window;
  if (start > last.payload.size() || next.ack.distance_from(last.ack) > kMaxAckStepBytes ||
      is_duplicate_ack || !is_no_older(next, last)) {
    return std::nullopt;
  }
  const size_t overlap = std::min(last.payload.size() - start, next.payload.size());
  if (!std::ranges::equal(last.payload.subspan(start, overlap), next.payload.first(overlap)))
    return std::nullopt;
  return next.payload.subspan(overlap);
}

}  // namespace

bool InputQueue::push(const wire::MacAddress& next_hop, Bytes packet, Time arrived_at) {
  if (!append_entry(next_hop, packet, arrived_at)) return false;
  sealed_ = taken_ + entries_.size();
  return true;
}

bool InputQueue::append_entry(const wire::MacAddress& next_hop, Bytes packet, Time arrived_at) {
  if (!has_room() || packet.empty()) return false;
  bytes_ += packet.size();
  entries_.push_back({next_hop, Buffer(packet.begin(), packet.end()), arrived_at});
  places_.emplace_back();
  return true;
}

void InputQueue::merge(const wire::MacAddress& next_hop, const wire::Packet& packet,
                       Time arrived_at) {
  constexpr uint64_t kOdd = 0x9e3779b97f4a7c15;
  const wire::Segment& next = packet.segment;
  if (latest_.empty()) latest_.resize(size_t{1} << kSlotBits);
  uint64_t& latest = latest_[connection_of(next) * kOdd >> (64 - kSlotBits)];
  Entry* entry = latest > sealed_ && is_waiting(latest) ? &entries_[latest - taken_ - 1] : nullptr;
  const auto last = entry != nullptr ? wire::parse_packet(entry->packet) : std::nullopt;
  bool is_behind_it = false;
  if (last && is_plain(*last) && is_plain(packet) && entry->next_hop == next_hop &&
      (entry->arrived_at < parted_at_) == (arrived_at < parted_at_) &&
      connection_of(last->segment) == connection_of(next)) {
    if (extend(*entry, last->segment, next)) return;
    is_behind_it = beyond(next.sequence + next.payload.size(), last->segment.sequence) <= 0 &&
                   !next.payload.empty();
  }
  // What follows may overtake a repeat of older bytes, and nothing else.
  if (!append_entry(next_hop, packet.bytes, arrived_at) || is_behind_it) return;
  const uint64_t previous = std::exchange(latest, taken_ + entries_.size());
  if (!last) return;
  const bool was_full = last->segment.payload.size() + next.payload.size() > kMaxMergedBytes;
  places_.back() = {previous, places_[previous - taken_ - 1].full_before + (was_full ? 1 : 0)};
  if (was_full) busy_.emplace(places_.back().full_before, latest);
}

bool InputQueue::extend(Entry& entry, const wire::Segment& last, const wire::Segment& next) {
  const std::optional<Bytes> added = continuation(last, next);
  if (!added || last.payload.size() + added->size() > kMaxMergedBytes) return false;
  payload_.assign(last.payload.begin(), last.payload.end());
  append(payload_, *added);
  wire::Segment merged = next;
  merged.sequence = last.sequence;
  merged.flags |= last.flags;
  merged.payload = payload_;
  entry.packet.clear();
  wire::append_packet(entry.packet, merged);
  bytes_ += added->size();
  if (!added->empty()) {
    ++entry.merged;
    ++merged_;
  }
  return true;
}

bool InputQueue::is_waiting(uint64_t number) const {
  return number > taken_ && !entries_[number - taken_ - 1].packet.empty();
}

void InputQueue::hasten_busiest() {
  if (busy_.empty() || taken_ < sealed_) return;
  for (uint64_t number = busy_.rbegin()->second; is_waiting(number);
       number = places_[number - taken_ - 1].previous) {
    hastened_.push_back(number);
  }
}

InputQueue::Entry InputQueue::take() {
  if (hastened_.empty() && owed_bytes_ == 0) hasten_busiest();
  if (hastened_.empty()) {
    owed_bytes_ -= std::min(owed_bytes_, entries_.front().packet.size());
    return take(taken_ + 1);
  }
  const uint64_t number = hastened_.back();
  hastened_.pop_back();
  owed_bytes_ += entries_[number - taken_ - 1].packet.size();
  return take(number);
}

InputQueue::Entry InputQueue::take(uint64_t number) {
  const size_t index = number - taken_ - 1;
  Entry entry = std::exchange(entries_[index], {});
  if (places_[index].full_before > 0) busy_.erase({places_[index].full_before, number});
  merged_ -= entry.merged;
  bytes_ -= entry.packet.size();
  for (; !entries_.empty() && entries_.front().packet.empty(); ++taken_) {
    entries_.pop_front();
    places_.pop_front();
  }
  if (entries_.empty()) owed_bytes_ = kFirstBytesInTurn;
  return entry;
}

}  // namespace abreast::replica
