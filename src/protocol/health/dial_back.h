// Finds out whether a joiner can be dialled at the address that it gives. It has dialled the
// primary, so nothing else would show that before it had taken over, and nobody could join it.
#pragma once

#include "protocol/environment/environment.h"
#include "protocol/membership/testimony.h"

namespace abreast::replica {

class DialBack {
 public:
  explicit DialBack(Member joiner) : joiner_(std::move(joiner)) {}

  void advance(LinkPort& link, Time now, uint64_t& last_request_id) {
    if (has_answered_ || now < next_try_) return;
    next_try_ = now + kTryEvery;
    overdue_at_ = std::min(overdue_at_, next_try_ + kRoundTripsInTry * link.distance());
    link.ask_machine(++last_request_id, joiner_.address);
  }
  // Some other process may be at that address.
  void on_testimony(const Testimony& testimony) { has_answered_ |= testimony.witness == joiner_; }
  bool has_answered() const { return has_answered_; }
  // Until then the first try may only be under way.
  bool is_overdue(Time now) const { return now >= overdue_at_; }

 private:
  static constexpr Duration kTryEvery = 250ms;
  static constexpr int kRoundTripsInTry = 5;

  const Member joiner_;
  bool has_answered_ = false;
  Time next_try_{};
  Time overdue_at_ = Time::max();
};

}  // namespace abreast::replica
