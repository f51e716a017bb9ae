// Every system call that the server makes comes here, unless interposed.cc took a short cut.
#include "guest/calls/call.h"
#include "guest/calls/exec/execve.h"
#include "guest/calls/filesystem.h"
#include "guest/calls/fork.h"
#include "guest/calls/interposed.h"
#include "guest/calls/local.h"
#include "guest/calls/memory.h"
#include "guest/calls/process.h"
#include "guest/calls/processes/family.h"
#include "guest/calls/processes/own_id.h"
#include "guest/calls/residence.h"
#include "guest/calls/scheduling.h"
#include "guest/calls/signal_stacks.h"
#include "guest/calls/sockets.h"
#include "guest/calls/time.h"
#include "guest/core/entropy.h"
#include "guest/core/identity.h"
#include "guest/core/kernel.h"
#include "guest/core/process.h"
#include "guest/core/refusals.h"
#include "guest/core/resource_limits.h"
#include "guest/files/channels.h"
#include "guest/files/descriptors.h"
#include "guest/files/epoll.h"
#include "guest/files/many_messages.h"
#include "guest/files/poll.h"
#include "guest/files/signal_file.h"
#include "guest/files/socket.h"
#include "guest/files/timer_file.h"
#include "guest/files/transfer.h"
#include "guest/filesystem/shared_memory.h"
#include "guest/filesystem/stored_file.h"
#include "guest/filesystem/unix_sockets.h"
#include "guest/signals/alarms.h"
#include "guest/signals/delivery.h"
#include "guest/signals/signals.h"
#include "guest/signals/traps.h"
#include "guest/threads/futex.h"

namespace abreast::guest {
namespace {

const char* name_of(long number) {
  switch (number) {
#include "system_call_names.inc"
    default:
      return "with an unknown number";
  }
}

long refuse_call(long number) {
  switch (number) {
    case SYS_clone3:  // libc then tries clone
    case SYS_rseq:
      return -ENOSYS;
    // Linux says this of files that can't be spliced, and only then does Go read and write instead.
    case SYS_splice:
      return refuse(name_of(number), "the runtime does not support it", EINVAL);
    default:
      return refuse(name_of(number), "the runtime does not support it", ENOSYS);
  }
}

long serve_clone(const Frame& frame, const CloneRequest& request) {
  if ((request.flags & kThreadFlags) != kThreadFlags || request.stack == 0)
    return serve_fork("fork", frame, request);
  return sys_clone(frame, request.flags, request.stack, request.parent_id, request.child_id,
                   request.local_storage);
}

long dispatch(Frame& frame) {
  const auto& at = frame.registers;
  long number = at[REG_RAX];
  const long arguments[] = {at[REG_RDI], at[REG_RSI], at[REG_RDX],
                            at[REG_R10], at[REG_R8],  at[REG_R9]};
  if (auto result = serve_filesystem_call(number, arguments)) return *result;
  switch (number) {
    ABREAST_SERVE(read);
    ABREAST_SERVE(readv);
    ABREAST_SERVE(recvfrom);
    ABREAST_SERVE(recvmsg);
    ABREAST_SERVE(recvmmsg);
    ABREAST_SERVE(write);
    ABREAST_SERVE(writev);
    ABREAST_SERVE(sendto);
    ABREAST_SERVE(sendmsg);
    ABREAST_SERVE(sendmmsg);
    ABREAST_SERVE(sendfile);

    ABREAST_SERVE(close);
    ABREAST_SERVE(close_range);
    ABREAST_SERVE(dup);
    ABREAST_SERVE(dup2);
    ABREAST_SERVE(dup3);
    ABREAST_SERVE(fcntl);
    ABREAST_SERVE(flock);
    ABREAST_SERVE(fstat);

    ABREAST_SERVE(epoll_create);
    ABREAST_SERVE(epoll_create1);
    ABREAST_SERVE(epoll_ctl);
    ABREAST_SERVE(epoll_wait);
    ABREAST_SERVE(epoll_pwait);
    ABREAST_SERVE(epoll_pwait2);
    ABREAST_SERVE(poll);
    ABREAST_SERVE(ppoll);
    ABREAST_SERVE(select);
    ABREAST_SERVE(pselect6);

    ABREAST_SERVE(eventfd);
    ABREAST_SERVE(eventfd2);
    ABREAST_SERVE(pipe);
    ABREAST_SERVE(pipe2);
    ABREAST_SERVE(signalfd);
    ABREAST_SERVE(signalfd4);
    ABREAST_SERVE(timerfd_create);
    ABREAST_SERVE(timerfd_settime);
    ABREAST_SERVE(timerfd_gettime);

    ABREAST_SERVE(mmap);
    ABREAST_SERVE(munmap);
    ABREAST_SERVE(mremap);
    ABREAST_SERVE(mprotect);
    ABREAST_SERVE(madvise);
    ABREAST_SERVE(brk);
    ABREAST_SERVE(mlock);
    ABREAST_SERVE(munlock);
    ABREAST_SERVE(mlockall);
    ABREAST_SERVE(msync);
    ABREAST_SERVE(shmget);
    ABREAST_SERVE(shmat);
    ABREAST_SERVE(shmdt);
    ABREAST_SERVE(shmctl);

    ABREAST_SERVE(clock_gettime);
    ABREAST_SERVE(clock_getres);
    ABREAST_SERVE(gettimeofday);
    ABREAST_SERVE(time);
    ABREAST_SERVE(nanosleep);
    ABREAST_SERVE(clock_nanosleep);
    ABREAST_SERVE(getrandom);

    ABREAST_SERVE(rt_sigaction);
    ABREAST_SERVE(rt_sigprocmask);
    ABREAST_SERVE(rt_sigpending);
    ABREAST_SERVE(rt_sigsuspend);
    ABREAST_SERVE(rt_sigtimedwait);
    ABREAST_SERVE(kill);
    ABREAST_SERVE(tkill);
    ABREAST_SERVE(rt_sigqueueinfo);
    ABREAST_SERVE(rt_tgsigqueueinfo);
    ABREAST_SERVE(alarm);
    ABREAST_SERVE(setitimer);
    ABREAST_SERVE(getitimer);
    ABREAST_SERVE(timer_create);
    ABREAST_SERVE(timer_settime);
    ABREAST_SERVE(timer_gettime);
    ABREAST_SERVE(timer_getoverrun);
    ABREAST_SERVE(timer_delete);

    ABREAST_SERVE(exit_group);
    ABREAST_SERVE(wait4);
    ABREAST_SERVE(waitid);
    ABREAST_SERVE(uname);
    ABREAST_SERVE(sysinfo);
    ABREAST_SERVE(getrlimit);
    ABREAST_SERVE(setrlimit);
    ABREAST_SERVE(prlimit64);
    ABREAST_SERVE(getrusage);
    ABREAST_SERVE(times);
    ABREAST_SERVE(prctl);
    ABREAST_SERVE(arch_prctl);
    ABREAST_SERVE(getresuid);
    ABREAST_SERVE(getresgid);
    ABREAST_SERVE(getgroups);
    ABREAST_SERVE(getppid);
    ABREAST_SERVE(getpgrp);
    ABREAST_SERVE(getpgid);
    ABREAST_SERVE(setpgid);
    ABREAST_SERVE(getsid);
    ABREAST_SERVE(setsid);
    ABREAST_SERVE(getpriority);
    ABREAST_SERVE(setpriority);
    ABREAST_SERVE(sched_getscheduler);
    ABREAST_SERVE(sched_setscheduler);
    ABREAST_SERVE(sched_getparam);
    ABREAST_SERVE(sched_setparam);
    ABREAST_SERVE(sched_get_priority_min);
    ABREAST_SERVE(sched_get_priority_max);
    ABREAST_SERVE(sched_getaffinity);
    ABREAST_SERVE(sched_setaffinity);
    ABREAST_SERVE(getcpu);
    ABREAST_SERVE(sched_yield);
    ABREAST_SERVE(pause);
    ABREAST_SERVE(futex);
    ABREAST_SERVE(set_tid_address);
    ABREAST_SERVE(set_robust_list);

    ABREAST_SERVE(socket);
    ABREAST_SERVE(socketpair);
    ABREAST_SERVE(bind);
    ABREAST_SERVE(listen);
    ABREAST_SERVE(connect);
    ABREAST_SERVE(accept);
    ABREAST_SERVE(accept4);
    ABREAST_SERVE(shutdown);
    ABREAST_SERVE(getsockname);
    ABREAST_SERVE(getpeername);
    ABREAST_SERVE(setsockopt);
    ABREAST_SERVE(getsockopt);

    case SYS_execve:
      return sys_execveat(frame, AT_FDCWD, reinterpret_cast<const char*>(arguments[0]),
                          reinterpret_cast<char**>(arguments[1]),
                          reinterpret_cast<char**>(arguments[2]), 0);
    case SYS_execveat:
      return sys_execveat(frame, arguments[0], reinterpret_cast<const char*>(arguments[1]),
                          reinterpret_cast<char**>(arguments[2]),
                          reinterpret_cast<char**>(arguments[3]), arguments[4]);
    case kIntroducingCall:
      return call(take_introduction, arguments);
    case SYS_tgkill:
      if (long failure = check_cancelling(arguments[2])) return failure;
      return call(sys_tgkill, arguments);

    case SYS_ioctl:
      return call(serve_ioctl, arguments);
    case SYS_fork:
      return serve_fork("fork", frame, {.flags = SIGCHLD});
    case SYS_vfork:
      return serve_fork("vfork", frame, {.flags = CLONE_VM | CLONE_VFORK | SIGCHLD});
    case SYS_clone:
      return serve_clone(
          frame, {static_cast<uint32_t>(arguments[0]), static_cast<uintptr_t>(arguments[1]),
                  reinterpret_cast<int*>(arguments[2]), reinterpret_cast<int*>(arguments[3]),
                  static_cast<uintptr_t>(arguments[4])});
    case SYS_exit:
      set_blocked_signals(UINT64_MAX);  // or the process's signals could end with the thread
      unmap_stand_in();
      return call(sys_exit, arguments);
    case SYS_sigaltstack:
      return serve_sigaltstack(at[REG_RSP], reinterpret_cast<const stack_t*>(arguments[0]),
                               reinterpret_cast<stack_t*>(arguments[1]));
    case SYS_gettid:
      return running_thread->id;
    case SYS_getpid:
      return sys_getpid(frame);

    case SYS_setuid:
    case SYS_setresuid:
      return keep_identity(own_user(), {arguments, number == SYS_setuid ? 1U : 3U});
    case SYS_setgid:
    case SYS_setresgid:
      return keep_identity(own_group(), {arguments, number == SYS_setgid ? 1U : 3U});
    case SYS_setgroups:  // as on Linux, without the capability
      return -EPERM;

    case SYS_getuid:
    case SYS_geteuid:
      return own_user();
    case SYS_getgid:
    case SYS_getegid:
      return own_group();

    case SYS_capget:  // it only looks
      return kernel(number, arguments[0], arguments[1], arguments[2]);

    case SYS_munlockall:  // see residence.h
      return 0;

    default:
      return refuse_call(number);
  }
}

bool serve_futex_here(Frame& frame) {
  auto& at = frame.registers;
  if (frame.cause != Frame::Cause::kCall || at[REG_RAX] != SYS_futex) return false;
  const long arguments[] = {at[REG_RDI], at[REG_RSI], at[REG_RDX], at[REG_R10]};
  const long result = local::attempt([&] { return call(local::futex, arguments); });
  if (result == local::kNotHere) return false;
  at[REG_RAX] = result;
  set_in_runtime(false);
  return true;
}

}  // namespace

extern "C" Frame* abreast_serve_frame(Frame& frame) {
  if (serve_futex_here(frame)) return &frame;
  enter_runtime();
  if (frame.cause == Frame::Cause::kStore) return serve_store(frame);
  bool is_call = frame.cause == Frame::Cause::kCall;
  return leave_frame(frame, is_call ? run_call([&] { return dispatch(frame); }) : 0);
}

}  // namespace abreast::guest
