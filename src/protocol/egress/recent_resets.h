// The RSTs with which connections have lately been ended, in the state that this replica holds.
//
// After a failure the guest sends again all else that the other machine may have been holding, but
// it has forgotten these. A client whose request was acknowledged would wait for its answer for
// ever.
#pragma once

#include <algorithm>
#include <array>
#include <deque>
#include <unordered_set>
#include <utility>
#include <vector>

#include "base/time.h"
#include "protocol/lockstep/report.h"

namespace abreast::replica {

class RecentResets {
 public:
  // Takes any report of this replica's own guest.
  void note(const lockstep::Report& report, Time now) {
    if (!report.has(wire::kRst) || report.incarnation == 0) return;
    resets_.push_back({now - outages_, report});
    while (resets_.size() > kMostKept ||
           (resets_.size() > kAlwaysKept && resets_.front().made_at + kKeptFor < now - outages_)) {
      resets_.pop_front();
    }
  }

  // A checkpoint has replaced that guest's history since the last one, in which the connections may
  // well live on, by the primary's, which had these.
  void restore(const std::vector<lockstep::Report>& primarys, Time now) {
    while (!resets_.empty() && !resets_.back().checkpointed) resets_.pop_back();
    for (const lockstep::Report& report : primarys) {
      note(report, now);
      resets_.back().checkpointed = true;
    }
  }

  // For a store: those that it has yet to be given, or else all that `perhaps_lost`.
  std::vector<lockstep::Report> take_unsaved(bool all, Time now) {
    std::vector<lockstep::Report> reports;
    for (auto each = resets_.rbegin(); each != resets_.rend() && !std::exchange(each->saved, true);
         ++each)
      reports.push_back(each->report);
    return all ? perhaps_lost(now) : reports;
  }

  // Of the connections of a server that has been started anew. They wait for send_owed().
  void owe(std::vector<lockstep::Report> resets) { owed_ = std::move(resets); }
  // The old server is not coming back. The new one may have dialled from the same ports meanwhile.
  template <typename IsInUse>
  void send_owed(Time now, IsInUse is_in_use) {
    if (owed_.empty()) return;
    for (const lockstep::Report& reset : std::exchange(owed_, {})) {
      if (!is_in_use(reset.tuple)) note(reset, now);
    }
    repeat_from(now);
  }

  // Nothing could be released for that long, so it doesn't count towards their age.
  void note_outage(Duration length) { outages_ += length; }

  // Those that may not have reached their clients, if output last seemed to be leaving at `time`.
  std::vector<lockstep::Report> perhaps_lost(Time time, Duration within = kLongestUnnoticed) const {
    std::vector<lockstep::Report> reports;
    std::unordered_set<wire::Incarnation> seen;  // a backup also notes the primary's repeats
    for (const Reset& reset : resets_) {
      if (reset.made_at + outages_ + within >= time &&
          seen.insert(reset.report.incarnation).second) {
        reports.push_back(reset.report);
      }
    }
    return reports;
  }

  // There has been a failure, so those are to be sent again: now, and twice more. A client that
  // lacks the last bytes takes a RST only as a reason to ask, and its question may be lost as well.
  void repeat_from(Time released_at) {
    lost_from_ = rounds_done_ < kRoundGaps.size() || !due_.empty()
                     ? std::min(lost_from_, released_at - outages_)
                     : released_at - outages_;
    rounds_done_ = 0;
    due_.clear();
  }
  // Those that are due, at a pace that leaves room for answers. The newest come first, since they
  // are the likeliest to have been lost.
  //
  // One whose tuple `is_in_use` again could mislead a firewall, and nobody waits for it. So it goes
  // only the first time, and only if it may never have left.
  template <typename IsInUse>
  std::vector<lockstep::Report> take_repeats(Time now, IsInUse is_in_use) {
    if (due_.empty() && rounds_done_ < kRoundGaps.size() &&
        now >= last_round_at_ + kRoundGaps[rounds_done_]) {
      begin_round(now);
    }
    std::vector<lockstep::Report> reports;
    for (; !due_.empty() && paced_until_ < now; due_.pop_back()) {
      if (due_.size() <= surely_sent_ && is_in_use(due_.back().tuple)) continue;
      paced_until_ = std::max(paced_until_, now - kMostAtOnce * kRepeatEvery) + kRepeatEvery;
      reports.push_back(due_.back());
    }
    return reports;
  }

  // As many as a server can have connections by default, since it may reset them all at once.
  static constexpr size_t kMostKept = 262144;
  // A backup's frames may be lost for seconds before anybody knows: see DeliveryProbe.
  static constexpr Duration kLongestUnnoticed = 10s;

 private:
  // Output may have stopped long ago, so a few are kept at any age. The rest are not worth their
  // memory for long.
  static constexpr size_t kAlwaysKept = 4096;
  static constexpr Duration kKeptFor = 3 * kLongestUnnoticed;

  static constexpr Duration kLongestHeld = 1s;
  // Linux asks at most once in 500 ms.
  static constexpr std::array<Duration, 3> kRoundGaps = {0s, 1s, 2s};
  static constexpr Duration kRepeatEvery = 25us;
  static constexpr int kMostAtOnce = 2000;  // half of what a comparator keeps

  struct Reset {
    Time made_at;  // less the outages before it
    lockstep::Report report;
    bool checkpointed = false;
    bool saved = false;
  };

  void begin_round(Time now) {
    last_round_at_ = now;
    const std::vector<lockstep::Report> reports = perhaps_lost(lost_from_ + outages_);
    due_.assign(reports.begin(), reports.end());
    const size_t held =
        rounds_done_++ == 0 ? perhaps_lost(lost_from_ + outages_, kLongestHeld).size() : 0;
    surely_sent_ = due_.size() - held;
  }

  std::deque<Reset> resets_;
  std::vector<lockstep::Report> owed_;  // no more than a guest has connections
  Duration outages_{};
  Time lost_from_{};  // likewise less the outages
  size_t rounds_done_ = kRoundGaps.size();
  Time last_round_at_ = Time::min();
  std::deque<lockstep::Report> due_;  // the rest of the present round, oldest first
  size_t surely_sent_ = 0;            // how many of the first of those did leave once
  Time paced_until_ = Time::min();
};

}  // namespace abreast::replica
