// Finds a connection of a link whose own path has failed while it was idle, as when a firewall has
// forgotten it or one of several routes is broken. Otherwise only its next use would show that.
//
// If all are silent, the peer is, and what follows from that is for the replicas to decide.
#pragma once

#include <span>

#include "base/time.h"

namespace abreast::io {

class IdleWatch {
 public:
  // Whether one of them has been ignored for some seconds, all through which another was answered.
  // Call it often, always for the same connections. It seldom makes system calls.
  bool finds_one_ignored(std::span<const int> connections, Time now);

 private:
  Time looked_at_{};
  int looks_that_found_one_ = 0;  // in a row
};

}  // namespace abreast::io
