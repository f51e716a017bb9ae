#include "io/link/idle_watch.h"

#include <algorithm>

#include "io/socket/sockets.h"

namespace abreast::io {

constexpr Duration kLookEvery = 500ms;
// Longer than the connections of a link differ in when they notice that it is cut, or mended.
constexpr int kLooksBeforeVerdict = 7;

bool IdleWatch::finds_one_ignored(std::span<const int> connections, Time now) {
  if (now >= looked_at_ + kLookEvery) {
    looked_at_ = now;
    const bool found = std::ranges::any_of(connections, has_unanswered_probes) &&
                       std::ranges::any_of(connections, is_answered);
    looks_that_found_one_ = found ? looks_that_found_one_ + 1 : 0;
  }
  return looks_that_found_one_ >= kLooksBeforeVerdict;
}

}  // namespace abreast::io
