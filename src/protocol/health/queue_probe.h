// Times one ARP request to the gateway after another, to learn how long this machine's packets
// queue on their way out and in. It is all that a lone primary has to go by.
//
// An answer doesn't say which request it is for. So only one is out at a time, and it comes from
// the service's address, which tells its answer from those of the other probes.
#pragma once

#include <algorithm>
#include <array>
#include <utility>

#include "protocol/flow/tuning.h"

namespace abreast::replica {

class QueueProbe {
 public:
  // Says whether to send a request now. The link may have shown the network to be `congested`.
  bool advance(Time now, bool congested = false) {
    // An early answer may have been another request's, and then this one's is still to come. Two
    // answers that take turns make samples whose sum is the true time.
    const bool was_early = samples_[2] < samples_[1] / 2;
    const Duration wait = unanswered_ > 0 ? tuning::kQueueProbeLostAfter
                          : was_in_doubt_ ? tuning::kAveragingTime
                          : was_early     ? tuning::kQueueProbeEvery + samples_[1] + samples_[2]
                                          : std::max(tuning::kQueueProbeEvery, median());
    // Nor is a request sent before the last one's own answer can have come, or each would be given
    // the answer to the one before.
    const Duration distance = std::min(least_, tuning::kAveragingTime);
    if (now < sent_at_ + std::max(wait, distance + distance / 4)) return false;
    // A queue that was long, and now loses requests, is as long as it can be.
    const Duration longest = std::max(median(), samples_[2]);
    const bool is_known = congested || others_show_a_queue(now);
    const bool was_long = std::exchange(sent_congested_, is_known) || congested ||
                          (is_queued(longest) && longest - least_ >= tuning::kCongestedAt);
    if (unanswered_++ > 0 && was_long) add(wait);
    sent_at_ = now;
    return true;
  }

  QueueProbe for_another_neighbour() const {
    QueueProbe other = *this;
    other.unanswered_ = 0;
    return other;
  }

  // Some round trip took no longer. A machine that takes over behind a full queue would otherwise
  // take that for distance.
  void bound_distance(Duration round_trip) { least_ = std::min(least_, round_trip); }

  // It has answered any probe.
  void on_gateway_heard(Time now) { heard_at_ = now; }
  // `arrived_at` is when the answer reached this machine, however long it lay unread.
  void on_answer(Time arrived_at) {
    if (unanswered_ == 0 || arrived_at < sent_at_) return;
    add(arrived_at - sent_at_);
    last_trip_ = samples_[2];
    was_in_doubt_ = unanswered_ > 1 && samples_[2] < tuning::kQueueProbeEvery;
    // A duplicate, or after a loss an earlier request's answer, would pass for a shorter path.
    trips_[answers_++ % trips_.size()] = last_trip_;
    if (std::exchange(unanswered_, 0) == 1) least_ = std::min(least_, std::ranges::max(trips_));
  }

  // An answer to another probe, while none of these may be sent. Which probe is unknown, so it took
  // `at_least` the time since the latest. Loss leaves the answers that do come as prompt as ever.
  void on_other_answer(Time now, Duration at_least) {
    const bool is_late = is_queued(at_least) && at_least - least_ >= kLateBy;
    late_answers_ = std::clamp(late_answers_ + (is_late ? 1 : -1), 0, kLateAnswersInQueue);
    if (late_answers_ == kLateAnswersInQueue) others_queued_at_ = now;
  }

  // The median, since a router may be slow over one request for reasons of its own, and one answer
  // may be another request's. A full queue loses many, so it stands until the gateway falls silent.
  Duration queueing(Time now) const {
    if (now >= heard_at_ + tuning::kQueueProbeLostAfter) return {};
    // A primary without a lease sends no requests, and an old finding would keep every backup out.
    if (now >= sent_at_ + 3 * tuning::kQueueProbeLostAfter) return {};
    return is_queued(median()) ? median() - least_ : Duration{};
  }

  // By an answer, and not by a request that was lost.
  bool has_shown_a_queue(Time now) const {
    if (others_show_a_queue(now)) return true;
    return now < sent_at_ + 3 * tuning::kQueueProbeLostAfter && is_queued(last_trip_) &&
           last_trip_ - least_ >= tuning::kCongestedAt;
  }

  // The most that it may be, going by the last few requests and by one that is still out.
  Duration most_queueing(Time now) const {
    const Duration out_for = unanswered_ > 0 ? now - sent_at_ : Duration{};
    return std::max({std::ranges::max(samples_), out_for, least_}) - least_;
  }

  // The last answer came through a long queue, and that or the next request has taken as long as
  // makes clients wait. The median shows so only two answers later, and a full queue may drop
  // those.
  bool is_long(Time now) const {
    const Duration out_for = unanswered_ > 0 ? now - sent_at_ : Duration{};
    return is_queued(samples_[2]) && samples_[2] - least_ >= tuning::kQueueOutgrowsPaceAt &&
           std::max(samples_[2], out_for) - least_ >= tuning::kHoldRepeatsAt;
  }

 private:
  // A fifth of the time between two probes, so most answers that have queued seem later than this.
  static constexpr Duration kLateBy = 3ms;
  // So many more than were prompt, since a router may be slow over one for reasons of its own.
  static constexpr int kLateAnswersInQueue = 2;
  static constexpr size_t kAnswersThatShowDistance = 8;

  bool others_show_a_queue(Time now) const {
    return now < others_queued_at_ + tuning::kQueueProbeLostAfter;
  }
  Duration median() const {
    const auto [low, high] = std::minmax(samples_[0], samples_[1]);
    return std::clamp(samples_[2], low, high);
  }
  // A long path varies by as much as its length with no queue of this machine's.
  bool is_queued(Duration sample) const { return sample / 2 > least_; }
  void add(Duration sample) { samples_ = {samples_[1], samples_[2], sample}; }

  Time sent_at_ = Time::min();
  Time heard_at_ = Time::min();
  uint64_t unanswered_ = 0;
  bool was_in_doubt_ = false;    // a quick answer after a loss, so another may be on its way
  bool sent_congested_ = false;  // the link may be gone by the time that the request is given up
  Duration least_ = Duration::max();
  Duration last_trip_{};
  std::array<Duration, 3> samples_{};
  std::array<Duration, kAnswersThatShowDistance> trips_{};
  size_t answers_ = 0;
  int late_answers_ = 0;
  Time others_queued_at_ = Time::min();
};

}  // namespace abreast::replica
