#include "protocol/replica/build_trial.h"

#include <fmt/core.h>

#include "protocol/flow/tuning.h"

namespace abreast::replica {
namespace {

constexpr Duration kLongestTick = 5ms;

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
                       const DeployOrder& order, uint64_t batch)
    : environment_(environment),
      clocks_(clocks),
      service_clock_(service_clock),
      order_(order),
      batch_(batch) {
  environment_.guard_cut(0, 0, 0);
  environment_.resume_guest();
  issue(0, wire::Order{.kind = wire::Order::kEndServer});
}

// No ACK can come, so the guest's TCP is told not to miss any.
void BuildTrial::issue(uint8_t flags, std::optional<wire::Order> order) {
  const wire::Batch batch{.flags = static_cast<uint8_t>(flags | wire::Batch::kBacklog),
                          .order_count = order.has_value(),
                          .number = batch_,
                          .stamp_ns = service_clock_.stamp(clocks_.now)};
  environment_.write_to_guest({bytes_of(batch), order ? bytes_of(*order) : Bytes()});
  environment_.publish_to_guest();
  consumed_.reset();
  issued_at_ = clocks_.now;
  awaited_since_ = clocks_.awake;
}

Time BuildTrial::advance() {
  if (step_ < Step::kRollingBack && clocks_.now >= ends_at_) {
    give_up(fmt::format("The {} within {} ms.",
                        runs_old() ? "old build did not end" : "new build was not ready",
                        order_.allowed_ms));
  }
  if (step_ == Step::kPassing || step_ == Step::kRollingBack) on_work(environment_.trial_work());
  if (runs_new() && !failure_.empty()) roll_back();
  return step_ == Step::kEnding || step_ == Step::kStarting ? run_guest() : Time::max();
}

Duration BuildTrial::old_guest_stuck_for() const {
  const bool is_awaited = runs_old() || (step_ == Step::kPassing && !failure_.empty());
  return is_awaited ? clocks_.awake - awaited_since_ : Duration{};
}

Time BuildTrial::run_guest() {
  if (!consumed_) return Time::max();
  const auto awaited = runs_old() ? wire::ServerPhase::kEnded : wire::ServerPhase::kServing;
  if (consumed_->phase == awaited || !failure_.empty()) {
    step_ = runs_old() ? Step::kParkingOld : Step::kParkingNew;
    issue(wire::Batch::kCut);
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
      break;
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
