#include "guest/calls/fork.h"

#include <sched.h>

#include <utility>

#include "guest/calls/processes/family.h"
#include "guest/core/gauges.h"
#include "guest/core/identity.h"
#include "guest/core/process.h"
#include "guest/core/refusals.h"
#include "guest/core/slots.h"
#include "guest/signals/signals.h"

namespace abreast::guest {
namespace {

constexpr int64_t kRetryComesWithinNs = 2 * kSecond;
constexpr pid_t kChildId = 4'194'303;  // Linux's highest

using Try = Process::RefusedFork;

siginfo_t news_of_child() {
  siginfo_t details{.si_signo = SIGCHLD, .si_code = CLD_KILLED};
  details.si_pid = kChildId;
  details.si_uid = own_user();
  details.si_status = SIGKILL;
  return details;
}

long refuse_fork(const Frame& caller) {
  const long failure = refuse_process("fork");
  const Try now{now_ns(), caller.registers[REG_RSP], gauge(Limit::kFileNames).used};
  const Try last = std::exchange(this_process().last_refused_fork, now);
  if (this_process().has_pretended_child || now.stack_pointer != last.stack_pointer ||
      now.at_ns > last.at_ns + kRetryComesWithinNs || now.file_names <= last.file_names) {
    return failure;
  }
  const SignalAction& action = action_for(SIGCHLD);
  const bool is_reaped = !action.is_default() && !action.has_handler();
  this_process().has_pretended_child = !is_reaped && (action.flags & SA_NOCLDWAIT) == 0;
  send_signal(news_of_child(), nullptr);
  return kChildId;
}

}  // namespace

long serve_fork(const char* call, const Frame& caller, const CloneRequest& request) {
  if (slots::are_several()) return start_process(caller, request);
  return (request.flags & CLONE_VM) == 0 ? refuse_fork(caller) : refuse_process(call);
}

long sys_wait4(pid_t process, int* status, int options, rusage* usage) {
  if (slots::are_several()) return wait_for_status(process, status, options, usage);
  if (!this_process().has_pretended_child || (process > 0 && process != kChildId)) return -ECHILD;
  if (status != nullptr) *status = W_EXITCODE(0, SIGKILL);
  if (usage != nullptr) *usage = {};
  this_process().has_pretended_child = false;
  return kChildId;
}

long sys_waitid(idtype_t kind, pid_t process, siginfo_t* details, int options) {
  if (slots::are_several()) return wait_for_details(kind, process, details, options);
  if (!this_process().has_pretended_child || (kind == P_PID && process != kChildId) ||
      (options & WEXITED) == 0)
    return -ECHILD;
  if (details != nullptr) *details = news_of_child();
  this_process().has_pretended_child = (options & WNOWAIT) != 0;
  return 0;
}

}  // namespace abreast::guest
