#include <algorithm>
#include <array>

#include "guest/files/descriptors.h"
#include "guest/files/epoll.h"

namespace abreast::guest {
namespace {

constexpr int kWordBits = 64;

struct DescriptorSet {
  uint64_t* words;
  uint32_t events;  // any of these makes a member ready
};

// Counts the ready members. With `narrow`, also removes the others.
long count_ready(std::span<const DescriptorSet> sets, int count, bool narrow) {
  long ready = 0;
  for (const DescriptorSet& set : sets) {
    for (int fd = 0; set.words != nullptr && fd < count; ++fd) {
      uint64_t bit = uint64_t{1} << (fd % kWordBits);
      if ((set.words[fd / kWordBits] & bit) == 0) continue;
      File* file = find_file(fd);
      if (file == nullptr) return -EBADF;
      if ((file->readiness() & set.events) != 0) {
        ++ready;
      } else if (narrow) {
        set.words[fd / kWordBits] &= ~bit;
      }
    }
  }
  return ready;
}

}  // namespace

long sys_pselect6(int count, uint64_t* reads, uint64_t* writes, uint64_t* errors,
                  const timespec* timeout) {
  if (count < 0 || (timeout != nullptr && !is_valid(*timeout))) return -EINVAL;
  // Some servers pass their descriptor limit, which is far more than their sets hold.
  count = std::min(count, std::max(descriptor_ceiling(), FD_SETSIZE));
  std::array<DescriptorSet, 3> sets = {
      {{reads, EPOLLIN | EPOLLHUP | EPOLLERR}, {writes, EPOLLOUT | EPOLLERR}, {errors, EPOLLPRI}}};
  long ready = poll_until(deadline_of(timeout), [&] { return count_ready(sets, count, false); });
  return ready < 0 ? ready : count_ready(sets, count, true);
}

long sys_select(int count, uint64_t* reads, uint64_t* writes, uint64_t* errors, timeval* timeout) {
  if (timeout == nullptr) return sys_pselect6(count, reads, writes, errors, nullptr);
  timespec duration = to_timespec(to_nanoseconds(*timeout));
  int64_t deadline_ns = deadline_of(&duration);
  long ready = sys_pselect6(count, reads, writes, errors, &duration);
  *timeout = to_timeval(std::max<int64_t>(deadline_ns - now_ns(), 0));
  return ready;
}

}  // namespace abreast::guest
