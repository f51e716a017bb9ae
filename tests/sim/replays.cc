#include "sim/replays.h"

#include "protocol/wire/ethernet.h"
#include "sim/tcp.h"

namespace abreast::sim {
namespace {

// Whatever is younger must be replayed. This is the longest that a takeover may take.
constexpr Duration kOwedFor = 1400ms;

Bytes packet_in(Bytes frame) { return wire::parse_frame(frame).value_or(wire::Frame{}).payload; }

}  // namespace

std::optional<Replays::Span> Replays::span_of(Bytes packet) {
  auto parsed = wire::parse_packet(packet);
  if (!parsed || parsed->segment.is_datagram()) return std::nullopt;
  const wire::Segment& segment = parsed->segment;
  wire::Tuple tuple{segment.source, segment.source_port, segment.destination_port};
  bool resets = segment.has(wire::kRst);
  size_t length = segment.payload.size() + segment.has(wire::kSyn) + segment.has(wire::kFin);
  return Span{tuple.packed(), resets, segment.sequence.value,
              resets ? 1 : static_cast<uint32_t>(length)};
}

bool Replays::has_all(const std::set<Span>& given, const Span& span) {
  if (given.contains(span)) return true;
  for (uint32_t place = span.start; place != span.start + span.length; ++place) {
    auto holds = [&](const Span& each) {
      return each.tuple == span.tuple && each.resets == span.resets &&
             place - each.start < each.length;
    };
    if (std::ranges::none_of(given, holds)) return false;
  }
  return true;
}

void Replays::on_sent(Bytes frame) {
  if (!world_.scenario.settings.shared_mac) return;
  auto span = span_of(packet_in(frame));
  if (!span) return;
  ++copies_sent_[*span];
  first_sent_at_.try_emplace(*span, world_.now());
}

// Or it would pass for what its client later sends in the same place.
void Replays::on_forged(Bytes frame) {
  if (!world_.scenario.settings.shared_mac) return;
  if (auto span = span_of(packet_in(frame))) first_sent_at_.try_emplace(*span, world_.now());
}

void Replays::on_heard(size_t host, Bytes frame, Time arrived_at, bool has_state) {
  auto span = span_of(packet_in(frame));
  if (span && span->length != 0) machines_.at(host).heard.push_back({*span, arrived_at, has_state});
}

void Replays::on_takeover(size_t host, uint64_t replayed) {
  Machine& machine = machines_.at(host);
  std::multiset<Span> missed;
  machine.owed.clear();
  for (const auto& [span, arrived_at, is_owed] : std::exchange(machine.heard, {})) {
    if (is_owed && world_.now() < arrived_at + kOwedFor) machine.owed.push_back(span);
    auto sent = copies_sent_.find(span);  // the issuer's segments are not there
    // The primary may have dropped a client's repeat.
    const bool was_repeated = sent == copies_sent_.end() || sent->second > 1;
    if (was_repeated || overtakers_.contains(span) || !machine.given.contains(span))
      missed.insert(span);
  }
  machine.took_over_at = world_.now();

  const size_t distinct = std::set(missed.begin(), missed.end()).size();
  world_.count("segments replayed", replayed);
  if (replayed != 0 && distinct < missed.size()) world_.count("replays that met a client's repeat");
  // Where packets come out of order, in pieces or with gaps, the log may err on this side.
  const Scenario& scenario = world_.scenario;
  if (scenario.clients_lose_packets() ||
      scenario.duplicate_percent + scenario.fragment_percent != 0 || scenario.hostile ||
      has_gaps_) {
    return;
  }
  world_.require(replayed <= distinct, "replay: {} segments, where the guest had missed {}",
                 replayed, distinct);
}

// Older segments that have merged in a backlog can have the very span of a later repeat.
bool Replays::is_new_since(const Span& span, Time since) const {
  auto is_older_end = [&](const auto& sent) {
    const auto& [each, at] = sent;
    return at <= since && each.tuple == span.tuple && each.resets == span.resets &&
           each.start + each.length == span.start + span.length && each.length <= span.length &&
           (each.length != 0 || span.length == 0);
  };
  return first_sent_at_.contains(span) && std::ranges::none_of(first_sent_at_, is_older_end);
}

void Replays::on_given_to_guest(size_t host, Bytes packet) {
  auto span = world_.scenario.settings.shared_mac ? span_of(packet) : std::nullopt;
  if (!span) return;
  Machine& machine = machines_.at(host);
  // A trial's RST goes ahead of all input, and may be just like one that its client has sent.
  const bool may_be_sentence = span->resets && culprits_.contains(span->tuple);
  if (!machine.owed.empty() && !may_be_sentence && is_new_since(*span, machine.took_over_at)) {
    for (const Span& owed : std::exchange(machine.owed, {})) {
      world_.require(has_all(machine.given, owed),
                     "replay: port {} was heard, and its segment never reached the guest",
                     static_cast<uint16_t>(owed.tuple >> 16));
    }
  }
  if (span->length == 0) return;
  machine.given.insert(*span);
  note_order(*span);
}

void Replays::on_relayed(Bytes packet) {
  if (auto span = span_of(packet)) relayed_.insert(*span);
}

// Even a sound network reorders, when a machine that has switched over is slow to relay.
void Replays::note_order(const Span& span) {
  if (!given_to_any_.insert(span).second || !relayed_.contains(span)) return;
  for (const Span& given : given_to_any_) {
    const bool is_later = given.start - span.start - 1 < Tcp::kBufferBytes;
    if (given.tuple == span.tuple && is_later) overtakers_.insert(given);
  }
}

}  // namespace abreast::sim
