// What one member of the arbiter shows of the others, for a replica that can't ask each of them, as
// behind a load balancer.
//
// A member loses its disk only by way of a restart, which breaks its links to the others. So a
// bare majority is in doubt if it was not together throughout. The death of one member breaks no
// link among the rest, so it never raises a doubt.
#pragma once

#include "protocol/environment/environment.h"

namespace abreast::replica {

class MemberLinks {
 public:
  void note(const std::string& member, const MemberLife& life, Time now) {
    if (!life.peers) return;
    if (links_.size() > kMaxLinks) links_.clear();
    for (const auto& [peer, losses] : *life.peers) {
      Link& link = links_.try_emplace({member, peer}, Link{losses}).first->second;
      if (link.losses != losses) link = {losses, now};
    }
  }

  // For a life that has just been noted: it shows a bare majority that has broken up since `since`.
  bool raises_doubt(const std::string& member, const MemberLife& life, size_t cluster_size,
                    Time since, Time now) const {
    if (!life.peers || 1 + life.peers->size() >= cluster_size) return false;
    const size_t unbroken = std::ranges::count_if(*life.peers, [&](const auto& peer) {
      return links_.at({member, peer.first}).broke_by <= since;
    });
    return life.age < now - since || 1 + unbroken <= cluster_size / 2;
  }

 private:
  static constexpr size_t kMaxLinks = 256;

  struct Link {
    uint64_t losses;
    Time broke_by = Time::min();  // as far as is known
  };

  std::map<std::pair<std::string, std::string>, Link> links_;
};

}  // namespace abreast::replica
