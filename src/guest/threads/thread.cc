#include "guest/threads/thread.h"

#include <asm/prctl.h>
#include <sched.h>

#include "guest/core/gauges.h"
#include "guest/core/immortal.h"
#include "guest/core/kernel.h"
#include "guest/core/refusals.h"
#include "guest/core/resource_limits.h"
#include "guest/core/window.h"
#include "guest/threads/bad_pointers.h"
#include "guest/threads/futex.h"
#include "guest/threads/interest.h"
#include "guest/threads/phase.h"
#include "guest/threads/scheduler.h"
#include "guest/threads/turns.h"

namespace abreast::guest {
namespace {

constexpr uint64_t kThreadFlags = CLONE_VM | CLONE_FS | CLONE_FILES | CLONE_SIGHAND | CLONE_THREAD;

Immortal<List<Thread, &Thread::all_link>> threads;
int last_id = kFirstProcessId - 1;
bool ids_have_wrapped = false;

Thread& add_thread(uintptr_t call_stack) {
  do {
    ids_have_wrapped |= last_id == FUTEX_TID_MASK;
    last_id = last_id == FUTEX_TID_MASK ? kFirstProcessId + 1 : last_id + 1;
  } while (ids_have_wrapped && find_thread(last_id) != nullptr);
  auto* thread = new Thread;
  thread->id = last_id;
  thread->call_stack = call_stack;
  threads->push_back(*thread);
  this_process().threads->all.push_back(*thread);
  ++this_process().threads->count;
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

}  // namespace

Thread::~Thread() {
  if (call_stack != 0) window::return_borrowed(call_stack, kCallStackBytes);
}

void Thread::fire(uint64_t) { wake_thread(*this, Woken::kByDeadline); }

void start_threads() {
  this_process().threads = window::make_for_runtime<ProcessThreads>();
  this_process().pending_signals = window::make_for_runtime<SignalQueue>();
  Thread& first = add_thread(window::borrow(kCallStackBytes));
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

long sys_clone(const Frame& caller, uint64_t flags, uintptr_t stack, int* parent_id, int* child_id,
               uintptr_t local_storage) {
  if ((flags & kThreadFlags) != kThreadFlags || stack == 0) {
    return refuse_process("fork");
  }
  // On several cores, a thread that execve is ending may come here before it is interrupted.
  if (this_process().threads->survivor != nullptr) return -EAGAIN;
  if (thread_count >= soft_limit(RLIMIT_NPROC)) return -EAGAIN;
  if (!gauge(Limit::kThreads).has_room()) return refuse_at(Limit::kThreads, "clone", EAGAIN);
  uintptr_t call_stack = window::borrow(kCallStackBytes);
  if (call_stack == 0) return refuse_at(Limit::kAddresses, "clone", EAGAIN);
  Thread& child = add_thread(call_stack);
  child.settings = running_thread->settings;
  child.signals.blocked = running_thread->signals.blocked;
  child.local_storage = (flags & CLONE_SETTLS) != 0 ? local_storage : running_thread->local_storage;
  // Linux ignores these two pointers if they are bad.
  if ((flags & CLONE_PARENT_SETTID) != 0) unless_it_faults([&] { *parent_id = child.id; });
  if ((flags & CLONE_CHILD_SETTID) != 0) unless_it_faults([&] { *child_id = child.id; });
  if ((flags & CLONE_CHILD_CLEARTID) != 0) {
    child.cleared_at_exit = reinterpret_cast<uint32_t*>(child_id);
  }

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
  give_turn(child);
  return child.id;
}

long sys_exit_group(int status) {
  end_server_by_exit(status & UINT8_MAX);
  flush_output();
  return kernel(SYS_exit_group, status);
}

long sys_exit(int status) {
  if (this_process().threads->count == 1) return sys_exit_group(status);
  Thread& thread = *running_thread;
  // This call can't fail, so like Linux it ignores bad pointers.
  unless_it_faults([&] { release_robust_mutexes(thread); });
  if (thread.cleared_at_exit != nullptr) {
    unless_it_faults([&] { *thread.cleared_at_exit = 0; });
    wake_futex(thread.cleared_at_exit, 1);
  }
  ProcessThreads& own = *this_process().threads;
  if (--own.count == 1 && own.survivor != nullptr) wake_interested(&own.survivor, UINT32_MAX);
  gauge(Limit::kThreads).used = --thread_count;
  end_running_thread();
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
