#include "guest/calls/processes/family.h"

#include "guest/calls/memory.h"
#include "guest/calls/processes/fork.h"
#include "guest/core/address_space.h"
#include "guest/core/identity.h"
#include "guest/core/resource_limits.h"
#include "guest/core/scavenger.h"
#include "guest/core/slots.h"
#include "guest/core/vessels.h"
#include "guest/files/descriptors.h"
#include "guest/filesystem/place.h"
#include "guest/signals/alarms.h"
#include "guest/signals/signals.h"
#include "guest/threads/interest.h"

namespace abreast::guest {
namespace {

using State = Process::State;

constexpr int kAnyWaitsOptions = WNOHANG | WCONTINUED | __WALL | __WCLONE | __WNOTHREAD;

siginfo_t news_of(const Process& child) {
  const int status = child.wait_status;
  siginfo_t details{.si_signo = SIGCHLD, .si_code = WIFEXITED(status) ? CLD_EXITED : CLD_KILLED};
  details.si_pid = child.first_id;
  details.si_uid = own_user();
  details.si_status = WIFEXITED(status) ? WEXITSTATUS(status) : WTERMSIG(status);
  return details;
}

void leave_children(const Process& parent) {
  for_each_process([&](Process& child) {
    if (child.parent != &parent) return;
    child.parent = nullptr;
    if (child.state == State::kZombie) child.state = State::kFree;
    if (child.parent_death_signal == 0) return;
    siginfo_t details{.si_signo = child.parent_death_signal, .si_code = SI_USER};
    details.si_pid = parent.id;
    details.si_uid = own_user();
    send_signal(details, child);
  });
}

void tell_parent(Process& child) {
  child.state = State::kFree;
  if (child.parent == nullptr) return;
  const ActingAs parent(*child.parent);
  const SignalAction& action = action_for(SIGCHLD);
  const bool ignores = !action.is_default() && !action.has_handler();
  if (!ignores && (action.flags & SA_NOCLDWAIT) == 0) child.state = State::kZombie;
  wake_interested(child.parent, UINT32_MAX);
  if (!ignores) send_signal(news_of(child), *child.parent);
}

// Calls `report(child)` for one that has ended, and gives its ID; or 0 if there is none yet.
template <typename Report>
long wait_for_child(idtype_t kind, long which, int options, Report report) {
  const Process& own = this_process();
  if (kind == P_PGID && which == 0) which = own.group;
  auto is_meant = [&](const Process& each) {
    const bool is_of_kind = (options & (__WCLONE | __WALL)) != __WCLONE;
    return each.parent == &own && is_of_kind &&
           (kind == P_ALL || (kind == P_PID ? each.has_had_id(which) : each.group == which));
  };
  for (Woken woken = Woken::kByEvent;;) {
    Process* ended = find_process_if([&](const Process& each) {
      return each.state == State::kZombie && (options & WEXITED) != 0 && is_meant(each);
    });
    if (ended != nullptr) {
      if ((options & WNOWAIT) == 0) ended->state = State::kFree;
      report(*ended);
      return ended->first_id;
    }
    if (find_process_if(is_meant) == nullptr) return -ECHILD;
    if ((options & WNOHANG) != 0) return spend(Effort::kGlance), 0;
    if (woken == Woken::kBySignal) return -ERESTART;
    Interest interest;
    interest.start(&own, UINT32_MAX);
    woken = suspend_until(kNever);
  }
}

// Linux takes a thread's ID too.
Process* process_or_self(pid_t id) {
  if (id == 0) return running_process;
  if (Process* process = find_process(id)) return process;
  const Thread* thread = find_thread(id);
  return thread != nullptr ? thread->process : nullptr;
}

}  // namespace

void end_this_process() {
  Process& own = this_process();
  AddressSpace& space = this_address_space();
  const bool has_own_space = &space == address_spaces[own.slot];
  // The thread's own storage is about to be unmapped.
  cores::load_local_storage(running_thread->local_storage = vessels::first_local_storage());
  delete_alarms();
  if (has_own_space) release_address_space();
  sys_close_range(0, UINT_MAX, 0);
  set_working_folder(nullptr);
  own.pending_signals->discard(UINT64_MAX);

  // No other thread runs from here on. Batches may, and need a slot that is whole.
  Process& first = *process_table().front();
  vessels::continue_in(*first.space, vessels::first_local_storage());
  running_process = running_thread->process = &first;
  apply_descriptor_limit();
  if (has_own_space && space.slot != 0) {
    space.is_in_use = false;
    slots::for_each_static_part([&](uintptr_t address, size_t bytes) {
      scavenger::add(slots::lasting_address(space.slot, address), bytes);
    });
  }
  release_lender(own);
  leave_children(own);
  tell_parent(own);
}

long wait_for_status(pid_t which, int* status, int options, rusage* usage) {
  if ((options & ~(kAnyWaitsOptions | WUNTRACED)) != 0) return -EINVAL;
  const idtype_t kind = which == -1 ? P_ALL : which > 0 ? P_PID : P_PGID;
  return wait_for_child(kind, std::abs(long{which}), options | WEXITED, [&](const Process& child) {
    if (status != nullptr) *status = child.wait_status;
    if (usage != nullptr) *usage = {};
  });
}

long wait_for_details(idtype_t kind, pid_t which, siginfo_t* details, int options) {
  constexpr int kChanges = WEXITED | WSTOPPED | WCONTINUED;
  if ((options & ~(kAnyWaitsOptions | kChanges | WNOWAIT)) != 0 || (options & kChanges) == 0 ||
      !(kind == P_ALL || (kind == P_PID && which > 0) || (kind == P_PGID && which >= 0))) {
    return -EINVAL;
  }
  siginfo_t news{};
  const long result =
      wait_for_child(kind, which, options, [&](const Process& child) { news = news_of(child); });
  if (result < 0) return result;
  if (details != nullptr) *details = news;
  return 0;
}

long sys_getppid() {
  return this_process().parent != nullptr ? this_process().parents_id : kManagersId;
}

long sys_getpgrp() { return this_process().group; }

long sys_getpgid(pid_t process) {
  const Process* found = process_or_self(process);
  return found != nullptr ? found->group : -ESRCH;
}

long sys_setpgid(pid_t process, pid_t group) {
  if (group < 0) return -EINVAL;
  const Process& own = this_process();
  Process* moved = process == 0 ? running_process : find_process(process);
  if (moved == nullptr || (moved != &own && moved->parent != &own)) return -ESRCH;
  if (moved->session != own.session || moved->has_had_id(moved->session)) return -EPERM;
  if (moved != &own && moved->has_executed) return -EACCES;
  if (group == 0) group = process != 0 ? process : own.id;
  const bool is_in_session = moved->has_had_id(group) ||
                             (group == kManagersId && own.session == kManagersId) ||
                             find_process_if([&](const Process& each) {
                               return each.group == group && each.session == own.session;
                             }) != nullptr;
  if (!is_in_session) return -EPERM;
  moved->group = group;
  return 0;
}

long sys_getsid(pid_t process) {
  const Process* found = process_or_self(process);
  return found != nullptr ? found->session : -ESRCH;
}

long sys_setsid() {
  Process& own = this_process();
  if (find_process_if([&](const Process& each) { return own.has_had_id(each.group); }) != nullptr)
    return -EPERM;
  return own.session = own.group = own.id;
}

}  // namespace abreast::guest
