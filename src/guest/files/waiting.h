// How a thread waits for files.
#pragma once

#include <sys/socket.h>

#include "guest/files/file.h"
#include "guest/threads/interest.h"
#include "guest/threads/scheduler.h"

namespace abreast::guest {

// Linux reports the *NORM bits alongside the plain ones.
inline uint32_t with_synonyms(uint32_t events) {
  return events | ((events & EPOLLIN) != 0 ? uint32_t{EPOLLRDNORM} : 0) |
         ((events & EPOLLOUT) != 0 ? uint32_t{EPOLLWRNORM} : 0);
}

// The running thread wants to be woken when `file` has any of `events`, or fails.
inline void await(Interests& interests, File& file, uint32_t events) {
  noted(file).awaited = true;
  interests.add(&file, events | EPOLLERR | EPOLLHUP);
}

// Returns 0 once `file` may have `events`, or at the deadline. Any other result is for the server:
// there is a signal to handle. As on Linux, the call goes on if another thread closes the file.
[[nodiscard]] long wait_for_file(File& file, uint32_t events, int64_t deadline_ns);
// For a call that goes on using `file` after it has waited for another.
void keep_until_call_ends(File& file);

// A file that a call keeps open, perhaps after its last descriptor has gone.
struct KeptOpen {
  File& file;
  ListLink link;
};
inline Immortal<List<KeptOpen, &KeptOpen::link>> kept_open;

// Calls `attempt` for as long as it gives -EAGAIN and the file may block. A socket's timeout is for
// a whole call, so the first wait sets `deadline_ns`, and later ones keep to it.
template <typename Attempt>
[[nodiscard]] long retry_while_blocked(File& file, bool writing, int message_flags,
                                       std::optional<int64_t>& deadline_ns, Attempt attempt) {
  long result = attempt();
  if (result != -EAGAIN) return result;
  if (!file.blocking() || (message_flags & MSG_DONTWAIT) != 0) {
    spend(Effort::kGlance);
    return result;
  }
  int64_t timeout_ns = file.timeout_ns(writing);
  if (!deadline_ns) deadline_ns = timeout_ns == 0 ? kNever : after(timeout_ns);
  while (result == -EAGAIN && now_ns() < *deadline_ns) {
    result = wait_for_file(file, writing ? EPOLLOUT : EPOLLIN | EPOLLRDHUP, *deadline_ns);
    if (result == 0) result = attempt();
  }
  return result;
}

template <typename Attempt>
[[nodiscard]] long retry_while_blocked(File& file, bool writing, int message_flags,
                                       Attempt attempt) {
  std::optional<int64_t> deadline_ns;
  return retry_while_blocked(file, writing, message_flags, deadline_ns, attempt);
}

// Calls `count_ready` until it gives anything but 0, or the deadline comes. In between, it waits
// for what `await_all` adds to its argument. Other threads may close files meanwhile, so both must
// look theirs up afresh.
template <typename CountReady, typename AwaitAll>
[[nodiscard]] long poll_until(int64_t deadline_ns, CountReady count_ready, AwaitAll await_all) {
  flush_output();
  spend(Effort::kPoll);
  if (now_ns() >= deadline_ns) {
    if (long ready = count_ready()) return ready;
    spend(Effort::kFruitless);
  }
  for (Woken woken = Woken::kByEvent;;) {
    if (long ready = count_ready()) return ready;
    if (woken == Woken::kBySignal) return -EINTR;
    if (now_ns() >= deadline_ns) return 0;
    Interests interests;
    await_all(interests);
    woken = suspend_until(deadline_ns, interests.empty() ? Awaited::kOther : Awaited::kClients);
  }
}

}  // namespace abreast::guest
