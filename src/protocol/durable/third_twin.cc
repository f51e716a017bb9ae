#include "protocol/durable/third_twin.h"

#include <algorithm>

namespace abreast::replica {

void ThirdTwin::Events::note(uint32_t flags, wire::Sequence end, wire::Sequence acknowledged) {
  ended |= (flags & wire::kRst) != 0;
  if (ended) return;
  opened |= (flags & wire::kSyn) != 0;
  if ((flags & wire::kFin) != 0) fin_at = end;
  if ((flags & wire::kAck) != 0 && (!ack || beyond(acknowledged, *ack) > 0)) ack = acknowledged;
}

bool ThirdTwin::expect(Bytes claims) {
  Reader reader(claims);
  while (const std::optional<Claim> claim = reader.take<Claim>()) {
    const std::optional<Bytes> payload = reader.take_bytes(claim->payload_bytes);
    if (!payload) return false;
    Stream& stream = streams_[claim->incarnation];
    stream.tuple = claim->tuple;
    stream.claimed.note(claim->flags, claim->sequence + payload->size(), claim->ack);
    if (payload->empty()) continue;
    if (stream.bytes.empty()) stream.first = claim->sequence;
    const int64_t known = beyond(stream.first + stream.bytes.size(), claim->sequence);
    if (known < 0) return false;
    append(stream.bytes, payload->subspan(std::min<size_t>(known, payload->size())));
  }
  return reader.done();
}

void ThirdTwin::begin_try() {
  has_differed_ = false;
  for (auto& [incarnation, stream] : streams_) {
    stream.made = {};
    stream.matched_bytes = 0;
  }
}

// TCP sends new bytes in order. So any that it skips had been sent before the checkpoint.
void ThirdTwin::take(const lockstep::Report& report, Bytes payload) {
  const auto found = streams_.find(report.incarnation);
  if (found == streams_.end()) return;
  Stream& stream = found->second;
  has_differed_ |= report.tuple != stream.tuple;
  stream.made.ended |= report.kind == lockstep::Report::Kind::kClosed;
  stream.made.note(report.flags, report.sequence + payload.size(), report.ack);
  const int64_t start = beyond(report.sequence, stream.first);
  const int64_t from = std::max<int64_t>(start, 0);
  const int64_t to = std::min(start + std::ssize(payload), std::ssize(stream.bytes));
  if (from >= to) return;
  has_differed_ |= std::memcmp(&stream.bytes[from], &payload[from - start], to - from) != 0;
  stream.matched_bytes = std::max<size_t>(stream.matched_bytes, to);
}

bool ThirdTwin::Stream::matches() const {
  const bool has_acknowledged =
      !claimed.ack || made.ended || (made.ack && beyond(*made.ack, *claimed.ack) >= 0);
  return matched_bytes == bytes.size() && has_acknowledged && made.opened >= claimed.opened &&
         made.ended >= claimed.ended && (!claimed.fin_at || made.fin_at == claimed.fin_at);
}

bool ThirdTwin::matches() const {
  return !has_differed_ && std::all_of(streams_.begin(), streams_.end(),
                                       [](const auto& each) { return each.second.matches(); });
}

}  // namespace abreast::replica
