#include "support/twins.h"

#include <fmt/core.h>

#include <utility>

namespace abreast::support {

Flow nth_flow(uint32_t n) {
  return {.incarnation = uint64_t{n} + 100,
          .tuple = {{kClientAddress.value + n / 1000 + 1},
                    static_cast<uint16_t>(1024 + n % 1000),
                    kServicePort},
          .client = {n * 0x9e3779b1U},
          .on_wire = {n * 0x85ebca6bU},
          .guest = {{{n * 0xc2b2ae35U + 1}, {n * 0x27d4eb2fU + 2}}}};
}

Twins::Twins(size_t max_connections)
    : rewriters_{make_rewriter(), make_rewriter()}, comparator_(*this, max_connections) {
  comparator_.commit(lockstep::Comparator::Mode::kCompare);
}

lockstep::Rewriter Twins::make_rewriter() {
  // Whatever makes the flow that is speaking start at its `on_wire`.
  auto hash = [this](uint64_t) {
    return flows_[speaking_].on_wire - (wire::is_dialled(speaking_) ? wire::lead_of(speaking_) : 0);
  };
  return {hash, 42};
}

wire::Sequence Twins::first_of(Side side, const Flow& flow) const {
  auto known = flows_.find(flow.incarnation);
  return (known == flows_.end() ? flow : known->second).guest[side] + 1;
}

void Twins::send(Side side, const Flow& flow, const Sent& sent) {
  if (flows_.try_emplace(flow.incarnation, flow).second) latest_[flow.tuple] = flow;
  wire::Segment segment = lockstep::segment_to(flow.tuple);
  segment.sequence = first_of(side, flow) + static_cast<uint32_t>(sent.at);
  if (!sent.dials) segment.ack = flow.client + 1 + sent.acked;
  segment.flags = sent.flags | (sent.dials ? 0 : wire::kAck);
  segment.window = sent.window;
  segment.options.mss = sent.mss;
  segment.payload = as_bytes(sent.text);
  uint32_t length = sent.text.size() + (segment.has(wire::kSyn | wire::kFin) ? 1 : 0);
  send_packet(side,
              {.flags = static_cast<uint8_t>((sent.quiet ? wire::OutPacket::kQuiet : 0) |
                                             (sent.drawn ? wire::OutPacket::kDrawn : 0)),
               .next_hop = kClientMac,
               .incarnation = flow.incarnation,
               .written_end = (segment.sequence + length + sent.unsent).value,
               .client_mss = 1460,
               .has_timestamps = static_cast<uint8_t>(sent.echo.has_value()),
               .echo = sent.echo.value_or(0),
               .batches_ahead = sent.batches_ahead,
               .sack = sent.sack,
               .window_bytes = sent.window,
               .window_shift = sent.window_shift},
              packet_of(segment));
}

void Twins::both_send(const Flow& flow, const Sent& sent) {
  for (Side side : {kPrimary, kBackup}) send(side, flow, sent);
}

void Twins::send_packet(Side side, const wire::OutPacket& header, Bytes packet) {
  auto parsed = wire::parse_packet(packet);
  if (!parsed) return;
  speaking_ = header.incarnation;
  auto report = rewriters_[side].outbound(header, parsed->segment);
  if (report) comparator_.take(side, *report, parsed->segment.payload);
}

void Twins::close(Side side, const Flow& flow) {
  comparator_.take(
      side, rewriters_[side].closed({.incarnation = flow.incarnation, .tuple = flow.tuple}), {});
}

Flow Twins::open(const Flow& flow) {
  both_send(flow, kSynAck);
  end_batch();
  release();
  return flow;
}

void Twins::end_batch(Side side) { comparator_.consumed(side, ++batches_[side]); }

void Twins::end_batch() {
  for (Side side : {kPrimary, kBackup}) end_batch(side);
}

void Twins::wait(Duration time) {
  for (Time end = now_ + time; now_ < end; now_ += 50ms) {
    end_batch();
    comparator_.look_for_stuck(now_);
  }
}

void Twins::checkpoint(lockstep::Comparator::Mode from_now_on) {
  rewriters_[kBackup].restore(rewriters_[kPrimary].take_changes());
  for (auto& [incarnation, flow] : flows_) flow.guest[kBackup] = flow.guest[kPrimary];
  batches_[kBackup] = batches_[kPrimary];
  comparator_.commit(from_now_on);
}

void Twins::release(const wire::MacAddress& /*next_hop*/, const wire::Segment& segment) {
  wire::Tuple tuple{segment.destination, segment.destination_port, segment.source_port};
  const Flow& flow = latest_[tuple];
  last_ = {.tuple = tuple,
           .sequence = segment.sequence,
           .at = static_cast<int32_t>(segment.sequence.distance_from(flow.on_wire + 1)),
           .text = as_text(segment.payload),
           .flags = segment.flags,
           .acked = segment.ack.distance_from(flow.client + 1),
           .window = segment.window,
           .timestamps = segment.timestamps,
           .sack = segment.sack};
  released_.push_back(last_);
}

std::vector<Twins::Released> Twins::release_segments() {
  comparator_.release(now_);
  return std::exchange(released_, {});
}

Lines Twins::release() {
  Lines lines;
  for (const Released& segment : release_segments()) {
    size_t before = lines.size();
    int64_t end = segment.at + std::ssize(segment.text);
    if ((segment.flags & wire::kSyn) != 0) lines.emplace_back("SYN");
    if (!segment.text.empty()) lines.push_back(fmt::format("{}:{}", segment.at, segment.text));
    if ((segment.flags & wire::kFin) != 0) lines.push_back(fmt::format("{}:FIN", end));
    if ((segment.flags & wire::kRst) != 0) lines.push_back(fmt::format("{}:RST", end));
    if (lines.size() == before) lines.push_back(fmt::format("ACK {}", segment.acked));
  }
  return lines;
}

std::optional<uint32_t> Twins::translated_ack(Side side, const Flow& flow, uint32_t count) {
  wire::Segment segment = segment_from(flow.tuple);
  segment.ack = flow.on_wire + 1 + count;
  auto inbound = rewriters_[side].inbound(segment);
  if (inbound.incarnation != flow.incarnation) return std::nullopt;
  return inbound.ack.distance_from(first_of(side, flow));
}

}  // namespace abreast::support
