#include "protocol/deploy/build_trial.h"

#include <fmt/core.h>

#include <csignal>

#include "protocol/flow/tuning.h"

namespace abreast::replica {
namespace {

constexpr Duration kLongestTick = 5ms;
constexpr size_t kMaxRequestsTried = 64;
// A server may listen before it loads its data. But clients wait for one that is never idle.
constexpr Duration kLongestWaitForIdleness = 1s;
constexpr int kIdlenessGetsOneIn = 4;  // parts of the time that is allowed
// After a stall, a client gets an answer, then the ACK that has waited for its fresh timestamp, and
// only then can send what it has queued, which has an answer too. Each waits its turn at the pace.
constexpr double kFramesToRecoverClient = 3;
// For the trial and then those frames. The rest of 2 s is for a rollback, for the backlog that
// grows meanwhile, and for the guests to read that. But a large service's sound deploy needs the
// second.
constexpr Duration kLongestWithBacklog = 1200ms;
constexpr Duration kLeastTimeWithBacklog = 500ms;
// Of real time, for which clients wait.
constexpr Duration kLongestRehearsal = 1s;
constexpr Duration kLongestControl = 500ms;

// No batch of the trial's outlasts it.
template <typename Header>
std::optional<Buffer> with_no_batches_ahead(Bytes record) {
  Reader reader(record);
  std::optional<Header> header = reader.take<Header>();
  if (!header) return std::nullopt;
  header->batches_ahead = 0;
  Buffer copy;
  append(copy, bytes_of(*header));
  append(copy, reader.rest());
  return copy;
}

}  // namespace

BuildTrial::BuildTrial(Environment& environment, const Clocks& clocks, ServiceClock& service_clock,
                       const DeployOrder& order, uint64_t batch, const InputQueue& waiting,
                       double frames_per_second, const lockstep::Rewriter& rewriter,
                       wire::Ipv4Address service)
    : environment_(environment),
      clocks_(clocks),
      service_clock_(service_clock),
      order_(order),
      batch_(batch),
      waiting_(waiting),
      frames_per_second_(frames_per_second),
      rewriter_(rewriter),
      service_(service) {
  environment_.guard_cut(0, 0, 0);
  if (order_.rehearsed_signal != 0) {
    begin_rehearsal(signalled_.emplace(order_.rehearsed_signal, order_.release.id, service_),
                    kLongestRehearsal);
  } else {
    environment_.resume_guest();
    issue(0, wire::Order{.kind = wire::Order::kEndServer,
                         .signal = static_cast<uint8_t>(order_.is_restart ? SIGKILL : 0)});
  }
}

// No ACK can come, so the guest's TCP is told not to miss any. Nor can the backup be asked for a
// file, which matters only if the state may be kept.
void BuildTrial::issue(uint8_t flags, std::optional<wire::Order> order,
                       const std::vector<Buffer>& packets) {
  stamp_ns_ = std::max(stamp_ns_, service_clock_.stamp(clocks_.now));
  const wire::Batch batch{.flags = static_cast<uint8_t>(flags | wire::Batch::kBacklog),
                          .order_count = order.has_value(),
                          .file_answer = {.is_given = order_.rehearsed_signal == 0},
                          .packet_count = static_cast<uint32_t>(packets.size()),
                          .number = batch_,
                          .stamp_ns = stamp_ns_};
  environment_.write_to_guest({bytes_of(batch), order ? bytes_of(*order) : Bytes()});
  for (const Buffer& packet : packets) environment_.write_to_guest({packet});
  environment_.publish_to_guest();
  consumed_.reset();
  issued_at_ = clocks_.now;
  awaited_since_ = clocks_.awake;
}

// They stay in their queue, for whichever build goes on. To the new one they are then repeats,
// which a SYN's name and a datagram can't be.
std::vector<Buffer> BuildTrial::copy_waiting_requests() const {
  std::vector<Buffer> records;
  size_t bytes = sizeof(wire::Batch);
  for (const InputQueue::Entry& entry : waiting_.entries()) {
    const auto packet = wire::parse_packet(entry.packet);
    if (!packet) continue;
    const wire::Segment& segment = packet->segment;
    if (segment.payload.empty() || segment.is_datagram() ||
        segment.has(wire::kSyn | wire::kRst | wire::kFin))
      continue;
    const auto inbound = rewriter_.inbound(segment);
    if (inbound.incarnation == 0) continue;
    bytes += sizeof(wire::InPacket) + packet->bytes.size();
    if (records.size() == kMaxRequestsTried ||
        !environment_.guest_has_room(records.size() + 2, bytes))
      break;
    Buffer copy(packet->bytes.begin(), packet->bytes.end());
    wire::overwrite_ack(copy, *packet, inbound.ack);
    const wire::InPacket header{
        .stale = 1, .next_hop = entry.next_hop, .incarnation = inbound.incarnation};
    append(records.emplace_back(), bytes_of(header));
    append(records.back(), copy);
  }
  return records;
}

// A client waits for the trial, and then for the backlog, which has about one entry for each
// connection.
void BuildTrial::keep_time() {
  const char* what = runs_old() ? "old build did not end" : "new build was not ready";
  if (clocks_.now >= ends_at_)
    return give_up(fmt::format("The {} within {} ms.", what, order_.allowed_ms));
  const Duration lasted = clocks_.now - began_at_;
  const std::chrono::duration<double> drain(kFramesToRecoverClient * waiting_.entries().size() /
                                            frames_per_second_);
  if (order_.heeds_backlog && step_ < Step::kServing && lasted >= kLeastTimeWithBacklog &&
      lasted + drain >= kLongestWithBacklog) {
    give_up(fmt::format(
        "The {} within {} ms, and any longer could keep so many clients waiting for over 2 s. To "
        "let them wait, give `--timeout`.",
        what, lasted / 1ms));
  }
}

Time BuildTrial::advance() {
  if (order_.rehearsed_signal == 0 && step_ < Step::kRollingBack) keep_time();
  if (step_ == Step::kPassing || step_ == Step::kRollingBack) on_work(environment_.trial_work());
  if (runs_new() && !failure_.empty()) roll_back();
  if (!consumed_) return Time::max();
  if (step_ == Step::kRehearsing) return rehearse();
  if (step_ == Step::kServing) return serve();
  return step_ == Step::kEnding || step_ == Step::kStarting ? run_guest() : Time::max();
}

void BuildTrial::begin_rehearsal(Rehearsal& rehearsal, Duration allowed) {
  step_ = Step::kRehearsing;
  ends_at_ = clocks_.now + allowed;
  stamp_ns_ = service_clock_.stamp(clocks_.now);
  environment_.resume_guest();
  issue(0, rehearsal.first_order());
}

Time BuildTrial::rehearse() {
  const bool must_end = clocks_.now >= ends_at_ || !failure_.empty() ||
                        (control_ && control_->has_outlived(signalled_.value()));
  const std::optional<Rehearsal::Input> input =
      rehearsal().next(consumed_.value(), stamp_ns_, environment_.listening_port(), must_end);
  if (input) {
    stamp_ns_ = input->stamp_ns;
    if (input->brings_requests && !control_) rehearsed_requests_ = copy_waiting_requests();
    issue(0, input->order, input->brings_requests ? rehearsed_requests_ : input->packets);
  } else {
    step_ = Step::kParkingOld;
    issue(wire::Batch::kCut);
  }
  return Time::max();
}

// The guest is at the checkpoint again.
void BuildTrial::judge_rehearsal() {
  const Rehearsal& signalled = signalled_.value();
  if (!failure_.empty()) return;
  if (!control_ && signalled.needs_control())
    return begin_rehearsal(control_.emplace(0, order_.release.id, service_), kLongestControl);
  failure_ = signalled.harm_beyond(control_ ? &*control_ : nullptr);
}

Time BuildTrial::serve() {
  const wire::Consumed consumed = consumed_.value();
  const bool is_busy = consumed.runaway_threads != 0 || consumed.next_timer_ns <= stamp_ns_;
  if (is_busy && clocks_.now < serves_until_) {
    issue(0);
  } else {
    step_ = Step::kParkingNew;
    issue(wire::Batch::kCut);
  }
  return Time::max();
}

Duration BuildTrial::old_guest_stuck_for() const {
  const bool is_awaited = runs_old() || (step_ == Step::kPassing && !failure_.empty());
  return is_awaited ? clocks_.awake - awaited_since_ : Duration{};
}

Time BuildTrial::run_guest() {
  if (!consumed_) return Time::max();
  const auto awaited = runs_old() ? wire::ServerPhase::kEnded : wire::ServerPhase::kServing;
  if (runs_old() && (consumed_->phase == awaited || !failure_.empty())) {
    step_ = Step::kParkingOld;
    issue(wire::Batch::kCut);
    return Time::max();
  }
  if (consumed_->phase == awaited) {
    const Duration allowed = order_.allowed_ms * 1ms;
    const Duration patience = std::min(allowed / kIdlenessGetsOneIn, kLongestWaitForIdleness);
    step_ = Step::kServing;
    serves_until_ = clocks_.now + std::min(patience, (ends_at_ - clocks_.now) / 2);
    issue(0, std::nullopt, copy_waiting_requests());
    return Time::max();
  }
  const Time due = service_clock_.when(consumed_->next_timer_ns, issued_at_ + kLongestTick);
  if (clocks_.now < due) return due;
  issue(0);
  return Time::max();
}

void BuildTrial::on_record(Bytes record) {
  if (!runs_old() && !runs_new()) return;
  std::optional<Buffer> output;
  switch (Reader(record).take<wire::RecordKind>().value_or(wire::RecordKind::kBatch)) {
    case wire::RecordKind::kOutPacket:
      output = with_no_batches_ahead<wire::OutPacket>(record);
      if (!output || !signalled_) break;
      if (const auto packet = wire::parse_packet(record.subspan(sizeof(wire::OutPacket))))
        rehearsal().on_output(packet->segment);
      return;
    case wire::RecordKind::kClosed:
      output = with_no_batches_ahead<wire::Closed>(record);
      break;
    case wire::RecordKind::kConsumed:
      consumed_ = Reader(record).take<wire::Consumed>();
      return;
    case wire::RecordKind::kParked:
      if (step_ == Step::kParkingOld || step_ == Step::kParkingNew) return on_parked();
      break;
    default:
      break;
  }
  if (!output) return on_guest_lost("wrote nonsense");
  output_bytes_ += output->size();
  if (output_bytes_ > tuning::kMaxHeldBytes)
    return give_up("The server sent more during the deploy than can be held.");
  output_.push_back(std::move(*output));
}

void BuildTrial::on_parked() {
  if (signalled_) {
    rehearsal().on_parked(environment_.legacy().exit_status);
    return roll_back();
  }
  if (runs_old()) {
    if (failure_.empty()) judge_legacy();
    if (!failure_.empty()) return roll_back();
    step_ = Step::kPassing;
    return environment_.pass_to_heir();
  }
  if (!consumed_ || consumed_->handles_fault != 0) give_up("The new build was crashing.");
  if (!order_.may_lose && !environment_.heir_took_store())
    refuse(DeployLoss::kStoreNotTaken,
           "The new build opened a port of its own, so it may not have taken what the old one had "
           "stored.");
  if (!failure_.empty()) return roll_back();
  step_ = Step::kPassed;
}

void BuildTrial::judge_legacy() {
  if (order_.may_lose) return;
  const Legacy legacy = environment_.legacy();
  if (legacy.stored_sockets == 0 || legacy.stored_files == 0 || legacy.exit_status != 0) {
    refuse(DeployLoss::kNothingStored,
           fmt::format("The old build ended with status {}, and did not store both its sockets and "
                       "its state.",
                       legacy.exit_status));
  } else if (legacy.refused_descriptors > 0) {
    refuse(DeployLoss::kPartLeftOut,
           fmt::format("The store has refused {} of the old build's descriptors.",
                       legacy.refused_descriptors));
  } else if (legacy.lost_connections > 0) {
    refuse(DeployLoss::kPartLeftOut,
           fmt::format("The old build left {} of its connections out of the store.",
                       legacy.lost_connections));
  }
}

void BuildTrial::on_work(const Work& work) {
  if (work.state == Work::kUnderWay) return;
  if (step_ == Step::kRollingBack) {
    step_ = work.state == Work::kDone ? Step::kRolledBack : Step::kGuestLost;
    if (work.state == Work::kFailed) failure_ += " " + work.failure;
    if (step_ == Step::kRolledBack && signalled_) judge_rehearsal();
    return;
  }
  if (work.state == Work::kFailed) give_up(work.failure);
  if (!failure_.empty()) return roll_back();
  step_ = Step::kStarting;
  environment_.resume_guest();
  issue(0);
}

void BuildTrial::on_guest_lost(const std::string& how) {
  if (runs_new()) {
    give_up(fmt::format("The new build {}.", how));
    return roll_back();
  }
  give_up(fmt::format("The guest {}.", how));
  step_ = Step::kGuestLost;
}

void BuildTrial::give_up(const std::string& sentence) {
  if (!failure_.empty()) return;
  failure_ = sentence;
  if (step_ == Step::kPassing) awaited_since_ = clocks_.awake;
  if (step_ == Step::kPassed) roll_back();
}

void BuildTrial::refuse(DeployLoss loss, const std::string& sentence) {
  if (failure_.empty()) loss_ = loss;
  give_up(sentence);
}

void BuildTrial::roll_back() {
  step_ = Step::kRollingBack;
  environment_.roll_back();
}

}  // namespace abreast::replica
