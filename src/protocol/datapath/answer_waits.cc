#include "protocol/datapath/answer_waits.h"

#include <optional>
#include <utility>

#include "protocol/flow/tuning.h"

namespace abreast::replica {
namespace {

constexpr int kPrecisionBits = 4;  // within 7%, in so few buckets that a status costs microseconds
constexpr int kSamplesInLongestWait = 64;

template <typename Queue, typename Take>
void take_through(uint64_t batch, Queue& queue, Take take) {
  for (; !queue.empty() && queue.front().batch <= batch; queue.pop_front()) take(queue.front());
}

}  // namespace

void AnswerWaits::Sample::charge(Stage stage, Time until) {
  const Duration time = std::max(until - charged_until, Duration{});
  charged_until += time;
  waited[stage] += time;
  waited[Waits::kTotal] += time;
}

AnswerWaits::Latencies AnswerWaits::no_latencies() {
  return {Waits::kStages, FineHistogram(kPrecisionBits)};
}

void AnswerWaits::add(const Sample& sample, Latencies& latencies) {
  for (size_t stage = 0; stage < Waits::kStages; ++stage)
    latencies[stage].add(sample.waited[stage], sample.answers);
}

template <typename Visit>
void AnswerWaits::for_each_queue(Visit visit) const {
  visit(for_twin_, Waits::kTwin);
  visit(miscompared_, Waits::kCheckpoint);
  visit(for_checkpoint_, Waits::kCheckpoint);
  visit(for_disks_, Waits::kDisks);
}

size_t AnswerWaits::batches_waiting() const {
  size_t batches = 0;
  for_each_queue([&](const Queue& queue, Stage) { batches += queue.size(); });
  return batches;
}

Duration AnswerWaits::longest_wait(Time now) const {
  Duration longest = arrivals_.empty() ? Duration{} : now - arrivals_.front().at;
  for_each_queue([&](const Queue& queue, Stage) {
    if (!queue.empty())
      longest = std::max(longest,
                         now - queue.front().charged_until + queue.front().waited[Waits::kTotal]);
  });
  return longest;
}

void AnswerWaits::on_consumed(uint64_t batch, Time now) {
  // A promoted guest first finishes batches that another machine read.
  Time arrived_at = answered_at_;
  take_through(batch, arrivals_, [&](const Arrival& arrival) { arrived_at = arrival.at; });
  if (answers_ == 0) return;
  if (batches_waiting() >= kMostTimedExactly &&
      now < sampled_at_ + longest_wait(now) / kSamplesInLongestWait) {
    answered_at_ = now;
    return;
  }
  sampled_at_ = now;
  for_twin_.push_back({batch, std::exchange(answers_, 0), arrived_at});
  for_twin_.back().charge(Waits::kServer, answered_at_);
}

// A report may have been put off. Its earlier answers are taken to have waited as long as its last.
void AnswerWaits::on_compared(uint64_t batch, uint32_t miscompares, Time now) {
  const auto end = std::ranges::upper_bound(for_twin_, batch, {}, &Sample::batch);
  if (end == for_twin_.begin()) return;
  const Duration lag = now - std::prev(end)->charged_until;
  take_through(batch, for_twin_, [&](Sample& sample) {
    sample.charge(Waits::kTwin, std::max(sample.charged_until + lag, now - tuning::kProgressEvery));
    if (const uint32_t differing = std::min(miscompares, sample.answers); differing > 0) {
      miscompared_.emplace_back(sample).answers = differing;
      miscompares -= differing;
      sample.answers -= differing;
    }
    if (sample.answers > 0) pass_on(sample, false, now);
  });
}

// What the twin has yet to agree to needs it no longer. In periodic mode that is everything.
void AnswerWaits::on_checkpoint(uint64_t batch, Time now) {
  for (Queue* queue : {&miscompared_, &for_checkpoint_, &for_twin_}) {
    take_through(batch, *queue, [&](Sample& sample) {
      sample.charge(Waits::kCheckpoint, now);
      pass_on(sample, true, now);
    });
  }
}

void AnswerWaits::on_gate(const Gate& gate, Time now) {
  gate_ = gate;
  if (!gate.needs_twin) {
    for (Queue* queue : {&miscompared_, &for_twin_}) {
      take_through(UINT64_MAX, *queue, [&](Sample& sample) {
        sample.charge(Waits::kTwin, now);
        pass_on(sample, false, now);
      });
    }
  }
  for (Queue* queue : {&for_checkpoint_, &for_disks_}) {
    take_through(gate.open_through, *queue, [&](Sample& sample) {
      sample.charge(Waits::kDisks, now);
      finish(sample, now);
    });
  }
}

void AnswerWaits::pass_on(const Sample& sample, bool has_checkpoint, Time now) {
  if (sample.batch <= gate_.open_through) return finish(sample, now);
  (gate_.needs_checkpoint && !has_checkpoint ? for_checkpoint_ : for_disks_).push_back(sample);
}

void AnswerWaits::finish(const Sample& sample, Time now) {
  if (now >= period_ends_at_) {
    last_two_periods_ = std::exchange(this_period_, no_latencies());
    if (now >= period_ends_at_ + kPeriod) last_two_periods_ = no_latencies();
    period_ends_at_ = now + kPeriod;
  }
  add(sample, this_period_);
  add(sample, last_two_periods_);
  for (size_t stage = 0; stage < Waits::kStages; ++stage)
    waits_.ever[stage].add(sample.waited[stage], sample.answers);
  waits_.held.add(sample.waited[Waits::kTotal] - sample.waited[Waits::kServer], sample.answers);
}

Waits AnswerWaits::waits(Time now) const {
  std::optional<Latencies> unfinished;
  if (longest_wait(now) >= kPeriod) {
    unfinished = no_latencies();
    auto add_so_far = [&](Sample sample, Stage stage) {
      sample.charge(stage, now);
      add(sample, *unfinished);
    };
    if (!arrivals_.empty()) add_so_far({0, 1, arrivals_.front().at}, Waits::kServer);
    for_each_queue([&](const Queue& queue, Stage stage) {
      for (const Sample& sample : queue) add_so_far(sample, stage);
    });
  }
  const Latencies& latencies = unfinished ? *unfinished : last_two_periods_;
  Waits waits = waits_;
  for (size_t stage = 0; stage < Waits::kStages; ++stage)
    waits.lately[stage] = {latencies[stage].percentile(0.5), latencies[stage].percentile(0.99)};
  return waits;
}

}  // namespace abreast::replica
