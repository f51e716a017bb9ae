#include "protocol/replica/crash_trial.h"

#include <fmt/core.h>

#include <utility>

#include "protocol/flow/tuning.h"
#include "protocol/wire/batch_reader.h"

namespace abreast::replica {
namespace {

// What is not kept, its client sends again, and the crash that follows keeps it.
constexpr size_t kMaxUnsavedBytes = 16 << 20;
constexpr size_t kMaxTurns = 1024;
constexpr Duration kSuspectsAreKeptFor = 2min;  // a client repeats itself at least so often

// A state that has lasted for this long doesn't crash by itself.
constexpr Duration kSoundAfter = 5s;
constexpr Duration kFirstBackoff = 250ms;
constexpr Duration kLongestBackoff = 30s;
constexpr Duration kHopelessAtBackoff = 4 * kFirstBackoff;  // after the third recovery
// By then another machine has gone on, and what this one knew is out of date.
constexpr Duration kRecoveryBeginsWithin = 10s;

constexpr int kCrashesBeforeBar = 3;
constexpr Duration kCrashesCountFor = 1h;
constexpr Duration kFirstBar = 1min;  // it doubles with each further crash
constexpr int kMostDoublings = 5;

wire::Segment segment_in(const InputQueue::Entry& entry) {
  return wire::parse_packet(entry.packet).value_or(wire::Packet{}).segment;
}

// The same segments with those flags, and no payload.
CrashTrial::Packets with_only(uint8_t flags, const CrashTrial::Packets& packets) {
  CrashTrial::Packets changed;
  for (const InputQueue::Entry& each : packets) {
    wire::Segment segment = segment_in(each);
    segment.payload = {};
    segment.flags = flags;
    changed.push_back({each.next_hop});
    wire::append_packet(changed.back().packet, segment);
  }
  return changed;
}

}  // namespace

void CrashTrial::on_input(uint64_t number, Bytes batch) {
  if (wire::BatchReader(batch).header().packet_count == 0) return;
  unsaved_.emplace_back(number, Buffer(batch.begin(), batch.end()));
  for (unsaved_bytes_ += batch.size(); unsaved_bytes_ > kMaxUnsavedBytes; unsaved_.pop_front())
    unsaved_bytes_ -= unsaved_.front().second.size();
}

void CrashTrial::on_saved(uint64_t batch) {
  for (; !unsaved_.empty() && unsaved_.front().first <= batch; unsaved_.pop_front())
    unsaved_bytes_ -= unsaved_.front().second.size();
  if (batch >= trials_batch_) on_trial_.reset();
  if (batch != 0 && clocks_.now > crashed_at_ + kSuspectsAreKeptFor) waiting_.clear();
}

bool CrashTrial::has_just_deadlocked(const wire::Consumed& consumed) {
  const bool could_wake = std::exchange(could_wake_, consumed.cannot_wake == 0);
  return could_wake && !could_wake_ && consumed.not_listening == 0 &&
         consumed.phase == wire::ServerPhase::kServing && !suspects().empty();
}

void CrashTrial::on_guest_lost() {
  could_wake_ = false;
  has_crashed_ = true;
  crashed_at_ = clocks_.now;
  const std::optional<Turn> turn = std::exchange(on_trial_, std::nullopt);
  const bool has_culprit = turn && !turn->is_sentence;
  if (has_culprit) convict(*turn);
  if (turn && turn->is_sentence) soften(*turn);
  if (!turn && waiting_.empty()) waiting_ = suspects();
  unsaved_.clear();
  unsaved_bytes_ = 0;
  if (clocks_.now > recovered_at_ + kSoundAfter) {
    backoff_ = {};
  } else if (!has_culprit) {
    backoff_ = std::clamp(2 * backoff_, kFirstBackoff, kLongestBackoff);
  }
  may_recover_at_ = clocks_.now + backoff_;
  const bool is_hopeless = !has_culprit && backoff_ >= kHopelessAtBackoff;
  is_hopeless_until_ = is_hopeless ? may_recover_at_ + kRecoveryBeginsWithin : Time::min();
}

// A bare ACK tells the server nothing, and a SYN nothing yet. The latest senders go first.
std::deque<CrashTrial::Turn> CrashTrial::suspects() const {
  std::map<wire::Tuple, Packets> packets_of;
  std::vector<std::pair<wire::Tuple, uint64_t>> senders;  // and their batches
  for (const auto& batch : unsaved_) {
    wire::BatchReader(batch.second)
        .for_each_packet([&](const wire::InPacket& in, const wire::Packet& packet) {
          const wire::Segment& segment = packet.segment;
          if (segment.payload.empty() && !segment.has(wire::kFin | wire::kRst)) return;
          const wire::Tuple sender{segment.source, segment.source_port, segment.destination_port};
          senders.emplace_back(sender, batch.first);
          packets_of[sender].push_back({in.next_hop, {packet.bytes.begin(), packet.bytes.end()}});
        });
  }
  std::deque<Turn> turns;
  for (; !senders.empty() && turns.size() < kMaxTurns; senders.pop_back()) {
    if (auto found = packets_of.extract(senders.back().first))
      turns.push_back({found.key(), std::move(found.mapped()), false, senders.back().second});
  }
  return turns;
}

// The guest takes a RST only at the very byte that it expects, where one of those segments began.
// It then answers an ACK as it would any stranger's, which tells the client.
void CrashTrial::convict(const Turn& turn) {
  waiting_.push_front({turn.tuple, with_only(wire::kAck, {turn.packets.back()}), true});
  waiting_.push_front({turn.tuple, with_only(wire::kRst, turn.packets), true});
  ++connections_reset_;
  platform_.log(fmt::format("What {}:{} sent has crashed the server twice, so it is to be reset.",
                            turn.tuple.client.text(), turn.tuple.client_port));

  std::erase_if(offenders_, [&](const auto& each) {
    return clocks_.now > each.second.last_at + kCrashesCountFor;
  });
  Offender& offender = offenders_[turn.tuple.client.value];
  offender.last_at = clocks_.now;
  if (++offender.crashes < kCrashesBeforeBar) return;
  const Duration bar =
      kFirstBar * (1 << std::min(offender.crashes - kCrashesBeforeBar, kMostDoublings));
  offender.barred_until = clocks_.now + bar;
  platform_.log(fmt::format("{} keeps crashing the server, so it can open no connection for {} s.",
                            turn.tuple.client.text(), bar / 1s));
}

// Some servers die of a RST too. If a FIN comes just before it, they read an ordinary end, and the
// client is still reset. One that dies even of that, as by a write, gets the FIN alone.
void CrashTrial::soften(const Turn& sentence) {
  if (!segment_in(sentence.packets.back()).has(wire::kRst)) return;
  Packets softer = with_only(wire::kFin | wire::kAck, sentence.packets);
  if (segment_in(sentence.packets.front()).has(wire::kRst))
    softer.insert(softer.end(), sentence.packets.begin(), sentence.packets.end());
  waiting_.push_front({sentence.tuple, std::move(softer), true});
}

void CrashTrial::dismiss() {
  could_wake_ = false;
  has_crashed_ = false;
  waiting_.clear();
  on_trial_.reset();
  unsaved_.clear();
  unsaved_bytes_ = 0;
}

void CrashTrial::on_recovered() {
  could_wake_ = false;
  recovered_at_ = clocks_.now;
  recoveries_ += std::exchange(has_crashed_, false) ? 1 : 0;
}

const CrashTrial::Packets* CrashTrial::next_turn(uint64_t batch) {
  if (on_trial_ || waiting_.empty()) return nullptr;
  Turn& next = waiting_.front();
  Turn& turn = on_trial_.emplace(Turn{next.tuple, {}, next.is_sentence});
  auto end = next.packets.begin();
  for (size_t bytes = 0; end != next.packets.end() && bytes < tuning::kMaxBatchBytes &&
                         turn.packets.size() < tuning::kMaxBatchPackets;
       ++end) {
    bytes += end->packet.size();
    turn.packets.push_back(std::move(*end));
  }
  next.packets.erase(next.packets.begin(), end);
  if (next.packets.empty()) waiting_.pop_front();
  trials_batch_ = batch;
  return &turn.packets;
}

bool CrashTrial::bars(wire::Ipv4Address client) const {
  const auto found = offenders_.find(client.value);
  return found != offenders_.end() && clocks_.now < found->second.barred_until;
}

}  // namespace abreast::replica
