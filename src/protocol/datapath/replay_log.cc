#include "protocol/datapath/replay_log.h"

#include <boost/unordered/unordered_flat_set.hpp>

#include "protocol/flow/tuning.h"

namespace abreast::replica {
namespace {

constexpr uint32_t kBlockBytes = 1 << 16;

}  // namespace

uint32_t stream_length(const wire::Segment& segment) {
  if (segment.has(wire::kRst)) return 1;
  if (segment.is_datagram()) return 0;  // the guest couldn't tell a replay from a new one
  return segment.payload.size() + segment.has(wire::kSyn) + segment.has(wire::kFin);
}

ReplayLog::Span ReplayLog::span_of(const wire::Segment& segment) {
  wire::Tuple tuple{segment.source, segment.source_port, segment.destination_port};
  return {tuple, segment.sequence.value, stream_length(segment), segment.has(wire::kRst)};
}

template <typename Visit>
void ReplayLog::for_each_part(const Span& span, Visit visit) {
  if (span.is_reset != 0) return visit(Block{span.tuple, uint64_t{1} << 32 | span.start}, 0, 1);
  for (uint32_t done = 0; done < span.length;) {
    const uint32_t place = span.start + done;
    const uint32_t start = place % kBlockBytes;
    const uint32_t length = std::min(span.length - done, kBlockBytes - start);
    visit(Block{span.tuple, place / kBlockBytes}, start, start + length);
    done += length;
  }
}

void ReplayLog::on_heard(const wire::MacAddress& next_hop, const wire::Packet& packet,
                         Time arrived_at) {
  Entry entry{.arrived_ns = arrived_at.time_since_epoch().count(),
              .span = span_of(packet.segment),
              .packet_bytes = static_cast<uint16_t>(packet.bytes.size()),
              .next_hop = next_hop};
  if (entry.span.length == 0 || is_covered(entry.span)) return;
  if (log_.size() + sizeof entry + packet.bytes.size() > tuning::kMaxReplayBytes) return;
  append(log_, bytes_of(entry));
  append(log_, packet.bytes);
  ++entries_;
}

void ReplayLog::on_streamed(const wire::Segment& segment, Time now) {
  Span span = span_of(segment);
  if (span.length == 0) return;
  ++streamed_;
  for_each_part(span, [&](const Block& block, uint32_t start, uint32_t end) {
    Run& run = runs_[block];
    const bool joins = start <= run.end && end >= run.start;
    if (end < run.start) displaced_.try_emplace(block, run);
    run =
        joins ? Run{std::min(start, run.start), std::max(end, run.end), now} : Run{start, end, now};
  });
}

bool ReplayLog::is_covered(const Span& span) const {
  bool covered = true;
  for_each_part(span, [&](const Block& block, uint32_t start, uint32_t end) {
    auto is_in = [&](const Runs& runs) {
      auto found = runs.find(block);
      return found != runs.end() && start >= found->second.start && end <= found->second.end;
    };
    covered &= is_in(runs_) || (!displaced_.empty() && is_in(displaced_));
  });
  return covered;
}

bool ReplayLog::is_wanted(const Entry& entry, Time now) const {
  const bool is_recent = now <= Time(Duration(entry.arrived_ns)) + tuning::kReplayAtMostAfter;
  return is_recent && !is_covered(entry.span);
}

// Waiting until half of the log may go keeps the cost of a segment constant, however long that is.
void ReplayLog::advance(Time now) {
  if (now >= aged_at_ + tuning::kStreamedIsKnownFor) {
    compact(now);
    erase_if(runs_, [&](const auto& each) { return each.second.grew_at < aged_at_; });
    displaced_.clear();
    aged_at_ = now;
  } else if (2 * streamed_ > entries_) {
    compact(now);
  }
}

void ReplayLog::compact(Time now) {
  size_t kept = 0;
  entries_ = streamed_ = 0;
  for (Reader reader(log_); !reader.done();) {
    const uint8_t* from = reader.rest().data();
    Entry entry = reader.take<Entry>().value_or(Entry{});
    reader.take_bytes(entry.packet_bytes);
    if (!is_wanted(entry, now)) continue;
    size_t bytes = sizeof entry + entry.packet_bytes;
    if (from != &log_[kept]) std::memmove(&log_[kept], from, bytes);
    kept += bytes;
    ++entries_;
  }
  log_.resize(kept);
}

size_t ReplayLog::replay_into(InputQueue& queue, Time now) {
  if (log_.empty()) return 0;
  boost::unordered_flat_set<Span, KeyedHasher> queued(entries_, runs_.hash_function());
  for (const InputQueue::Entry& waiting : queue.entries()) {
    if (auto packet = wire::parse_packet(waiting.packet)) queued.insert(span_of(packet->segment));
  }
  size_t count = 0;
  Reader reader(log_);
  while (auto entry = reader.take<Entry>()) {
    Bytes packet = reader.take_bytes(entry->packet_bytes).value_or(Bytes{});
    if (!is_wanted(*entry, now)) continue;
    if (!queued.insert(entry->span).second) continue;
    count += queue.push(entry->next_hop, packet, Time(Duration(entry->arrived_ns)));
  }
  log_.clear();
  entries_ = 0;
  return count;
}

}  // namespace abreast::replica
