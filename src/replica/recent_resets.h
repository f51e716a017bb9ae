// The RSTs with which a backup's guest has lately ended connections.
//
// At a takeover the guest sends again all else that the old primary may have been holding, but it
// has forgotten these. A client whose request was acknowledged would wait for its answer for ever.
#pragma once

#include <deque>
#include <vector>

#include "base/time.h"
#include "lockstep/report.h"

namespace abreast::replica {

class RecentResets {
 public:
  // Takes any report.
  void note(const lockstep::Report& report, Time now) {
    if (!report.has(wire::kRst) || report.incarnation == 0) return;
    if (resets_.size() == kMostKept) resets_.pop_front();
    resets_.emplace_back(now, report).second.incarnation = 0;
  }
  // A checkpoint has replaced that guest's history, in which the connections may well live on.
  void forget() { resets_.clear(); }

  // Those that a primary last heard at `heard_at` may not have released, as of no connection.
  std::vector<lockstep::Report> take_unreleased(Time heard_at) {
    std::vector<lockstep::Report> reports;
    for (const auto& [made_at, report] : resets_) {
      if (made_at + kLongestHeld >= heard_at) reports.push_back(report);
    }
    forget();
    return reports;
  }

 private:
  static constexpr size_t kMostKept = 4096;
  static constexpr Duration kLongestHeld = 1s;

  std::deque<std::pair<Time, lockstep::Report>> resets_;
};

}  // namespace abreast::replica
