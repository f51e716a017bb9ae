#include "guest/core/cores.h"

#include <asm/hwcap2.h>
#include <asm/prctl.h>
#include <linux/futex.h>
#include <sys/mman.h>
#include <sys/prctl.h>

#include <utility>

#include "base/prefetch.h"
#include "guest/core/clock.h"
#include "guest/core/image.h"
#include "guest/core/tracking.h"

namespace abreast::guest::cores {
namespace {

constexpr size_t kReturningFramesBytes = 384;
constexpr int kPageTablesBeforeLoan = 32;
constexpr int64_t kInterruptAgainAfterNs = 100'000;
// Core 0 has interrupts to repeat, and turns to time.
constexpr timespec kLongestSleep = {.tv_sec = 0, .tv_nsec = 500'000};

enum class State : uint32_t { kEmpty, kLent, kWithdrawn, kRunning, kGivenBack };

// The other core may use the rest while it is kRunning, and core 0 at other times. So a system call
// costs two moves of one cache line, besides those of the thread's stack.
struct alignas(128) Mailbox {
  std::atomic<State> state;
  uint32_t protection_changes;
  Loan loan;
};

struct Mailboxes {
  std::array<Mailbox, kMaxCores + 1> of_cores;
  // The latest that core 0 has released. A core that is further behind keeps the rest of its own.
  std::atomic<uint64_t> page_table_count;
  std::array<std::atomic<uintptr_t>, 1 << 16> page_tables;
};

void (*prepare_core)() = nullptr;

Mailboxes& mailboxes() { return *reinterpret_cast<Mailboxes*>(kMailboxesAddress); }

Mailbox& mailbox_of(size_t core) { return mailboxes().of_cores[core]; }

bool has_page_tables_to_release() {
  return machine().page_tables_seen != mailboxes().page_table_count;
}

void release_some_page_tables() {
  const auto& tables = mailboxes().page_tables;
  for (int left = kPageTablesBeforeLoan; left > 0 && has_page_tables_to_release(); --left) {
    release_page_table(tables[machine().page_tables_seen++ % tables.size()]);
  }
}

bool change_state(size_t core, State from, State to) {
  return mailbox_of(core).state.compare_exchange_strong(from, to);
}

// The frames that a thread returns through are in the other core's cache. Met one by one, each
// would wait for the last.
SuspendedStack* fetched(SuspendedStack* stack) {
  prefetch_to_write(stack, kReturningFramesBytes);
  return stack;
}

// Runs on the machine's stack, of which each core has its own.
[[noreturn]] void run_lent_threads() {
  Mailbox& mailbox = mailbox_of(machine().core);
  while (true) {
    wait_for_work([] {
      const State state = mailbox_of(machine().core).state;
      return state == State::kLent || state == State::kWithdrawn || has_page_tables_to_release();
    });
    release_some_page_tables();
    if (!change_state(machine().core, State::kLent, State::kRunning)) {
      change_state(machine().core, State::kWithdrawn, State::kEmpty);
      continue;
    }
    if (std::exchange(machine().protection_changes, mailbox.protection_changes) !=
        mailbox.protection_changes) {
      apply_protections();
    }
    machine().was_interrupted = false;
    load_local_storage(mailbox.loan.local_storage);
    abreast_switch_stack(&machine().idle_stack, fetched(mailbox.loan.stack));
    mailbox.state = State::kGivenBack;
    wake(0);
  }
}

[[noreturn]] void become_core(size_t core) {
  machine().core = core;
  or_die(kernel(SYS_prctl, PR_SET_PDEATHSIG, SIGKILL), "tie a core's life to the first's");
  if (kernel(SYS_getppid) != machine().core_pids[0]) kernel(SYS_exit_group, 1);
  prepare_core();
  adopt_image();
  own_core().pid = kernel(SYS_getpid);
  run_lent_threads();
}

void fork_cores() {
  machine().core_pids[0] = kernel(SYS_getpid);
  for (size_t core = 1; core <= count(); ++core) {
    machine().core_pids[core] = or_die(kernel(SYS_fork), "start a process for each core");
    if (machine().core_pids[core] == 0) become_core(core);
  }
}

}  // namespace

void start(void (*prepare)()) {
  if (!are_several()) return;
  or_die(kernel(SYS_mmap, kMailboxesAddress, sizeof(Mailboxes), kReadWrite,
                MAP_SHARED | MAP_ANONYMOUS | MAP_FIXED_NOREPLACE, -1, 0),
         "map the cores' mailboxes");
  prepare_core = prepare;
  call_on_machine_stack(fork_cores);
  for (size_t core = 1; core <= count(); ++core) {
    while (control().cores[core].pid == 0) pause_briefly();
  }
}

void wake(size_t core) {
  std::atomic<uint32_t>& asleep = control().cores[core].asleep;
  if (asleep != 0 && asleep.exchange(0) != 0) kernel(SYS_futex, &asleep, FUTEX_WAKE, 1);
}

void load_local_storage(uintptr_t base) {
  if (std::exchange(machine().local_storage, base) == base) return;
  if ((machine().hardware_capabilities & HWCAP2_FSGSBASE) != 0) {
    asm volatile("wrfsbase %0" : : "r"(base) : "memory");
  } else {
    kernel(SYS_arch_prctl, ARCH_SET_FS, base);
  }
}

void lend(size_t core, const Loan& loan) {
  Mailbox& mailbox = mailbox_of(core);
  mailbox.loan = loan;
  mailbox.protection_changes = machine().protection_changes;
  mailbox.state = State::kLent;
  wake(core);
}

bool withdraw(size_t core) {
  return mailbox_of(core).state == State::kLent &&
         change_state(core, State::kLent, State::kWithdrawn);
}

bool is_absent(size_t core) { return mailbox_of(core).state == State::kWithdrawn; }

SuspendedStack* take_back(size_t core) {
  Mailbox& mailbox = mailbox_of(core);
  if (mailbox.state.load(std::memory_order_acquire) != State::kGivenBack) return nullptr;
  mailbox.state.store(State::kEmpty, std::memory_order_relaxed);
  machine().interrupted_at_ns[core] = 0;
  return fetched(mailbox.loan.stack);
}

void interrupt(size_t core) {
  int64_t now_ns = real_time_ns();
  if (now_ns < machine().interrupted_at_ns[core] + kInterruptAgainAfterNs) return;
  machine().interrupted_at_ns[core] = now_ns;
  kernel(SYS_kill, machine().core_pids[core], kInterruptSignal);
}

bool owes_protection(size_t core) {
  const ProtectionQueue& queue = control().cores[core].protection;
  return queue.done < queue.urgent;
}

int64_t time_used_ns(size_t core) {
  constexpr clockid_t kScheduledTime = 2;  // of the process that the upper bits name
  timespec used{};
  kernel(SYS_clock_gettime, ~machine().core_pids[core] * 8 + kScheduledTime, &used);
  return to_nanoseconds(used);
}

void stop_others() {
  if (!are_several()) return;
  Patience patience;
  for (bool stopped = false; !stopped;) {
    stopped = true;
    for (size_t core = 1; core <= count(); ++core) {
      const State state = mailbox_of(core).state;
      if (state != State::kLent && state != State::kRunning) continue;
      interrupt(core);
      stopped = false;
    }
    if (!stopped) patience.wait();
  }
}

void note_changed_protections() { ++machine().protection_changes; }

void note_released_page_table(uintptr_t address) {
  if (!are_several()) return;
  Mailboxes& shared = mailboxes();
  shared.page_tables[shared.page_table_count % shared.page_tables.size()] = address;
  ++shared.page_table_count;
  for (size_t core = 1; core <= count(); ++core) wake(core);
}

bool Patience::wait(bool (*has_other_work)()) {
  constexpr uint32_t kPollsPerLookAtClock = 64;
  __builtin_ia32_pause();
  if (++polls_ % kPollsPerLookAtClock != 0) return false;
  const int64_t now_ns = real_time_ns();
  if (began_ns_ == 0) began_ns_ = now_ns;
  waited_ns_ = now_ns - began_ns_;
  if (waited_ns_ < control().spin_between_cores_ns) return false;
  own_core().asleep = 1;
  // Each thread that has come back ends one sleep.
  uint64_t given_back = 0;
  for (size_t core = 1; core <= count(); ++core) {
    if (mailbox_of(core).state == State::kGivenBack) given_back |= uint64_t{1} << core;
  }
  if (std::exchange(given_back_, given_back) == given_back &&
      (has_other_work == nullptr || !has_other_work())) {
    kernel(SYS_futex, &own_core().asleep, FUTEX_WAIT, 1, &kLongestSleep);
  }
  own_core().asleep = 0;
  return true;
}

const Loan& loan() { return mailbox_of(machine().core).loan; }

bool is_interrupt(int sender) { return machine().core != 0 && sender == machine().core_pids[0]; }

void give_back_thread() {
  abreast_switch_stack(&mailbox_of(machine().core).loan.stack, machine().idle_stack);
}

}  // namespace abreast::guest::cores
