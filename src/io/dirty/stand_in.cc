#include "io/dirty/stand_in.h"

#include <fcntl.h>
#include <sys/prctl.h>
#include <sys/ptrace.h>
#include <sys/syscall.h>
#include <sys/uio.h>
#include <sys/user.h>
#include <sys/wait.h>

#include <array>
#include <csignal>

#include "base/error.h"

namespace abreast::dirty {
namespace {

constexpr const char* kAction = "try a debugger's writes on a child, which needs ptrace";

// It runs in its parent's memory. The exec stops it with a SIGTRAP.
[[noreturn]] void become_stand_in(pid_t parent) {
  const std::array<const char*, 2> words{"abreast-stand-in", nullptr};
  const uint64_t blocked = ~(uint64_t{1} << (SIGTRAP - 1));
  syscall(SYS_close_range, 0, ~0U, 0);
  syscall(SYS_rt_sigprocmask, SIG_SETMASK, &blocked, nullptr, sizeof blocked);
  if (syscall(SYS_prctl, PR_SET_PDEATHSIG, SIGKILL) == 0 && syscall(SYS_getppid) == parent &&
      syscall(SYS_ptrace, PTRACE_TRACEME, 0, 0, 0) == 0)
    syscall(SYS_execve, "/proc/self/exe", words.data(), &words[1]);
  _exit(1);
}

// fork() would stall the host while it copied the page tables for gigabytes.
pid_t start_stand_in() {
  sigset_t all;
  sigset_t before;
  sigfillset(&all);
  pthread_sigmask(SIG_SETMASK, &all, &before);
  const pid_t parent = getpid();
  const pid_t pid = vfork();
  if (pid == 0) become_stand_in(parent);
  pthread_sigmask(SIG_SETMASK, &before, nullptr);
  return or_throw(pid, kAction);
}

}  // namespace

StandIn::StandIn() : pid_(start_stand_in()) {
  try {
    meet();
  } catch (const Error&) {
    end();
    throw;
  }
}

void StandIn::meet() {
  siginfo_t news{};
  or_throw(TEMP_FAILURE_RETRY(waitid(P_PID, pid_, &news, WEXITED | WSTOPPED | WNOWAIT)), kAction);
  user_regs_struct registers{};
  or_throw(ptrace(PTRACE_GETREGS, pid_, nullptr, &registers), kAction);
  stack_address_ = registers.rsp;
  const std::string folder = "/proc/" + std::to_string(pid_);
  pagemap_ =
      Descriptor(or_throw(open((folder + "/pagemap").c_str(), O_RDONLY | O_CLOEXEC), kAction));
  memory_ = Descriptor(or_throw(open((folder + "/mem").c_str(), O_WRONLY | O_CLOEXEC), kAction));
}

void StandIn::read_pagemap() const {
  uint64_t entry = 0;
  or_throw(pread(pagemap_.get(), &entry, sizeof entry, 0), kAction);
}

void StandIn::write_by_file() const {
  or_throw(pwrite(memory_.get(), "", 1, static_cast<off_t>(stack_address_)), kAction);
}

void StandIn::write_by_call() const {
  uint8_t byte = 0;
  const iovec ours{&byte, 1};
  const iovec theirs{reinterpret_cast<void*>(stack_address_), 1};
  or_throw(process_vm_writev(pid_, &ours, 1, &theirs, 1, 0), kAction);
}

void StandIn::write_by_ptrace() const {
  or_throw(ptrace(PTRACE_POKEDATA, pid_, stack_address_, 0), kAction);
}

void StandIn::end() {
  if (pid_ == 0) return;
  memory_ = Descriptor();
  kill(pid_, SIGKILL);
  siginfo_t news{};  // A tracer hears of the child's stops too.
  while (TEMP_FAILURE_RETRY(waitid(P_PID, pid_, &news, WEXITED)) == 0 &&
         news.si_code == CLD_TRAPPED) {
  }
  pid_ = 0;
}

}  // namespace abreast::dirty
