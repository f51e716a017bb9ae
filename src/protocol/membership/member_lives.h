// Which of the arbiter's members have kept their memory, and since when.
//
// A member loses its disk only by way of a restart. So one whose process is still the same has
// forgotten nothing, however long it was silent. A virtual machine that is reverted keeps the
// process, but takes back its count of the times that it has been asked.
#pragma once

#include <map>

#include "protocol/environment/environment.h"

namespace abreast::replica {

class MemberLives {
 public:
  // A member that was reverted to long ago could catch up with its count in a longer silence.
  static constexpr Duration kLongestSilence = 60s;

  // Since when each is known of a member.
  struct Since {
    Time same_process = Time::max();
    Time kept_memory = Time::max();  // and no long silence can have hidden a reversion
    bool was_restarted = false;      // since it was first inspected
  };

  Since note(const std::string& member, const MemberLife& life, Time asked_at, Time now) {
    Known& known = known_.try_emplace(member, Known{life, {now, now}, now}).first->second;
    // It may have been counted before the last answer was.
    if (asked_at < known.seen_at) return {};
    if (life.start != known.life.start || life.asked < known.life.asked)
      known.since = {now, now, true};
    if (known.seen_at + kLongestSilence < now) known.since.kept_memory = now;
    known.life = life;
    known.seen_at = now;
    return known.since;
  }

 private:
  struct Known {
    MemberLife life;
    Since since;
    Time seen_at;
  };

  std::map<std::string, Known> known_;
};

}  // namespace abreast::replica
