#include "replica/guest.h"

#include "base/check.h"

namespace abreast::replica {
namespace {

// About 2 ms of work, which outlasts any round of the host's loop.
constexpr size_t kMaxRecordsAheadOfFollower = 256;

wire::Batch header_of(Bytes batch) {
  return Reader(batch).take<wire::Batch>().value_or(wire::Batch{});
}

// Calls `visit` for each packet, and says whether they were all sound.
template <typename Visit>
bool for_each_packet(Reader reader, uint32_t count, Visit visit) {
  for (; count > 0; --count) {
    auto header = reader.take<wire::InPacket>();
    auto packet = wire::parse_packet(reader.rest());
    if (!header || header->kind != wire::RecordKind::kInPacket || !packet) return false;
    reader.take_bytes(packet->bytes.size());
    visit(*header, *packet);
  }
  return reader.done();
}

}  // namespace

Guest::Guest(Machine& machine, const Secret& secret, size_t max_connections)
    : machine_(machine),
      max_connections_(max_connections),
      rewriter_(
          [&machine, &secret](wire::Incarnation incarnation) {
            return wire::Sequence{machine.keyed_hash(secret, incarnation)};
          },
          random_number(machine)) {}

std::optional<wire::Batch> Guest::feed(Bytes batch) {
  Reader reader(batch);
  auto header = reader.take<wire::Batch>();
  if (!header || header->kind != wire::RecordKind::kBatch || header->number <= last_fed_ ||
      !for_each_packet(reader, header->packet_count, [](auto&, auto&) {})) {
    return std::nullopt;
  }
  last_fed_ = header->number;
  if (!waiting_.empty() || !try_write(batch)) waiting_.emplace_back(batch.begin(), batch.end());
  return header;
}

void Guest::pump() {
  while (!waiting_.empty() && try_write(waiting_.front())) waiting_.pop_front();
}

bool Guest::try_write(Bytes batch) {
  if (follows_ && (at_cut_ || records_ahead_ >= kMaxRecordsAheadOfFollower)) return false;
  const wire::Batch header = header_of(batch);
  const size_t records = 1 + header.packet_count;
  if (!machine_.guest_has_room(records, batch.size())) return false;

  records_of_batch_.push_back(records);
  records_ahead_ += records;
  Reader reader(batch.subspan(sizeof header));
  machine_.write_to_guest({bytes_of(header)});
  for_each_packet(reader, header.packet_count, [&](wire::InPacket in, const wire::Packet& packet) {
    if (packet.segment.dials()) return machine_.write_to_guest({bytes_of(in), packet.bytes});
    auto [incarnation, ack] = rewriter_.inbound(packet.segment);
    in.incarnation = incarnation;
    Bytes headers = packet.headers();
    scratch_.assign(headers.begin(), headers.end());
    wire::overwrite_ack(scratch_, packet, ack);
    machine_.write_to_guest({bytes_of(in), scratch_, packet.segment.payload});
  });
  machine_.publish_to_guest();
  at_cut_ = (header.flags & wire::Batch::kCut) != 0;
  if (at_cut_) cuts_.push_back(header.number);
  return true;
}

Guest::Event Guest::on_record(Bytes record) {
  Reader reader(record);
  if (record.empty() || parked_) return Broken{};
  // Holding back input must be enough to stop its output.
  if (consumed_ == last_fed_ && !must_park()) return Broken{};
  switch (static_cast<wire::RecordKind>(record[0])) {
    case wire::RecordKind::kOutPacket: {
      auto header = reader.take<wire::OutPacket>();
      auto packet = wire::parse_packet(reader.rest());
      if (!header || !packet) return Broken{};
      auto report = rewriter_.outbound(*header, packet->segment);
      if (rewriter_.size() > max_connections_) return Broken{};
      if (!report) return Nothing{};
      return Output{*report, packet->segment.payload};
    }
    case wire::RecordKind::kClosed: {
      auto closed = reader.take<wire::Closed>();
      if (!closed || closed->incarnation == 0) return Broken{};
      return Output{rewriter_.closed(*closed)};
    }
    case wire::RecordKind::kConsumed: {
      auto consumed = reader.take<wire::Consumed>();
      if (!consumed || consumed->batch != consumed_ + 1 || records_of_batch_.empty() ||
          must_park()) {
        return Broken{};
      }
      records_ahead_ -= records_of_batch_.front();
      records_of_batch_.pop_front();
      consumed_ = consumed->batch;
      next_timer_ns_ = consumed->next_timer_ns;
      return *consumed;
    }
    case wire::RecordKind::kParked:
      if (!must_park()) return Broken{};
      cuts_.pop_front();
      parked_ = true;
      return wire::Parked{};
    default:
      return Broken{};
  }
}

std::optional<Duration> Guest::input_left_before(const Cut& cut) const {
  if (at_cut_ || waiting_.empty()) return std::nullopt;
  wire::Batch next = header_of(waiting_.front());
  if (next.number > cut.batch) return std::nullopt;
  return std::max(Duration(cut.stamp_ns - next.stamp_ns), Duration{});
}

void Guest::skip_to(const Cut& cut) {
  ABREAST_CHECK(input_left_before(cut).has_value());
  // The guest takes batches without gaps, so an empty cut stands in for the next.
  wire::Batch next = header_of(waiting_.front());
  while (!waiting_.empty() && header_of(waiting_.front()).number <= cut.batch) waiting_.pop_front();
  wire::Batch early{.flags = wire::Batch::kCut, .number = next.number, .stamp_ns = next.stamp_ns};
  append(waiting_.emplace_front(), bytes_of(early));
  pump();
}

void Guest::resume() {
  ABREAST_CHECK(parked_);
  parked_ = at_cut_ = false;
  machine_.resume_guest();
  pump();
}

void Guest::restore(uint64_t batch, const std::vector<lockstep::Offset>& changes) {
  ABREAST_CHECK(parked_);
  rewriter_.restore(changes);
  consumed_ = batch;
  last_fed_ = std::max(last_fed_, batch);
}

}  // namespace abreast::replica
