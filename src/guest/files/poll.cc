#include "guest/files/poll.h"

#include <algorithm>
#include <array>

#include "guest/core/resource_limits.h"
#include "guest/files/descriptors.h"
#include "guest/files/waiting.h"
#include "guest/signals/signals.h"
#include "guest/threads/bad_pointers.h"

namespace abreast::guest {
namespace {

constexpr int kWordBits = 64;

struct DescriptorSet {
  uint64_t* words;
  uint32_t events;  // any of these makes a member ready
};

// Calls `visit(file, set, fd)` for each member. Returns false if one of them is not open.
template <typename Visit>
bool for_each_member(std::span<const DescriptorSet> sets, int count, Visit visit) {
  for (const DescriptorSet& set : sets) {
    for (int fd = 0; set.words != nullptr && fd < count; ++fd) {
      if ((set.words[fd / kWordBits] >> (fd % kWordBits) & 1) == 0) continue;
      File* file = find_file(fd);
      if (file == nullptr) return false;
      visit(*file, set, fd);
    }
  }
  return true;
}

// Counts the ready members. With `narrow`, also removes the others.
long count_ready(std::span<const DescriptorSet> sets, int count, bool narrow) {
  long ready = 0;
  bool all_open = for_each_member(sets, count, [&](File& file, const DescriptorSet& set, int fd) {
    if ((file.readiness() & set.events) != 0) {
      ++ready;
    } else if (narrow) {
      set.words[fd / kWordBits] &= ~(uint64_t{1} << (fd % kWordBits));
    }
  });
  return all_open ? ready : -EBADF;
}

long wait_for_entries(std::span<pollfd> entries, int64_t deadline_ns) {
  if (entries.size() > soft_limit(RLIMIT_NOFILE)) return -EINVAL;
  auto count_ready = [&] {
    long ready = 0;
    for (pollfd& entry : entries) {
      File* file = find_file(entry.fd);
      entry.revents = file != nullptr
                          ? with_synonyms(file->readiness()) & (entry.events | POLLERR | POLLHUP)
                      : entry.fd >= 0 ? POLLNVAL
                                      : 0;
      if (entry.revents != 0) ++ready;
    }
    return ready;
  };
  return poll_until(deadline_ns, count_ready, [&](Interests& all) {
    for (const pollfd& entry : entries) {
      if (File* file = find_file(entry.fd)) await(all, *file, static_cast<uint16_t>(entry.events));
    }
  });
}

// As Linux does, and libc's select() relies on. The timeout may be a constant.
long count_down(timespec* timeout, int64_t deadline_ns, long result) {
  if (timeout == nullptr || deadline_ns == kNever) return result;
  unless_it_faults([&] { *timeout = to_timespec(std::max<int64_t>(deadline_ns - now_ns(), 0)); });
  return result;
}

}  // namespace

long sys_poll(pollfd* entries, nfds_t count, int timeout_ms) {
  return wait_for_entries({entries, count}, deadline_of(timeout_ms));
}

long sys_ppoll(pollfd* entries, nfds_t count, timespec* timeout, const uint64_t* signal_mask) {
  if (timeout != nullptr && !is_valid(*timeout)) return -EINVAL;
  block_signals_for_call(signal_mask);
  const int64_t deadline_ns = deadline_of(timeout);
  return count_down(timeout, deadline_ns, wait_for_entries({entries, count}, deadline_ns));
}

long sys_pselect6(int count, uint64_t* reads, uint64_t* writes, uint64_t* errors, timespec* timeout,
                  const uint64_t* const* signal_mask) {
  if (count < 0 || (timeout != nullptr && !is_valid(*timeout))) return -EINVAL;
  // Some servers pass their descriptor limit, which is far more than their sets hold.
  count = std::min(count, std::max(descriptor_ceiling(), FD_SETSIZE));
  std::array<DescriptorSet, 3> sets = {
      {{reads, EPOLLIN | EPOLLHUP | EPOLLERR}, {writes, EPOLLOUT | EPOLLERR}, {errors, EPOLLPRI}}};
  if (signal_mask != nullptr) block_signals_for_call(*signal_mask);
  auto await_all = [&](Interests& all) {
    for_each_member(sets, count, [&](File& file, auto& set, int) { await(all, file, set.events); });
  };
  const int64_t deadline_ns = deadline_of(timeout);
  long ready = poll_until(
      deadline_ns, [&] { return count_ready(sets, count, false); }, await_all);
  return count_down(timeout, deadline_ns, ready < 0 ? ready : count_ready(sets, count, true));
}

long sys_select(int count, uint64_t* reads, uint64_t* writes, uint64_t* errors, timeval* timeout) {
  if (timeout == nullptr) return sys_pselect6(count, reads, writes, errors, nullptr, nullptr);
  timespec duration = to_timespec(to_nanoseconds(*timeout));
  long ready = sys_pselect6(count, reads, writes, errors, &duration, nullptr);
  *timeout = to_timeval(to_nanoseconds(duration));
  return ready;
}

}  // namespace abreast::guest
