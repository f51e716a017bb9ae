#include "support/echo_guest.h"

#include <utility>

#include "protocol/lockstep/report.h"

namespace abreast::support {

constexpr size_t kMaxSentBytes = 60000;

EchoGuest::EchoGuest(char name, uint32_t seed) : name_(name), seed_(seed) {
  outbox.push_back(joined({bytes_of(wire::Parked{})}));
}

Buffer EchoGuest::take_record() {
  Buffer record = std::move(inbox.front());
  inbox.pop_front();
  return record;
}

void EchoGuest::run() {
  while (!parked && !inbox.empty()) {
    wire::Batch batch = Reader(inbox.front()).take<wire::Batch>().value();
    if (batch.number == cut_guard.batch &&
        (runaway_threads > cut_guard.runaway_threads || deadlocks > cut_guard.deadlocks)) {
      return;
    }
    inbox.pop_front();
    while ((batch.flags & wire::Batch::kRevived) != 0 && !image.empty()) {
      auto [tuple, connection] = *image.begin();
      send(tuple, wire::kRst, connection.sent.size());
      outbox.push_back(
          joined({bytes_of(wire::Closed{.incarnation = connection.incarnation, .tuple = tuple})}));
      image.erase(tuple);
    }
    file_answer = batch.file_answer;
    if (std::exchange(timers_are_due, false) || (batch.flags & wire::Batch::kResend) != 0) {
      for (const auto& [tuple, connection] : image) {
        send(tuple, 0, connection.sent.size(), wire::OutPacket::kQuiet);
        if (connection.acked < connection.sent.size()) send(tuple, 0, connection.acked);
      }
    }
    for (uint32_t i = 0; i < batch.packet_count; ++i) {
      Buffer record = take_record();
      Reader reader(record);
      wire::InPacket header = reader.take<wire::InPacket>().value();
      take_packet(header, wire::parse_packet(reader.rest()).value().segment);
    }
    outbox.push_back(joined({bytes_of(wire::Consumed{.runaway_threads = runaway_threads,
                                                     .deadlocks = deadlocks,
                                                     .has_inner_waits = has_inner_waits,
                                                     .has_paused_call = has_paused_call,
                                                     .setbacks = setbacks,
                                                     .lacks_file = lacks_file,
                                                     .has_sole_file = has_sole_file,
                                                     .batch = batch.number,
                                                     .next_timer_ns = next_timer_ns,
                                                     .may_hang_unseen = may_hang_unseen})}));
    parked = (batch.flags & wire::Batch::kCut) != 0;
    if (parked) setbacks = 0;
    if (parked) outbox.push_back(joined({bytes_of(wire::Parked{})}));
  }
}

void EchoGuest::take_packet(const wire::InPacket& header, const wire::Segment& segment) {
  wire::Tuple tuple{segment.source, segment.source_port, segment.destination_port};
  if (segment.has(wire::kSyn)) {
    if (header.incarnation == 0 || image.size() >= max_connections) return;
    seed_ = seed_ * 1664525 + 1013904223;
    image.try_emplace(tuple, Connection{header.incarnation, {seed_}, segment.sequence + 1});
    return send(tuple, wire::kSyn, image[tuple].sent.size());
  }
  auto found = image.find(tuple);
  if (found == image.end() || found->second.incarnation != header.incarnation) return;
  Connection& connection = found->second;
  uint32_t acked = segment.ack.distance_from(connection.first + 1);
  if (acked > connection.sent.size() || segment.sequence != connection.expected) return;
  bool aborting = aborts && as_text(segment.payload) == "!";
  if (aborting) send(tuple, wire::kRst, connection.sent.size());
  if (aborting || segment.has(wire::kRst)) {
    outbox.push_back(
        joined({bytes_of(wire::Closed{.incarnation = connection.incarnation, .tuple = tuple})}));
    image.erase(found);
    return;
  }
  connection.acked = std::max(connection.acked, acked);
  size_t before = connection.sent.size();
  if (segment.payload.empty() || before + segment.payload.size() > kMaxSentBytes) return;
  connection.expected = connection.expected + segment.payload.size();
  for (char letter : as_text(segment.payload)) {
    if (letter != name_) connection.sent += letter == '?' ? name_ : letter;
  }
  send(tuple, 0, before);
}

void EchoGuest::send(const wire::Tuple& tuple, uint8_t flags, size_t from, uint8_t record_flags) {
  const Connection& connection = image[tuple];
  wire::Segment segment = lockstep::segment_to(tuple);
  segment.sequence = connection.first + (flags == wire::kSyn ? 0 : 1 + from);
  segment.ack = connection.expected;
  segment.flags = flags | wire::kAck;
  segment.window = 10000;
  segment.payload = as_bytes(connection.sent).subspan(from);
  wire::OutPacket header{.flags = record_flags,
                         .next_hop = kClientMac,
                         .incarnation = connection.incarnation,
                         .written_end = (connection.first + 1 + connection.sent.size()).value,
                         .client_mss = 1460,
                         .has_timestamps = has_timestamps};
  outbox.push_back(joined({bytes_of(header), packet_of(segment)}));
}

}  // namespace abreast::support
