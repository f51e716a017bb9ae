#include "protocol/health/card_check.h"

#include <algorithm>

#include "protocol/flow/tuning.h"

namespace abreast::replica {
namespace {

constexpr size_t kFrames = CardCheck::kSmallFrames + CardCheck::kLargeFrames;
// Several are in before a backup is dropped for a slow link.
constexpr Duration kTrainEvery = 100ms;
constexpr int kQuickTrains = 8;
constexpr Duration kRareTrainEvery = 1s;
constexpr Duration kResultCountsFor = 4500ms;
constexpr size_t kResultsThatCount = 4;
// The rest are lost once another probe's answer has come this much later than the train's last.
constexpr Duration kTrainEndsAfter = 30ms;
constexpr size_t kLeastAnswersToTime = 16;
static_assert(kLeastAnswersToTime / 2 >= 2 * CardCheck::kFramesBeforeBallast);
constexpr size_t kMostLostByAFastCard = 4;

constexpr int kWorseByFar = 4;
// A card of 100 Mbit/s takes 96 us.
constexpr int kSlowFrameTimeUs = 60;
constexpr int kLeastLostPercent = 2;
constexpr int kSurelyLostPercent = 5;

// The median, since the sender may have been held up in the middle of its train.
Duration usual_gap(std::span<const Time> times) {
  std::vector<Duration> gaps;
  for (size_t at = 1; at < times.size(); ++at) gaps.push_back(times[at] - times[at - 1]);
  std::ranges::sort(gaps);
  return gaps[gaps.size() / 2];
}

}  // namespace

bool CardCheck::Finding::is_slow() const {
  return is_spaced_by_size != 0 && frame_time_us >= kSlowFrameTimeUs;
}

bool CardCheck::Finding::is_slower_than(const Finding& other) const {
  return other.trains != 0 && is_slow() && frame_time_us > kWorseByFar * other.frame_time_us &&
         !other.loses_more_than(*this);
}

bool CardCheck::Finding::loses_more_than(const Finding& other) const {
  return other.trains != 0 && met_a_queue == 0 && lost_percent >= kLeastLostPercent &&
         lost_percent > kWorseByFar * other.lost_percent;
}

bool CardCheck::Finding::surely_loses_more_than(const Finding& other) const {
  return loses_more_than(other) && trains == kResultsThatCount &&
         other.trains == kResultsThatCount && lost_percent >= kSurelyLostPercent &&
         other.lost_percent == 0;
}

bool CardCheck::advance(Time now, bool wanted) {
  while (!results_.empty() && now > results_.front().sent_at + kResultCountsFor)
    results_.pop_front();
  if (by_size_ && now > by_size_->sent_at + kResultCountsFor) by_size_.reset();
  if (train_ && now > sent_at_ + kRareTrainEvery) train_.reset();  // the gateway is silent
  if (now > wanted_at_ + kRareTrainEvery) trains_in_spell_ = 0;
  if (!wanted) return false;
  wanted_at_ = now;
  if (train_ || now < sent_at_ + (trains_in_spell_ < kQuickTrains ? kTrainEvery : kRareTrainEvery))
    return false;
  trains_in_spell_ = std::min(trains_in_spell_ + 1, kQuickTrains);
  const bool was_cut_short =
      !results_.empty() && !results_.back().met_a_queue && results_.back().lost >= kLargeFrames / 2;
  train_ = {.sent_at = sent_at_ = now, .has_ballast = was_cut_short};
  return true;
}

bool CardCheck::on_answer(Time arrived_at, bool surplus) {
  if (!train_ || arrived_at < train_->sent_at) return false;
  std::vector<Time>& answers = train_->answers;
  // Behind a queue, a few answers to earlier probes may have come in a bunch.
  if (answers.size() >= kLeastAnswersToTime / 2 && arrived_at > answers.back() + kTrainEndsAfter) {
    finish();
    return false;
  }
  if (!surplus) return false;
  answers.push_back(arrived_at);
  if (answers.size() == kFrames) finish();
  return true;
}

void CardCheck::finish() {
  const std::span<const Time> answers = train_->answers;
  Result result{
      .sent_at = train_->sent_at,
      .lost = kFrames - answers.size(),
      .met_a_queue = answers[kLeastAnswersToTime / 4] >= train_->sent_at + tuning::kCongestedAt};
  if (answers.size() >= kLeastAnswersToTime) time_large_frames(answers, result);
  // A full queue would have dropped the ballast.
  if (train_->has_ballast && result.frame_time == Duration::max() && !result.met_a_queue)
    time_ballast(answers, result);
  if (results_.size() == kResultsThatCount) results_.pop_front();
  results_.push_back(result);
  if (result.is_spaced_by_size) by_size_ = result;
  if (by_size_) by_size_->frame_time = std::min(by_size_->frame_time, result.frame_time);
  train_.reset();
}

void CardCheck::time_large_frames(std::span<const Time> answers, Result& result) {
  const Duration large = usual_gap(answers.last(answers.size() / 2));
  const bool by_size = large > kWorseByFar * usual_gap(answers.first(answers.size() / 4));
  // The first few frames to reach a full queue may be all that pass, and they pass quickly.
  if ((by_size && large >= kSlowFrameTimeUs * 1us) || result.lost <= kMostLostByAFastCard) {
    result.frame_time = large;
    result.is_spaced_by_size = by_size;
  }
}

// An ordinary probe's answer may be among them, so the ballast's gap is not at a fixed place.
void CardCheck::time_ballast(std::span<const Time> answers, Result& result) {
  const std::span<const Time> around = answers.first(2 * kFramesBeforeBallast);
  result.frame_time = (around.back() - around.front()) / kBallastFrames;
  result.is_spaced_by_size = result.frame_time > kWorseByFar * usual_gap(around);
}

bool CardCheck::may_be_slower_than(const Finding& other) const {
  return by_size_ && other.trains != 0 && !other.loses_more_than(finding()) &&
         by_size_->frame_time > kWorseByFar * (other.frame_time_us + 1) * 1us;
}

// One train alone may have met a hiccup.
CardCheck::Finding CardCheck::finding() const {
  if (results_.size() < 2) return {};
  size_t lost = 0;
  for (const Result& result : results_) lost += result.lost;
  const Result& last = results_.back();
  const Result& before = results_.rbegin()[1];
  const bool by_size = last.is_spaced_by_size && before.is_spaced_by_size;
  const Duration frame_time = by_size ? std::min(last.frame_time, before.frame_time)
                                      : std::max(last.frame_time, before.frame_time);
  return {.trains = static_cast<uint8_t>(results_.size()),
          .lost_percent = static_cast<uint8_t>(100 * lost / (results_.size() * kFrames)),
          .met_a_queue = std::ranges::any_of(results_, &Result::met_a_queue),
          .is_spaced_by_size = by_size,
          .frame_time_us = static_cast<uint16_t>(std::min<int64_t>(frame_time / 1us, UINT16_MAX))};
}

}  // namespace abreast::replica
