// Why requests to the arbiter fail, in its own words: a wrong password, a full disk and a cut cable
// are the same silence to the protocol, but not to an operator.
#pragma once

#include "protocol/environment/environment.h"

namespace abreast::replica {

class ArbiterTrouble {
 public:
  // Logs the reason once in each outage.
  void on_reply(Platform& environment, const ArbiterReply& reply, Time now) {
    if (reply.outcome != ArbiterReply::Outcome::kUnknown) {
      *this = {};
      return;
    }
    failing_since_ = std::min(failing_since_, now);
    if (reply.error.empty() || now < failing_since_ + kBrief) return;
    const bool is_news = sentence_.empty();
    sentence_ = "The last request to etcd failed: " + reply.error + ".";
    if (is_news) environment.log(sentence_);
  }

  // Empty unless every request has failed for a while.
  const std::string& sentence() const { return sentence_; }

 private:
  static constexpr Duration kBrief = 1s;  // such as an election, or the loss of one member

  Time failing_since_ = Time::max();
  std::string sentence_;
};

}  // namespace abreast::replica
