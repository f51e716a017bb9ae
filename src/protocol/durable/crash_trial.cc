#include "protocol/durable/crash_trial.h"

#include <fmt/core.h>

#include <utility>

#include "protocol/flow/tuning.h"

namespace abreast::replica {
namespace {

// A turn that the guest outlives costs a checkpoint, and one that it doesn't costs a return, which
// takes at least as long as this many.
constexpr size_t kTurnsInSplit = 32;
constexpr int kBlameOfCrash = 3;  // that convicts
constexpr int kBlameOfUnexplainedDeath = 1;
constexpr size_t kMostBytesHandedOn = 32 << 10;  // a link that is closing takes no more at once

constexpr Duration kShortestWaitForWork = 10ms;
constexpr Duration kLongestWaitForWork = 1s;
constexpr Duration kShortestRunWithNoInput = 100ms;
constexpr Duration kLongestRunWithNoInput = 5s;
constexpr Duration kFirstBackoff = 250ms;
constexpr Duration kLongestBackoff = 30s;
constexpr int kCrashesOfHopelessState = 3;
constexpr Duration kSegmentsLiveFor = 2min;  // RFC 9293

// This crosses the link, and the packet follows it.
struct HandedPacket {
  uint64_t batch = 0;
  uint32_t sender = 0;
  uint16_t bytes = 0;
  wire::MacAddress next_hop{};
  uint16_t blame = 0;
  uint8_t is_sentence = 0;
  uint8_t begins_turn = 0;
};

// The same segments with those flags, and no payload.
UnsavedPackets with_only(uint8_t flags, const UnsavedPackets& packets) {
  UnsavedPackets changed;
  for (const UnsavedPacket& each : packets) {
    wire::Segment segment = each.segment();
    segment.payload = {};
    segment.flags = flags;
    changed.push_back({.next_hop = each.next_hop, .sender = each.sender});
    wire::append_packet(changed.back().bytes, segment);
  }
  return changed;
}

// A stranger's RST has the number of the ACK that it answers. The client ignores one from before
// what it has received. It answers a later one with an ACK of its own, which draws the right one.
UnsavedPackets acks_that_draw_reset(const Conviction& conviction) {
  UnsavedPackets packets;
  auto add = [&](wire::Sequence ack) {
    packets.push_back({.next_hop = conviction.next_hop});
    wire::append_packet(packets.back().bytes,
                        {.source = conviction.client,
                         .destination = conviction.service,
                         .source_port = static_cast<uint16_t>(conviction.port),
                         .destination_port = conviction.service_port,
                         .sequence = {conviction.sequence},
                         .ack = ack,
                         .flags = wire::kAck});
  };
  add(conviction.acknowledged);
  if (conviction.written_end != conviction.acknowledged) add(conviction.written_end);
  return packets;
}

}  // namespace

bool CrashTrial::has_just_deadlocked(const wire::Consumed& consumed) {
  unsaved_.on_consumed(consumed);
  // A state that deadlocks by itself is kept, but it has not lived.
  if (stage_ == Stage::kNoInput && consumed.cannot_wake != 0 && !turns_.empty())
    turns_.front().blame = 0;
  const bool could_wake = std::exchange(could_wake_, consumed.cannot_wake == 0);
  return could_wake && !could_wake_ && consumed.not_listening == 0 &&
         consumed.phase == wire::ServerPhase::kServing && !unsaved_.empty();
}

void CrashTrial::begin(Stage stage) {
  stage_ = stage == Stage::kTurns && turns_.empty() ? Stage::kIdle : stage;
  if (stage_ == Stage::kIdle) timing_ = {};
  given_ = 0;
  awaited_batch_.reset();
  no_input_since_.reset();
  if (stage != Stage::kNoInput) last_to_accused_.reset();
  if (stage == Stage::kDown || stage == Stage::kNoInput) return;
  backoff_ = {};
  crashes_by_itself_ = 0;
}

void CrashTrial::on_guest_lost(Death death) {
  if (stage_ == Stage::kIdle || stage_ == Stage::kInherited) {
    // An inherited trial may lack suspects, so it is kept only if it knows more than this replica.
    const bool has_evidence =
        !turns_.empty() && (turns_.front().blame > 0 || turns_.front().is_sentence);
    if (!has_evidence && !unsaved_.empty()) indict(death);
  } else if (stage_ == Stage::kTurns) {
    Turn& turn = turns_.front();
    const int blame = death == Death::kCrash ? kBlameOfCrash : kBlameOfUnexplainedDeath;
    turn.blame = turn.has_one_sender() ? turn.blame + blame : kBlameOfUnexplainedDeath;
    // If the last checkpoint had the cause already, it must have the time to show again.
    timing_.no_input_for_ns = 2 * (clocks_.awake - proven_at_).count();
  } else {
    backoff_ = std::clamp(2 * backoff_, kFirstBackoff, kLongestBackoff);
    crashes_by_itself_ += death == Death::kCrash ? 1 : 0;
    if (!turns_.empty()) turns_.front().blame = 0;
  }
  could_wake_ = false;
  died_at_ = clocks_.now;
  was_crash_ = death == Death::kCrash || is_under_way();
  unsaved_ = {};
  begin(Stage::kDown);
}

// A kill is unlikely to recur, so it is not worth many turns.
void CrashTrial::indict(Death death) {
  turns_.clear();
  timing_ = {.crash_shows_within_ns = 2 * unsaved_.span().count()};
  auto [likely, others] = unsaved_.suspects();
  const size_t most_turns = death == Death::kCrash ? kTurnsInSplit : 1;
  put_first(std::move(others), most_turns);
  put_first(std::move(likely), most_turns);
}

void CrashTrial::put_first(UnsavedPackets packets, size_t most_turns) {
  std::vector<Turn> turns;
  size_t senders = 0;
  std::optional<size_t> last_sender;
  for (UnsavedPacket& packet : packets) {
    if (std::exchange(last_sender, packet.sender) != packet.sender) ++senders;
    turns.resize(std::min(senders, most_turns));
    turns[(senders - 1) % most_turns].packets.push_back(std::move(packet));
  }
  turns_.insert(turns_.begin(), std::move_iterator(turns.begin()), std::move_iterator(turns.end()));
}

void CrashTrial::dismiss() {
  turns_.clear();
  could_wake_ = false;
  unsaved_ = {};
  begin(Stage::kIdle);
}

// Clients wait for each turn after a takeover, so those that are not to blame become one.
Buffer CrashTrial::hand_on() const {
  Buffer turns;
  bool last_was_plain = false;
  for (const Turn& turn : turns_) {
    const bool is_plain = !turn.is_sentence && turn.blame == 0;
    bool begins_turn = !std::exchange(last_was_plain, is_plain) || !is_plain;
    for (const UnsavedPacket& each : turn.packets) {
      if (turns.size() >= kMostBytesHandedOn) return turns;
      append(turns, bytes_of(HandedPacket{.batch = each.batch,
                                          .sender = static_cast<uint32_t>(each.sender),
                                          .bytes = static_cast<uint16_t>(each.bytes.size()),
                                          .next_hop = each.next_hop,
                                          .blame = static_cast<uint16_t>(turn.blame),
                                          .is_sentence = turn.is_sentence,
                                          .begins_turn = std::exchange(begins_turn, false)}));
      append(turns, each.bytes);
    }
  }
  return turns;
}

bool CrashTrial::inherit(const Timing& timing, Bytes turns) {
  std::deque<Turn> found;
  for (Reader reader(turns); !reader.done();) {
    const std::optional<HandedPacket> head = reader.take<HandedPacket>();
    if (!head) return false;
    const std::optional<Bytes> bytes = reader.take_bytes(head->bytes);
    if (!bytes || !wire::parse_packet(*bytes)) return false;
    if (head->begins_turn != 0 || found.empty())
      found.push_back({{}, head->is_sentence != 0, head->blame});
    found.back().packets.push_back(
        {head->next_hop, Buffer(bytes->begin(), bytes->end()), head->sender, head->batch});
  }
  timing_ = timing;
  turns_ = std::move(found);
  return true;
}

void CrashTrial::take_up_inherited(uint64_t batch) {
  // Its guest came neither from a disk nor from a partner, so it is another service's.
  if (stage_ == Stage::kDown) dismiss();
  if (is_under_way() || turns_.empty()) return;
  begin(Stage::kInherited);
  inherited_batch_ = batch;
  awaited_batch_ = batch + 1;
  awaited_since_ = clocks_.awake;
}

bool CrashTrial::state_cannot_go_on() const {
  return crashes_by_itself_ >= kCrashesOfHopelessState;
}

bool CrashTrial::expects_return() const {
  return follows_crash() && clocks_.now < died_at_ + kSegmentsLiveFor;
}

void CrashTrial::acquit_through(uint64_t batch) {
  for (Turn& turn : turns_) {
    std::erase_if(turn.packets, [&](const UnsavedPacket& each) { return each.batch <= batch; });
    bool was_given = false;
    for (UnsavedPacket& packet : turn.packets)
      was_given |=
          std::exchange(packet.batch, UnsavedPacket::kNotGiven) != UnsavedPacket::kNotGiven;
    if (!was_given) turn.blame = 0;
  }
  std::erase_if(turns_, [](const Turn& turn) { return turn.packets.empty(); });
}

void CrashTrial::on_recovered() {
  could_wake_ = false;
  unsaved_ = {};
  recoveries_ += stage_ == Stage::kDown ? 1 : 0;
  if (stage_ != Stage::kIdle) begin(Stage::kNoInput);
}

std::optional<std::span<const UnsavedPacket>> CrashTrial::next_packets(uint64_t batch) {
  if (!is_under_way() || awaited_batch_) return std::nullopt;
  awaited_since_ = clocks_.awake;
  if (stage_ == Stage::kNoInput) {
    no_input_since_ = no_input_since_.value_or(clocks_.awake);
    const Duration run = std::clamp(Duration(timing_.no_input_for_ns), kShortestRunWithNoInput,
                                    kLongestRunWithNoInput);
    if (clocks_.awake < *no_input_since_ + run) return std::nullopt;
    awaited_batch_ = batch;
    return std::span<const UnsavedPacket>();
  }
  UnsavedPackets& packets = turns_.front().packets;
  const size_t first = given_;
  for (size_t bytes = 0; given_ < packets.size() && bytes < tuning::kMaxBatchBytes &&
                         given_ - first < tuning::kMaxBatchPackets;
       ++given_) {
    bytes += packets[given_].bytes.size();
    packets[given_].batch = batch;
  }
  if (given_ == packets.size()) awaited_batch_ = batch;
  return std::span<const UnsavedPacket>(packets).subspan(first, given_ - first);
}

void CrashTrial::on_output(const lockstep::Report& report) {
  if (stage_ != Stage::kTurns && !turns_.empty() && turns_.front().blame > 0 &&
      report.has(wire::kAck) && report.tuple == turns_.front().packets.back().tuple())
    last_to_accused_ = report;
}

void CrashTrial::on_awaited_batch_saved() {
  unsaved_.drop_through(awaited_batch_.value());
  proven_at_ = awaited_since_;
  if (stage_ == Stage::kInherited) {
    acquit_through(inherited_batch_);
    // Only a verdict needs to know whether the state lives with no input.
    return begin(!turns_.empty() && turns_.front().blame > 0 ? Stage::kNoInput : Stage::kTurns);
  }
  if (stage_ == Stage::kTurns) turns_.pop_front();
  judge_first_turn();
}

bool CrashTrial::is_too_soon_to_save(const wire::Consumed& consumed, int64_t stamp_ns) const {
  const bool is_at_work = consumed.next_timer_ns <= stamp_ns;
  const Duration wait = std::clamp(Duration(timing_.crash_shows_within_ns), kShortestWaitForWork,
                                   kLongestWaitForWork);
  return stage_ == Stage::kTurns && given_ > 0 && is_at_work &&
         clocks_.awake < awaited_since_ + wait;
}

void CrashTrial::judge_first_turn() {
  const bool has_verdict =
      !turns_.empty() &&
      turns_.front().blame >= (turns_.front().has_one_sender() ? kBlameOfCrash : 1);
  if (has_verdict) {
    Turn turn = std::move(turns_.front());
    turns_.pop_front();
    if (turn.is_sentence) {
      soften(turn.packets);
    } else if (turn.has_one_sender()) {
      convict(turn.packets);
    } else {
      put_first(std::move(turn.packets), kTurnsInSplit);
    }
  }
  begin(Stage::kTurns);
}

// The guest takes a RST only at the very byte that it expects. Unless it has said which that is,
// one of those segments began there. It then answers an ACK as it would any stranger's, which tells
// the client. A dial takes only a RST that acknowledges its SYN.
void CrashTrial::convict(UnsavedPackets packets) {
  const wire::Segment last = packets.back().segment();
  platform_.log(fmt::format("What {}:{} sent has crashed the server twice, so it is to be {}.",
                            last.source.text(), last.source_port,
                            last.is_datagram() ? "dropped" : "reset"));
  if (last.is_datagram()) return;
  wire::Sequence written_end = last.ack;
  if (last_to_accused_ && last_to_accused_->tuple == packets.back().tuple()) {
    written_end = last_to_accused_->written_end;
    wire::Segment exact = last;
    exact.sequence = last_to_accused_->ack;
    exact.payload = {};
    packets = {{.next_hop = packets.back().next_hop}};
    wire::append_packet(packets.back().bytes, exact);
  }
  const Conviction conviction{.client = last.source,
                              .sequence = packets.back().segment().sequence.value,
                              .port = last.source_port,
                              .service = last.destination,
                              .service_port = last.destination_port,
                              .next_hop = packets.back().next_hop,
                              .acknowledged = last.ack,
                              .written_end = written_end};
  turns_.push_front({acks_that_draw_reset(conviction), true});
  turns_.push_front({with_only(wire::kRst | wire::kAck, packets), true});
  ++connections_reset_;
  const bool is_new = offenders_.add(conviction);
  const Duration bar = offenders_.bar_of(last.source);
  if (!is_new || bar == Duration{}) return;
  platform_.log(fmt::format("{} keeps crashing the server, so it can open no connection for {} s.",
                            last.source.text(), bar / 1s));
}

UnsavedPackets CrashTrial::reminders() const {
  UnsavedPackets packets;
  for (const Conviction& each : offenders_.convictions()) {
    if (each.age_ms * 1ms < kSegmentsLiveFor)
      std::ranges::move(acks_that_draw_reset(each), std::back_inserter(packets));
  }
  return packets;
}

// Some servers die of a RST too. If a FIN comes just before it, they read an ordinary end, and the
// client is still reset. One that dies even of that, as by a write, gets the FIN alone.
void CrashTrial::soften(const UnsavedPackets& sentence) {
  if (!sentence.back().segment().has(wire::kRst)) return;
  UnsavedPackets softer = with_only(wire::kFin | wire::kAck, sentence);
  if (sentence.front().segment().has(wire::kRst))
    softer.insert(softer.end(), sentence.begin(), sentence.end());
  turns_.push_front({std::move(softer), true});
}

}  // namespace abreast::replica
