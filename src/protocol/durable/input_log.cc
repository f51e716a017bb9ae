#include "protocol/durable/input_log.h"

#include "protocol/flow/tuning.h"

namespace abreast::replica {

using wire::Repeats;

constexpr size_t kMaxUnwrittenBytes = 256 << 10;

// An order may start a deploy, and its operator waits for a checkpoint anyway.
void InputLog::on_input(Bytes batch) {
  if (!is_on_) return;
  const wire::Batch header = wire::BatchReader(batch).header();
  const bool follows_last = std::exchange(last_input_, header.number) + 1 == header.number;
  pending_.push_back({.number = header.number,
                      .previous_stamp_ns = std::exchange(last_stamp_ns_, header.stamp_ns),
                      .input = {batch.begin(), batch.end()},
                      .is_left_out = !follows_last || header.order_count != 0});
}

InputLog::Pending* InputLog::find(uint64_t batch) {
  const auto found = std::ranges::lower_bound(pending_, batch, {}, &Pending::number);
  return found != pending_.end() && found->number == batch ? &*found : nullptr;
}

void InputLog::on_output(uint64_t batch, const lockstep::Report& report, Bytes payload,
                         bool is_fresh) {
  Pending* pending = find(batch);
  if (pending == nullptr) return;
  pending->has_output = true;
  // A RST for no connection says nothing of the state. No other such output can be compared.
  pending->is_left_out |= report.batches_ahead != 0 ||
                          (report.incarnation == 0 && (report.flags & ~wire::kAck) != wire::kRst);
  if (report.incarnation == 0 || report.kind == lockstep::Report::Kind::kClosed) return;
  if (!is_fresh && (report.has(wire::kRst) || !report.has(wire::kAck))) return;
  if (!is_fresh) payload = {};
  append(pending->claims, bytes_of(Claim{report.incarnation, report.tuple, report.sequence,
                                         report.ack, is_fresh ? report.flags : wire::kAck,
                                         static_cast<uint32_t>(payload.size())}));
  append(pending->claims, payload);
}

bool InputLog::on_facts(const BatchFacts& facts) {
  if (facts.draws.size() > wire::kMaxDraws * sizeof(uint64_t)) return false;
  if (Pending* pending = find(facts.head.batch)) {
    pending->repeats = facts.head.repeats;
    pending->draws.assign(facts.draws.begin(), facts.draws.end());
  }
  return true;
}

void InputLog::seal_through(uint64_t batch, const Record& record, uint64_t epoch,
                            bool twins_differ) {
  for (; !pending_.empty() && pending_.front().number <= batch; pending_.pop_front()) {
    Pending& next = pending_.front();
    next.is_left_out |= record.epoch != epoch || disk_.saved().position.batch == 0;
    seal(next, {record.restoration, epoch, next.number}, twins_differ);
  }
}

void InputLog::seal(const Pending& batch, const store::Run& run, bool twins_differ) {
  repeats_ = batch.repeats.value_or(repeats_);
  has_drawn_ |= !batch.draws.empty();
  const bool is_explained = repeats_ == Repeats::kExactly && has_drawn_;
  if (batch.is_left_out || repeats_ == Repeats::kNever || (twins_differ && !is_explained))
    return end_run();
  if (!run_ || run_->at(0) != run.at(0)) {
    end_run();
    run_ = run;
  }
  if (unwritten_.empty()) first_unwritten_ = batch.number;
  LogEntry{batch.previous_stamp_ns, batch.input, batch.draws, batch.claims}.append_to(unwritten_);
  // The first write makes the file, which had better be done before anything waits for it.
  if (!batch.has_output && run_ != run && unwritten_.size() < kMaxUnwrittenBytes) return;
  const store::Stretch stretch{*run_, first_unwritten_, batch.number};
  if (!store_.log_input(stretch, unwritten_, disk_.saved().position)) return end_run();
  unwritten_.clear();
}

// The twins will now agree on whatever the primary's guest had drawn unseen.
void InputLog::on_twin_overwritten() {
  has_drawn_ = false;
  if (repeats_ != Repeats::kExactly) end_run();
}

void InputLog::end_run() {
  run_.reset();
  unwritten_.clear();
}

uint64_t InputLog::synced_through(uint64_t checkpoints_batch) const {
  store::Position checkpoint = disk_.saved().position;
  checkpoint.batch = std::min(checkpoint.batch, checkpoints_batch);
  if (!run_ || !run_->follows(checkpoint)) return 0;
  const store::Stretch synced = store_.ring_status().synced;
  return synced.run == *run_ ? synced.last_batch : 0;
}

void MiscompareRate::on_miscompares(uint64_t count, Time now) {
  constexpr uint64_t kMostDebt = tuning::kAnswersForEachMiscompare * tuning::kMiscomparesInBurst;
  if (count == 0) return;
  last_at_ = now;
  debt_ = std::min(debt_ + count * tuning::kAnswersForEachMiscompare, kMostDebt);
  is_high_ |= debt_ == kMostDebt;
}

bool MiscompareRate::is_high(Time now) {
  if (now > last_at_ + tuning::kMiscomparesAreForgottenAfter) debt_ = 0;
  return is_high_ &= debt_ > 0;
}

}  // namespace abreast::replica
