#include "guest/calls/process.h"

#include <linux/capability.h>
#include <sys/prctl.h>

#include <cstdio>

#include "guest/core/clock.h"
#include "guest/core/gauges.h"
#include "guest/core/machine.h"
#include "guest/core/process.h"
#include "guest/core/refusals.h"
#include "guest/core/resource_limits.h"
#include "guest/threads/turns.h"

namespace abreast::guest {
namespace {

constexpr int64_t kClockTickNs = 10 * kMillisecond;

bool is_self(pid_t process) {
  if (process == 0 || find_process(process) == running_process) return true;
  const Thread* thread = find_thread(process);
  return thread != nullptr && thread->process == running_process;
}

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
  details->totalram = details->freeram = gauge(Limit::kMemory).limit;
  details->procs = thread_count;
  details->mem_unit = 1;
  return 0;
}

long sys_prlimit64(pid_t process, unsigned resource, const rlimit* limit, rlimit* previous) {
  if (!is_self(process)) {
    if (find_process(process) == nullptr && find_thread(process) == nullptr) return -ESRCH;
    return refuse("prlimit", "a process can't reach another's limits", EPERM);
  }
  rlimit before{};
  if (long failure = sys_getrlimit(resource, &before)) return failure;
  if (long failure = limit != nullptr ? sys_setrlimit(resource, limit) : 0) return failure;
  if (previous != nullptr) *previous = before;
  return 0;
}

long sys_getrusage(int who, rusage* usage) {
  if (who != RUSAGE_SELF && who != RUSAGE_THREAD && who != RUSAGE_CHILDREN) return -EINVAL;
  spend(Effort::kGlance);
  *usage = {};
  if (who != RUSAGE_CHILDREN) usage->ru_utime = to_timeval(reading_of(CLOCK_PROCESS_CPUTIME_ID));
  return 0;
}

long sys_times(tms* usage) {
  spend(Effort::kGlance);
  if (usage != nullptr) *usage = {.tms_utime = reading_of(CLOCK_PROCESS_CPUTIME_ID) / kClockTickNs};
  return uptime_ns() / kClockTickNs;
}

long keep_identity(long current, std::span<const long> ids) {
  auto keeps = [&](long id) {
    return static_cast<int>(id) == -1 || static_cast<uid_t>(id) == current;
  };
  if (std::ranges::all_of(ids, keeps)) return 0;
  return refuse("setuid or setgid", "a guest stays the user that guest.user names", EPERM);
}

long sys_prctl(int operation, unsigned long argument) {
  ThreadSettings& thread = running_thread->settings;
  auto* text = reinterpret_cast<char*>(argument);
  switch (operation) {
    case PR_SET_NAME:
      std::snprintf(thread.name.data(), thread.name.size(), "%.15s", text);
      return 0;
    case PR_GET_NAME:
      std::ranges::copy(thread.name, text);
      return 0;
    case PR_SET_TIMERSLACK:
      thread.timer_slack_ns = argument != 0 ? static_cast<long>(argument) : kUsualTimerSlackNs;
      return 0;
    case PR_GET_TIMERSLACK:
      return thread.timer_slack_ns;
    case PR_CAPBSET_READ:  // libcap counts the capabilities this way, as it is loaded
      return argument <= CAP_LAST_CAP ? 0 : -EINVAL;
    case PR_GET_SECUREBITS:  // and libcap-ng tries these two
      return 0;
    case PR_CAP_AMBIENT:
      if (argument == PR_CAP_AMBIENT_IS_SET || argument == PR_CAP_AMBIENT_CLEAR_ALL) return 0;
      return refuse("prctl", "a guest has no capabilities", EPERM);
    case PR_SET_DUMPABLE:
      if (argument > 1) return -EINVAL;
      return this_process().dumpable = argument, 0;
    case PR_GET_DUMPABLE:
      return this_process().dumpable;
    case PR_SET_PDEATHSIG:
      if (argument > kLastSignal) return -EINVAL;
      return this_process().parent_death_signal = argument, 0;
    case PR_GET_PDEATHSIG:
      return *reinterpret_cast<int*>(argument) = this_process().parent_death_signal, 0;
    case PR_SET_THP_DISABLE:
      return this_process().huge_pages_disabled = argument != 0, 0;
    case PR_GET_THP_DISABLE:
      return this_process().huge_pages_disabled;
    case PR_SET_NO_NEW_PRIVS:  // it was started so
      return argument == 1 ? 0 : -EINVAL;
    case PR_GET_NO_NEW_PRIVS:
      return 1;
    case PR_SET_VMA:  // as on a kernel that keeps no names of mappings
      return -EINVAL;
    default:
      return refuse("prctl", "the operation is not supported", EINVAL);
  }
}

}  // namespace abreast::guest
