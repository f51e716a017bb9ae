#include "protocol/replica/guest.h"

#include "base/check.h"
#include "protocol/wire/batch_reader.h"

namespace abreast::replica {

Guest::Guest(GuestPort& port, Platform& platform, const Secret& secret, size_t max_connections)
    : port_(port),
      max_connections_(max_connections),
      rewriter_(
          [&platform, &secret](wire::Incarnation incarnation) {
            return wire::Sequence{platform.keyed_hash(secret, incarnation)};
          },
          random_number(platform)) {}

std::optional<wire::Batch> Guest::feed(Bytes batch) {
  wire::BatchReader reader(batch);
  const wire::Batch& header = reader.header();
  if (!reader.for_each_packet([](auto&, auto&) {}) || header.number <= last_fed_)
    return std::nullopt;
  last_fed_ = header.number;
  if (!waiting_.empty() || !try_write(batch)) waiting_.emplace_back(batch.begin(), batch.end());
  return header;
}

void Guest::pump() {
  while (!waiting_.empty() && try_write(waiting_.front())) waiting_.pop_front();
}

bool Guest::try_write(Bytes batch) {
  if (follows_ && at_cut_) return false;
  const wire::BatchReader reader(batch);
  const wire::Batch& header = reader.header();
  const size_t records = 1 + header.packet_count;
  if (!port_.guest_has_room(records, batch.size())) return false;

  ++batches_ahead_;
  port_.write_to_guest({reader.record()});
  reader.for_each_packet([&](wire::InPacket in, const wire::Packet& packet) {
    if (packet.segment.dials()) return port_.write_to_guest({bytes_of(in), packet.bytes});
    auto [incarnation, ack] = rewriter_.inbound(packet.segment);
    in.incarnation = incarnation;
    Bytes headers = packet.headers();
    scratch_.assign(headers.begin(), headers.end());
    wire::overwrite_ack(scratch_, packet, ack);
    port_.write_to_guest({bytes_of(in), scratch_, packet.segment.payload});
  });
  port_.publish_to_guest();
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
      if (!header || !packet || !was_fed(header->batches_ahead)) return Broken{};
      auto report = rewriter_.outbound(*header, packet->segment);
      if (rewriter_.size() > max_connections_) return Broken{};
      if (!report) return Nothing{};
      return Output{*report, packet->segment.payload};
    }
    case wire::RecordKind::kClosed: {
      auto closed = reader.take<wire::Closed>();
      if (!closed || closed->incarnation == 0 || !was_fed(closed->batches_ahead)) return Broken{};
      return Output{rewriter_.closed(*closed)};
    }
    case wire::RecordKind::kConsumed: {
      auto consumed = reader.take<wire::Consumed>();
      if (!consumed || consumed->batch != consumed_ + 1 || batches_ahead_ == 0 || must_park()) {
        return Broken{};
      }
      --batches_ahead_;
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

void Guest::resume() {
  ABREAST_CHECK(parked_);
  parked_ = at_cut_ = false;
  port_.resume_guest();
  pump();
}

void Guest::restore(uint64_t batch, const std::vector<lockstep::Offset>& changes) {
  ABREAST_CHECK(parked_);
  rewriter_.restore(changes);
  consumed_ = batch;
  last_fed_ = std::max(last_fed_, batch);
}

}  // namespace abreast::replica
