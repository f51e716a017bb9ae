#include "guest/threads/thread.h"

#include <asm/prctl.h>
#include <sys/wait.h>

#include "guest/core/gauges.h"
#include "guest/core/immortal.h"
#include "guest/core/kernel.h"
#include "guest/core/refusals.h"
#include "guest/core/resource_limits.h"
#include "guest/core/setbacks.h"
#include "guest/core/window.h"
#include "guest/threads/bad_pointers.h"
#include "guest/threads/futex.h"
#include "guest/threads/interest.h"
#include "guest/threads/phase.h"
#include "guest/threads/scheduler.h"
#include "guest/threads/turns.h"

namespace abreast::guest {
namespace {

Immortal<List<Thread, &Thread::all_link>> threads;
int last_id = kFirstProcessId - 1;
bool ids_have_wrapped = false;

bool is_id_in_use(int id) {
  auto has_it = [&](const Process& each) {
    return each.has_had_id(id) || each.group == id || each.session == id;
  };
  return find_process_if(has_it) != nullptr || (ids_have_wrapped && find_thread(id) != nullptr);
}

Thread& add_blank_thread(Process& process, uintptr_t call_stack) {
  do {
    ids_have_wrapped |= last_id == FUTEX_TID_MASK;
    last_id = last_id == FUTEX_TID_MASK ? kFirstProcessId + 1 : last_id + 1;
  } while ((ids_have_wrapped || last_id >= kFirstRevivedId) && is_id_in_use(last_id));
  auto* thread = new Thread;
  thread->id = last_id;
  thread->call_stack = call_stack;
  threads->push_back(*thread);
  thread->process = &process;
  process.threads->all.push_back(*thread);
  ++process.threads->count;
  gauge(Limit::kThreads).used = ++thread_count;
  return *thread;
}

// libc asked the real kernel for the first thread's number before the runtime started, and keeps it
// just ahead of the thread's robust list.
uint32_t* where_libc_keeps_id(robust_list_head* list) {
  constexpr int kWordsAhead = 4;
  uint32_t* id = list == nullptr ? nullptr : reinterpret_cast<uint32_t*>(list) - kWordsAhead;
  if (id == nullptr || *id != kernel(SYS_gettid)) die("The server's C library is not glibc.");
  return id;
}

// Runs on the call stack.
[[noreturn]] void end_own_thread() {
  Thread& thread = *running_thread;
  // This can't fail, so like Linux it ignores bad pointers.
  unless_it_faults([&] { release_robust_mutexes(thread); });
  if (thread.cleared_at_exit != nullptr) {
    unless_it_faults([&] { *thread.cleared_at_exit = 0; });
    wake_futex(thread.cleared_at_exit, 1);
  }
  ProcessThreads& own = *this_process().threads;
  if (own.count == 1) take_process_apart();
  if (--own.count == 1 && own.survivor != nullptr) wake_interested(&own.survivor, UINT32_MAX);
  gauge(Limit::kThreads).used = --thread_count;
  end_running_thread();
}

void doom(Thread& thread) {
  thread.is_doomed = thread.signals.need_attention = true;
  thread.signals.pending.add({.si_signo = SIGKILL}, false);
  wake_thread(thread, Woken::kBySignal);
}

// The newest process that the main one would leave at the head of a family.
Process* find_daemon() {
  Process* newest = nullptr;
  for_each_process([&](Process& each) {
    const bool is_head = each.parent == nullptr || each.parent == main_process;
    if (&each != main_process && each.state == Process::State::kAlive && is_head &&
        (newest == nullptr || each.first_id > newest->first_id)) {
      newest = &each;
    }
  });
  return newest;
}

bool is_crash(int signal) {
  return signal == SIGSEGV || signal == SIGBUS || signal == SIGILL || signal == SIGFPE ||
         signal == SIGABRT || signal == SIGTRAP;
}

// A deploy has asked them all to end, and waits for the last. It is told of the first that failed.
Process* find_next_main(int wait_status) {
  static int failure = 0;
  if (server_phase != wire::ServerPhase::kEnding) return wait_status == 0 ? find_daemon() : nullptr;
  if (is_rehearsing || is_crash(WTERMSIG(wait_status))) return nullptr;
  Process* next = find_daemon();
  if (next == nullptr) {
    next = find_process_if([](const Process& each) {
      return &each != main_process && each.state == Process::State::kAlive;
    });
  }
  if (failure == 0) failure = WEXITSTATUS(wait_status);
  if (next == nullptr && failure != 0) end_server_by_exit(failure);
  return next;
}

// As a service manager has it, the others go with the main process, unless that has left them to
// carry on.
void end_process_unless_main(int wait_status) {
  Process& own = this_process();
  if (machine().has_called_libc) return;  // one of the runtime's own checks has failed
  if (!running_thread->is_doomed) {
    if (&own == main_process) {
      Process* next = find_next_main(wait_status);
      if (next == nullptr) return;
      main_process = next;
    }
    own.state = Process::State::kEnding;
    own.wait_status = wait_status;
    own.threads->all.visit_while([](Thread& thread) { return doom(thread), true; });
  }
  running_thread->retreat() = 0;  // whatever call it is in is given up
  run_on_stack(running_thread->call_stack_top(), [] { end_own_thread(); });
}

}  // namespace

Thread::~Thread() {
  if (call_stack != 0) window::return_borrowed(call_stack, kCallStackBytes);
}

void Thread::fire(uint64_t) { wake_thread(*this, Woken::kByDeadline); }

void start_threads() {
  this_process().threads = window::make_for_runtime<ProcessThreads>();
  this_process().pending_signals = window::make_for_runtime<SignalQueue>();
  Thread& first = add_blank_thread(this_process(), window::borrow(kCallStackBytes));
  running_thread = &first;
  size_t unused = 0;
  kernel(SYS_arch_prctl, ARCH_GET_FS, &first.local_storage);
  kernel(SYS_get_robust_list, 0, &first.robust_list, &unused);
  first.cleared_at_exit = where_libc_keeps_id(first.robust_list);
  *first.cleared_at_exit = first.id;
}

List<Thread, &Thread::all_link>& all_threads() { return *threads; }

Thread* find_thread(int id) {
  return threads->find([&](const Thread& thread) { return thread.id == id; });
}

long borrow_call_stack(const char* call) {
  if (running_thread->is_doomed || thread_count >= soft_limit(RLIMIT_NPROC)) return -EAGAIN;
  if (!gauge(Limit::kThreads).has_room()) return refuse_at(Limit::kThreads, call, EAGAIN);
  const uintptr_t call_stack = window::borrow(kCallStackBytes);
  return call_stack != 0 ? static_cast<long>(call_stack)
                         : refuse_at(Limit::kAddresses, call, EAGAIN);
}

Thread& add_thread(Process& process, uintptr_t call_stack, const Frame& caller, uintptr_t stack) {
  Thread& child = add_blank_thread(process, call_stack);
  child.settings = running_thread->settings;
  child.signals.blocked = running_thread->signals.blocked;
  child.local_storage = running_thread->local_storage;

  // It starts as if it had been interrupted just after the call.
  Frame* frame = caller.push_below(child.call_stack_top());
  frame->cause = Frame::Cause::kNone;
  frame->registers[REG_RAX] = 0;
  frame->registers[REG_RSP] = stack;
  child.stack = reinterpret_cast<SuspendedStack*>(frame) - 1;
  *child.stack = {.vector_control = __builtin_ia32_stmxcsr(),
                  .rbp = frame,
                  .resume_at = abreast_enter_with_frame};
  asm("fnstcw %0" : "=m"(child.stack->x87_control));
  if (abreast_has_gs_base) asm volatile("rdgsbase %0" : "=r"(child.stack->gs_base));
  return child;
}

bool end_other_threads() {
  if (running_thread->is_doomed) return false;
  ProcessThreads& own = *this_process().threads;
  own.survivor = running_thread;
  own.all.visit_while([](Thread& thread) {
    if (&thread != running_thread) doom(thread);
    return true;
  });
  while (own.count > 1) wait_in_spite_of_signals(&own.survivor);
  own.survivor = nullptr;
  return true;
}

void end_process_by_exit(int status) { end_process_unless_main(W_EXITCODE(status, 0)); }

void end_process_by_signal(int signal) {
  // Or a checkpoint could copy this guest over a twin whose process is well.
  if (is_crash(signal) && running_process != main_process) setbacks::note_failure();
  end_process_unless_main(W_EXITCODE(0, signal));
}

bool outlasts_process() {
  return outlasts_server() || (running_process != main_process && !machine().has_called_libc);
}

long sys_clone(const Frame& caller, uint64_t flags, uintptr_t stack, int* parent_id, int* child_id,
               uintptr_t local_storage) {
  const long call_stack = borrow_call_stack("clone");
  if (call_stack < 0) return call_stack;
  Thread& child = add_thread(this_process(), call_stack, caller, stack);
  if ((flags & CLONE_SETTLS) != 0) child.local_storage = local_storage;
  // Linux ignores these two pointers if they are bad.
  if ((flags & CLONE_PARENT_SETTID) != 0) unless_it_faults([&] { *parent_id = child.id; });
  if ((flags & CLONE_CHILD_SETTID) != 0) unless_it_faults([&] { *child_id = child.id; });
  if ((flags & CLONE_CHILD_CLEARTID) != 0) {
    child.cleared_at_exit = reinterpret_cast<uint32_t*>(child_id);
  }
  give_turn(child);
  return child.id;
}

long sys_exit_group(int status) {
  end_process_by_exit(status & UINT8_MAX);
  end_server_by_exit(status & UINT8_MAX);
  flush_output();
  return kernel(SYS_exit_group, status);
}

long sys_exit(int status) {
  if (this_process().threads->count == 1) return sys_exit_group(status);
  end_own_thread();
}

long sys_set_tid_address(uint32_t* address) {
  running_thread->cleared_at_exit = address;
  return running_thread->id;
}

long sys_set_robust_list(robust_list_head* list) {
  running_thread->robust_list = list;
  return 0;
}

}  // namespace abreast::guest
