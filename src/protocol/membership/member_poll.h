// Asks each member of the arbiter what it remembers, for a machine that has no session.
#pragma once

#include <algorithm>
#include <map>

#include "protocol/environment/environment.h"

namespace abreast::replica {

// A later record was written to a majority. One member more than a majority has two of that, and
// one of those may have forgotten.
constexpr size_t members_that_hide_no_record(size_t members) {
  return std::min((members + 1) / 2 + 1, members);
}

class MemberPoll {
 public:
  void ask(Environment& environment, uint64_t& last_request_id, Time now) {
    if (now >= asked_at_ + kAnswerLasts) began_at_ = now;
    asked_at_ = now;
    while (questions_.size() > kMaxQuestions) questions_.erase(questions_.begin());
    std::erase_if(heard_at_, [&](const auto& each) { return now >= each.second + kAnswerLasts; });
    for (size_t member = 0; member < members_; ++member) {
      questions_.insert(++last_request_id);
      environment.ask_arbiter(
          {.id = last_request_id, .kind = ArbiterRequest::Kind::kRecall, .member = member});
    }
  }

  // Takes every reply of the arbiter's, and says whether it was to a request from here.
  bool on_reply(const ArbiterReply& reply, Time now) {
    members_ = reply.members;
    if (questions_.erase(reply.id) == 0) return false;
    if (reply.outcome == ArbiterReply::Outcome::kDone) heard_at_[reply.member_id] = now;
    return true;
  }

  bool has_heard_enough(Time now) const {
    const size_t heard = std::ranges::count_if(
        heard_at_, [&](const auto& each) { return now < each.second + kAnswerLasts; });
    return heard >= members_that_hide_no_record(members_);
  }
  bool rest_are_silent(Time now) const { return now >= began_at_ + kSilentAfter; }

 private:
  static constexpr Duration kSilentAfter = 500ms;
  static constexpr Duration kAnswerLasts = 1s;
  static constexpr size_t kMaxQuestions = 1024;

  size_t members_ = 1;
  std::set<uint64_t> questions_;          // the IDs of those that are unanswered
  std::map<std::string, Time> heard_at_;  // by members' own IDs
  Time began_at_ = Time::min();           // asking without a break
  Time asked_at_ = Time::min();
};

}  // namespace abreast::replica
