#include "protocol/datapath/guest.h"

#include "base/span.h"
#include "base/check.h"

namespace abreast::replica {

static Time since, parked_at;

Guest::Guest(GuestPort& port, Platform& platform, const Secret& secret, size_t max_connections)
    : port_(port),
      max_connections_(max_connections),
      rewriter_(
          [&platform, &secret](wire::Incarnation incarnation) {
            return wire::Sequence{platform.keyed_hash(secret, incarnation)};
          },
          random_number(platform)) {}

std::optional<wire::Batch> Guest::feed(Bytes batch) {
  const wire::BatchReader reader(batch);
  const wire::Batch& header = reader.header();
  if (!parse(reader) || header.number <= last_fed_) return std::nullopt;
  last_fed_ = header.number;
  if (waiting_.empty() && may_write(batch)) {
    write_parsed(reader);
  } else {
    asked_.clear();
    waiting_.emplace_back(batch.begin(), batch.end());
  }
  return header;
}

void Guest::pump() {
  for (; !waiting_.empty() && may_write(waiting_.front()); waiting_.pop_front()) {
    const wire::BatchReader reader(waiting_.front());
    ABREAST_CHECK(parse(reader));
    write_parsed(reader);
  }
}

bool Guest::parse(const wire::BatchReader& reader) {
  parsed_.clear();
  return reader.for_each_packet([&](const wire::InPacket& in, const wire::Packet& packet) {
    rewriter_.prefetch_inbound(packet.segment);
    parsed_.push_back({in, packet});
  });
}

bool Guest::may_write(Bytes batch) const {
  if (follows_ && at_cut_) return false;
  return port_.guest_has_room(1 + wire::BatchReader(batch).header().packet_count, batch.size());
}

void Guest::write_parsed(const wire::BatchReader& reader) {
  const wire::Batch& header = reader.header();
  asked_.clear();
  if (batches_ahead_++ == 0) since = Clock::now();
  port_.write_to_guest({reader.record()});
  for (auto& [in, packet] : parsed_) {
    wire::Sequence ack;
    if (packet.segment.dials()) {
      ack = rewriter_.start_for_successor(packet.segment, in.incarnation);
    } else {
      const auto inbound = rewriter_.inbound(packet.segment);
      in.incarnation = inbound.incarnation;
      ack = inbound.ack;
      if (!packet.segment.payload.empty()) asked_.push_back(in.incarnation);
    }
    const Bytes headers = packet.headers();
    scratch_.assign(headers.begin(), headers.end());
    wire::overwrite_ack(scratch_, packet, ack);
    port_.write_to_guest({bytes_of(in), scratch_, packet.segment.payload});
  }
  port_.publish_to_guest();
  at_cut_ = (header.flags & wire::Batch::kCut) != 0;
  if (at_cut_) cuts_.push_back(header.number);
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
      draws_ = reader.rest();
      if (draws_.size() > wire::kMaxDraws * sizeof(uint64_t)) return Broken{};
      --batches_ahead_;
      if (const Time now = Clock::now(), was = std::exchange(since, now); now - was > 150us) trace::note("guest", was, now);
      consumed_ = consumed->batch;
      next_timer_ns_ = consumed->next_timer_ns;
      return *consumed;
    }
    case wire::RecordKind::kParked:
      if (!must_park()) return Broken{};
      cuts_.pop_front();
      parked_ = true;
      parked_at = Clock::now();
      trace::note("to-park", since, parked_at);
      return wire::Parked{};
    default:
      return Broken{};
  }
}

void Guest::resume() {
  ABREAST_CHECK(parked_);
  parked_ = at_cut_ = false;
  since = Clock::now();
  trace::note("parked", parked_at, since);
  port_.resume_guest();
  trace::Faults span{{"F:pump"}};
  pump();
}

void Guest::restore(uint64_t batch, const std::vector<lockstep::Offset>& changes) {
  ABREAST_CHECK(parked_);
  rewriter_.restore(changes);
  consumed_ = batch;
  last_fed_ = std::max(last_fed_, batch);
}

}  // namespace abreast::replica
