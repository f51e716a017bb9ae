#include "guest/calls/exec/execve.h"

#include <asm/prctl.h>
#include <fcntl.h>

#include "guest/calls/exec/first_stack.h"
#include "guest/calls/exec/loader.h"
#include "guest/calls/memory.h"
#include "guest/calls/processes/fork.h"
#include "guest/calls/processes/own_id.h"
#include "guest/core/address_space.h"
#include "guest/core/gauges.h"
#include "guest/core/low_window.h"
#include "guest/files/descriptors.h"
#include "guest/filesystem/place.h"
#include "guest/signals/alarms.h"
#include "guest/signals/delivery.h"
#include "guest/signals/signals.h"
#include "guest/threads/futex.h"
#include "guest/threads/phase.h"

namespace abreast::guest {
namespace {

// The runtime has no local storage, but its libraries' stack protectors read at this offset. So a
// thread that would have none on Linux is given these zeros.
constexpr size_t kCanaryOffset = 0x28;
constexpr std::array<uint64_t, 8> kNoStorage{};

uintptr_t no_storage() { return reinterpret_cast<uintptr_t>(kNoStorage.data()); }

void set_local_storage(uintptr_t base) {
  running_thread->local_storage = base != 0 ? base : no_storage();
  cores::load_local_storage(running_thread->local_storage);
}

// The thread becomes the process's first, and keeps no pointer into the old program.
void reset_thread(std::string_view programs_name) {
  Thread& thread = *running_thread;
  unless_it_faults([&] { release_robust_mutexes(thread); });
  thread.robust_list = nullptr;
  thread.cleared_at_exit = nullptr;
  thread.id = this_process().first_id;
  thread.signals.alternate_stack = {.ss_flags = SS_DISABLE};
  thread.signals.stand_in = 0;
  thread.settings.name = {};
  programs_name.copy(thread.settings.name.data(), thread.settings.name.size() - 1);
  set_local_storage(0);
  if (abreast_has_gs_base) asm volatile("wrgsbase %0" : : "r"(uint64_t{0}));
}

// What is ignored stays so. The mask and what is pending stay too.
void reset_signal_actions() {
  for (int signal = 1; signal <= kLastSignal; ++signal) {
    SignalAction& action = action_for(signal);
    action = {.handler = action.has_handler() ? nullptr : action.handler};
  }
}

void discard_timers_signals(SignalQueue& queue) {
  SignalQueue kept;
  while (const auto details = queue.take(UINT64_MAX)) {
    if (details->si_code != SI_TIMER) kept.add(*details, false);
  }
  while (const auto details = kept.take(UINT64_MAX)) queue.add(*details, false);
}

// Those of alarm() and setitimer() go on.
void delete_created_timers() {
  delete_created_alarms();
  discard_timers_signals(running_thread->signals.pending);
  discard_timers_signals(*this_process().pending_signals);
}

void close_on_exec() {
  for (int fd = 0; fd < descriptor_ceiling(); ++fd) {
    if (sys_fcntl(fd, F_GETFD, 0) == FD_CLOEXEC) sys_close(fd);
  }
}

void start_at(Frame& frame, uintptr_t entry, uintptr_t stack_pointer) {
  constexpr greg_t kUsualFlags = 0x202;
  std::fill_n(frame.registers.begin(), REG_EFL, 0);
  frame.registers[REG_RIP] = static_cast<greg_t>(entry);
  frame.registers[REG_RSP] = static_cast<greg_t>(stack_pointer);
  frame.registers[REG_EFL] = kUsualFlags;
  frame.set_floating_point({.cwd = 0x37f, .mxcsr = 0x1f80});
}

// From here on there is no program to return to.
long replace_program(Frame& frame, const Executable& found, const FirstStack& stack) {
  reset_thread(name_of(found.name.data()));
  leave_borrowed_space();
  reset_signal_actions();
  delete_created_timers();
  close_on_exec();
  this_process().dumpable = 1;
  if (long failure = empty_address_space()) return failure;
  if (long failure = low_window::give_back()) return failure;
  this_address_space().executed = {};
  forget_programs_generator();
  if (!found.is_first_programs_copy) note_executed_file(found.program.file->node());

  const long programs_bias = load(found.program);
  if (programs_bias < 0) return programs_bias;
  const long loaders_bias = found.loader.file ? load(found.loader) : 0;
  if (loaders_bias < 0) return loaders_bias;
  const long pointer = stack.build(found, programs_bias, loaders_bias);
  if (pointer < 0) return pointer;
  this_address_space().executed.is_starting = true;
  start_at(frame,
           found.loader.file ? loaders_bias + found.loader.header.e_entry
                             : programs_bias + found.program.header.e_entry,
           pointer);
  return 0;
}

}  // namespace

long sys_execveat(Frame& caller, int folder_fd, const char* path, const char* const* arguments,
                  const char* const* environment, int flags) {
  if ((flags & ~(AT_EMPTY_PATH | AT_SYMLINK_NOFOLLOW)) != 0) return -EINVAL;
  {
    const auto found = std::make_unique<Executable>();
    FirstStack stack;
    const long failure = with_efault([&] {
      const long result = found->find(folder_fd, path, flags);
      return result != 0 ? result : stack.take_words(*found, arguments, environment);
    });
    if (failure != 0) return failure;
    if (!end_other_threads()) return -ERESTART;
    if (with_efault([&] { return replace_program(caller, *found, stack); }) == 0) return 0;
  }
  refuse("execve", "the program could not be loaded, so the process was killed, as on Linux", EIO);
  end_by(SIGSEGV);
}

long sys_arch_prctl(int operation, uintptr_t address) {
  const uintptr_t base = running_thread->local_storage;
  if (operation == ARCH_GET_FS)
    return *reinterpret_cast<uintptr_t*>(address) = base == no_storage() ? 0 : base, 0;
  if (operation != ARCH_SET_FS) {
    constexpr int kAskForShadowStack = 0x3001;  // glibc does, and no Linux knows it
    if (operation == kAskForShadowStack) return -EINVAL;
    return refuse("arch_prctl", "only the base of FS can be read and set", EINVAL);
  }
  if (address != 0 && !is_readable(reinterpret_cast<void*>(address + kCanaryOffset)))
    return refuse("arch_prctl", "the base of FS must be readable memory", EPERM);
  set_local_storage(address);
  this_address_space().executed.is_starting = false;
  return 0;
}

long check_cancelling(int signal) {
  constexpr int kCancellingSignal = 32;
  const ExecutedProgram& program = this_address_space().executed;
  if (signal != kCancellingSignal || !program.exists() || program.libc != nullptr) return 0;
  return refuse("tgkill", "a static program can't cancel a thread that is waiting", EPERM);
}

}  // namespace abreast::guest
