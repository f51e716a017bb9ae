// How long one joiner may keep another machine from joining. A joiner that crawls never stands
// still, and nothing shows whether its machine or the load is why. So the other has a try, once.
// journal/a-slow-joiner-makes-way.md
#pragma once

#include <optional>
#include <string>

#include "base/time.h"

namespace abreast::replica {

class JoinersTurn {
 public:
  // By then a loser is ready to join, even if it defers to a spare or thinks itself sick.
  static constexpr Duration kLasts = 10s;
  // The other machine dials several times in this.
  static constexpr Duration kStaysAwayFor = 2s;

  // Call it in each round of a join. Times are by the awake clock. `is_in_way` says that the joiner
  // is still being copied to, and that another machine might be quicker.
  void update(Time now, const std::string& joiner, bool is_in_way) {
    if (!is_in_way) in_way_since_.reset();
    if (!is_in_way || !made_way_.empty()) return;
    in_way_since_ = in_way_since_.value_or(now);
    if (now < *in_way_since_ + kLasts) return;
    made_way_ = joiner;
    may_return_at_ = now + kStaysAwayFor;
  }
  void on_joiner_gone() { in_way_since_.reset(); }
  bool is_over(Time now, const std::string& joiner) const {
    return joiner == made_way_ && now < may_return_at_;
  }

 private:
  std::optional<Time> in_way_since_;
  std::string made_way_;
  Time may_return_at_{};
};

}  // namespace abreast::replica
