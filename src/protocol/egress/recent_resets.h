// The RSTs with which connections have lately been ended, in the state that this replica holds.
//
// After a failure the guest sends again all else that the other machine may have been holding, but
// it has forgotten these. A client whose request was acknowledged would wait for its answer for
// ever.
#pragma once

#include <algorithm>
#include <array>
#include <deque>
#include <set>
#include <vector>

#include "base/time.h"
#include "protocol/lockstep/report.h"

namespace abreast::replica {

class RecentResets {
 public:
  // Takes any report of this replica's own guest.
  void note(const lockstep::Report& report, Time now) {
    if (!report.has(wire::kRst) || report.incarnation == 0) return;
    if (resets_.size() == kMostKept) resets_.pop_front();
    resets_.push_back({now - outages_, report});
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

  // Nothing could be released for that long, so it doesn't count towards their age.
  void note_outage(Duration length) { outages_ += length; }

  // Those that may not have reached their clients, if output last seemed to be leaving at `time`.
  std::vector<lockstep::Report> perhaps_lost(Time time, Duration within = kLongestUnnoticed) const {
    std::vector<lockstep::Report> reports;
    std::set<wire::Incarnation> seen;  // a backup also notes the primary's repeats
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
    lost_from_ = rounds_done_ < kRoundGaps.size() ? std::min(lost_from_, released_at - outages_)
                                                  : released_at - outages_;
    rounds_done_ = 0;
  }
  // One whose tuple `is_in_use` again could mislead a firewall, and nobody waits for it. So it goes
  // only the first time, and only if it may never have left.
  template <typename IsInUse>
  std::vector<lockstep::Report> take_repeats(Time now, IsInUse is_in_use) {
    if (rounds_done_ == kRoundGaps.size() || now < last_round_at_ + kRoundGaps[rounds_done_])
      return {};
    last_round_at_ = now;
    std::vector<lockstep::Report> reports = perhaps_lost(lost_from_ + outages_);
    const auto held = static_cast<ptrdiff_t>(
        rounds_done_++ == 0 ? perhaps_lost(lost_from_ + outages_, kLongestHeld).size() : 0);
    reports.erase(std::remove_if(reports.begin(), reports.end() - held,
                                 [&](const auto& reset) { return is_in_use(reset.tuple); }),
                  reports.end() - held);
    return reports;
  }

  static constexpr size_t kMostKept = 4096;
  // A backup's frames may be lost for seconds before anybody knows: see DeliveryProbe.
  static constexpr Duration kLongestUnnoticed = 10s;

 private:
  static constexpr Duration kLongestHeld = 1s;
  // Linux asks at most once in 500 ms.
  static constexpr std::array<Duration, 3> kRoundGaps = {0s, 1s, 2s};

  struct Reset {
    Time made_at;  // less the outages before it
    lockstep::Report report;
    bool checkpointed = false;
  };

  std::deque<Reset> resets_;
  Duration outages_{};
  Time lost_from_{};  // likewise less the outages
  size_t rounds_done_ = kRoundGaps.size();
  Time last_round_at_ = Time::min();
};

}  // namespace abreast::replica
