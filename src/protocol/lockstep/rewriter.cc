#include "protocol/lockstep/rewriter.h"

namespace abreast::lockstep {

Rewriter::Rewriter(InitialSequence initial_sequence, uint64_t hash_key)
    : initial_sequence_(std::move(initial_sequence)),
      offsets_(hash_key),
      at_last_cut_(0, KeyedHasher{hash_key}) {}

Sequence Rewriter::initial_sequence(Incarnation name, const wire::Tuple& tuple) const {
  if (!wire::is_dialled(name)) return initial_sequence_(name);
  return initial_sequence_(wire::kDialled | tuple.packed()) + wire::lead_of(name);
}

Rewriter::Inbound Rewriter::inbound(const wire::Segment& segment) const {
  Offset offset = find({segment.source, segment.source_port, segment.destination_port});
  return {offset.incarnation, segment.ack + offset.guest_minus_wire};
}

Sequence Rewriter::start_for_successor(const wire::Segment& syn, Incarnation name) const {
  const Offset present = find({syn.source, syn.source_port, syn.destination_port});
  return initial_sequence(name, present.tuple) + present.guest_minus_wire;
}

std::optional<Report> Rewriter::outbound(const wire::OutPacket& header,
                                         const wire::Segment& segment) {
  wire::Tuple tuple{segment.destination, segment.destination_port, segment.source_port};
  if (segment.is_datagram()) [[unlikely]]
    return Report{.tuple = tuple, .flags = segment.flags, .batches_ahead = header.batches_ahead};
  Offset offset;
  bool stray = header.incarnation == 0 || (header.flags & wire::OutPacket::kStray) != 0;
  if (stray && !segment.has(wire::kRst)) return std::nullopt;
  if (segment.has(wire::kSyn) && segment.dials() != wire::is_dialled(header.incarnation)) {
    return std::nullopt;
  }
  if (header.incarnation != 0) offset = find(tuple);
  if (offset.incarnation != header.incarnation) {
    if (!segment.has(wire::kSyn)) return std::nullopt;
    offset = {tuple, header.incarnation,
              segment.sequence.distance_from(initial_sequence(header.incarnation, tuple))};
    if ((header.flags & wire::OutPacket::kBesideAnother) == 0) change(offset);
  }
  wire::SynOptions options = segment.options;
  options.permits_sack = segment.has(wire::kSyn) && header.permits_sack != 0;
  bool quiet = (header.flags & wire::OutPacket::kQuiet) != 0;
  return Report{
      .incarnation = stray ? 0 : header.incarnation,
      .tuple = tuple,
      .next_hop = header.next_hop,
      .kind = quiet ? Report::Kind::kQuiet : Report::Kind::kSegment,
      .flags = segment.flags,
      .sequence = segment.sequence - offset.guest_minus_wire,
      .ack = segment.ack,
      .written_end = Sequence{header.written_end} - offset.guest_minus_wire,
      .window_bytes = header.window_shift != 0 ? uint32_t{header.window_bytes} : segment.window,
      .options = options,
      .client_mss = header.client_mss,
      .has_timestamps = header.has_timestamps,
      .is_drawn = (header.flags & wire::OutPacket::kDrawn) != 0,
      .echo = header.echo,
      .batches_ahead = header.batches_ahead,
      .sack = header.sack,
      .window_shift = static_cast<uint8_t>(header.window_shift),
      .awaits_room = (header.flags & wire::OutPacket::kAwaitsRoom) != 0};
}

Report Rewriter::closed(const wire::Closed& record) {
  if (find(record.tuple).incarnation == record.incarnation) change({.tuple = record.tuple});
  return {.incarnation = record.incarnation,
          .tuple = record.tuple,
          .kind = Report::Kind::kClosed,
          .batches_ahead = record.batches_ahead};
}

bool Rewriter::has(wire::Ipv4Address client) const {
  bool found = false;
  offsets_.for_each_value([&](const Offset& offset) { found |= offset.tuple.client == client; });
  return found;
}

std::vector<Offset> Rewriter::take_changes() {
  // clear() would keep a storm's size.
  return changes_from(std::exchange(at_last_cut_, empty_table()));
}

std::vector<Offset> Rewriter::take_everything() {
  at_last_cut_.clear();
  return all();
}

std::vector<Offset> Rewriter::take_unsaved(bool everything) {
  const std::optional<Table> stored = std::exchange(in_store_, empty_table());
  return everything || !stored ? all() : changes_from(*stored);
}

void Rewriter::note_unsaved(const std::vector<Offset>& others) {
  if (!in_store_) return;
  for (const Offset& other : others) {
    if (other == find(other.tuple)) {
      in_store_->erase(other.tuple);
    } else {
      (*in_store_)[other.tuple] = other;
    }
  }
}

std::vector<Offset> Rewriter::changes_from(const Table& earlier) const {
  std::vector<Offset> changes;
  changes.reserve(earlier.size());
  for (const auto& [tuple, old] : earlier) changes.push_back(find(tuple));
  return changes;
}

std::vector<Offset> Rewriter::all() const {
  std::vector<Offset> everything;
  everything.reserve(offsets_.size());
  offsets_.for_each_value([&](const Offset& offset) { everything.push_back(offset); });
  return everything;
}

void Rewriter::restore(const std::vector<Offset>& changes) {
  Table own = std::exchange(at_last_cut_, empty_table());
  for (const auto& [tuple, old] : own) store(old);
  for (const Offset& offset : changes) store(offset);
}

void Rewriter::add_up(const std::vector<Offset>& changes, Table& sum) const {
  for (const Offset& offset : changes) {
    const auto old = at_last_cut_.find(offset.tuple);
    if (offset == (old == at_last_cut_.end() ? find(offset.tuple) : old->second)) {
      sum.erase(offset.tuple);
    } else {
      sum[offset.tuple] = offset;
    }
  }
}

Offset Rewriter::find(const wire::Tuple& tuple) const {
  const Offset* found = offsets_.find(tuple);
  return found == nullptr ? Offset{.tuple = tuple} : *found;
}

void Rewriter::store(const Offset& offset) {
  if (in_store_) note_change(offset, *in_store_);
  if (offset.incarnation == 0) {
    offsets_.erase(offset.tuple);
  } else {
    offsets_.set(offset.tuple, offset);
  }
}

void Rewriter::change(const Offset& offset) {
  note_change(offset, at_last_cut_);
  store(offset);
}

// A connection that has come and gone leaves nothing behind.
void Rewriter::note_change(const Offset& next, Table& earlier) const {
  auto old = earlier.try_emplace(next.tuple, find(next.tuple)).first;
  if (old->second == next) earlier.erase(old);
}

}  // namespace abreast::lockstep
