#include "guest/calls/process.h"

#include <linux/capability.h>
#include <sys/prctl.h>

#include <cstdio>
#include <utility>

#include "guest/core/clock.h"
#include "guest/core/machine.h"
#include "guest/core/refusals.h"
#include "guest/files/descriptors.h"
#include "guest/threads/turns.h"

namespace abreast::guest {
namespace {

constexpr int64_t kClockTickNs = 10 * kMillisecond;

int64_t uptime_ns() { return now_ns() - when_clock_shows(CLOCK_BOOTTIME, 0); }

}  // namespace

long sys_uname(utsname* names) {
  *names = {.sysname = "Linux",
            .nodename = "abreast",
            .release = "5.11.0",
            .version = "abreast",
            .machine = "x86_64"};
  return 0;
}

long sys_sysinfo(struct sysinfo* details) {
  std::memset(details, 0, sizeof *details);
  details->uptime = uptime_ns() / kSecond;
  details->totalram = details->freeram = control().memory_bytes;
  details->procs = thread_count;
  details->mem_unit = 1;
  return 0;
}

long sys_getrlimit(int resource, rlimit* limit) {
  rlim_t most = resource == RLIMIT_NOFILE  ? kMaxDescriptors
                : resource == RLIMIT_STACK ? kStackBytes
                : resource == RLIMIT_CORE  ? 0
                                           : RLIM_INFINITY;
  *limit = {most, most};
  return 0;
}

long sys_prlimit64(pid_t, int resource, const rlimit*, rlimit* previous) {
  return previous == nullptr ? 0 : sys_getrlimit(resource, previous);
}

long sys_getrusage(int, rusage* usage) {
  *usage = {};
  return 0;
}

long sys_times(tms* usage) {
  spend(Effort::kGlance);
  if (usage != nullptr) *usage = {};
  return uptime_ns() / kClockTickNs;
}

long keep_identity(long current, std::span<const long> ids) {
  auto keeps = [&](long id) {
    return static_cast<int>(id) == -1 || static_cast<uid_t>(id) == current;
  };
  if (std::ranges::all_of(ids, keeps)) return 0;
  return refuse("setuid or setgid", "a guest stays the user that guest.user names", EPERM);
}

long sys_prctl(int operation, char* name) {
  switch (operation) {
    case PR_SET_NAME:
      std::snprintf(running_thread->name.data(), running_thread->name.size(), "%s", name);
      return 0;
    case PR_GET_NAME:
      std::ranges::copy(running_thread->name, name);
      return 0;
    case PR_CAPBSET_READ:  // libcap counts the capabilities this way, as it is loaded
      return reinterpret_cast<uintptr_t>(name) <= CAP_LAST_CAP ? 0 : -EINVAL;
    // A guest stays as it was started: without core dumps or new privileges, tied to its host.
    case PR_SET_DUMPABLE:
    case PR_GET_DUMPABLE:
    case PR_SET_NO_NEW_PRIVS:
    case PR_SET_PDEATHSIG:
    case PR_SET_TIMERSLACK:
    case PR_SET_THP_DISABLE:
      return 0;
    default:
      return refuse("prctl", "the operation is not supported", EINVAL);
  }
}

long sys_sched_getaffinity(pid_t, size_t bytes, uint64_t* processors) {
  if (bytes < sizeof *processors) return -EINVAL;
  *processors = 1;
  return sizeof *processors;
}

long sys_sched_getparam(pid_t, int* priority) { return *priority = 0; }

long sys_getcpu(unsigned* processor, unsigned* node) {
  if (processor != nullptr) *processor = 0;
  if (node != nullptr) *node = 0;
  return 0;
}

long sys_sched_yield() {
  spend(Effort::kFruitless);
  return 0;
}

}  // namespace abreast::guest
