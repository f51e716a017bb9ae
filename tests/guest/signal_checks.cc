// Checks what POSIX and Linux promise about signals and protected memory, and exits with 0 if all
// of it holds. It passes on the real kernel too. Given an argument, it overflows a thread's stack.
#include <poll.h>
#include <sys/epoll.h>
#include <sys/mman.h>
#include <sys/signalfd.h>
#include <sys/syscall.h>
#include <sys/time.h>
#include <unistd.h>

#include <algorithm>
#include <array>
#include <atomic>
#include <cfenv>
#include <csetjmp>
#include <csignal>
#include <cstdio>
#include <cstring>
#include <thread>
#include <vector>

#include "base/check.h"

namespace {

using namespace std::chrono_literals;
using Handler = void (*)(int, siginfo_t*, void*);
constexpr size_t kPage = 4096;

std::atomic<int> caught = 0;
std::atomic<pid_t> caught_by = 0;
sigjmp_buf way_out;
void* volatile fault_address = nullptr;

void count(int, siginfo_t*, void*) {
  caught_by = gettid();
  ++caught;
}

void jump_out(int, siginfo_t* details, void*) {
  fault_address = details->si_addr;
  siglongjmp(way_out, 1);
}

void handle(int signal, Handler handler, int flags = 0) {
  struct sigaction action {};
  action.sa_sigaction = handler;
  action.sa_flags = SA_SIGINFO | flags;
  ABREAST_CHECK(sigaction(signal, &action, nullptr) == 0);
  caught = 0;
}

sigset_t set_of(int signal) {
  sigset_t set;
  sigemptyset(&set);
  if (signal != 0) sigaddset(&set, signal);
  return set;
}

sigset_t block_only(int signal) {
  sigset_t set = set_of(signal);
  pthread_sigmask(SIG_SETMASK, &set, nullptr);
  return set;
}

void alarm_every(suseconds_t microseconds) {
  itimerval setting{{0, microseconds}, {0, microseconds}};
  ABREAST_CHECK(setitimer(ITIMER_REAL, &setting, nullptr) == 0);
}

void check_threads_have_their_own_masks() {
  handle(SIGUSR1, count);
  sigset_t none = set_of(0);
  block_only(SIGUSR1);
  std::atomic<pid_t> other = 0;
  std::thread waiter([&, first = pthread_self()] {
    other = gettid();
    ABREAST_CHECK(sigsuspend(&none) == -1 && errno == EINTR);
    ABREAST_CHECK(pthread_kill(first, SIGUSR1) == 0);
  });
  kill(getpid(), SIGUSR1);
  waiter.join();
  ABREAST_CHECK(caught == 1 && caught_by == other);
  ABREAST_CHECK(ppoll(nullptr, 0, nullptr, &none) == -1 && errno == EINTR);
  ABREAST_CHECK(caught == 2 && caught_by == gettid());
  raise(SIGUSR1);  // blocked again
  epoll_event event;
  ABREAST_CHECK(caught == 2 && epoll_pwait(epoll_create1(0), &event, 1, -1, &none) == -1);
  ABREAST_CHECK(caught == 3);
}

void check_waiting_for_signals() {
  sigset_t wanted = block_only(SIGRTMIN);
  std::jthread sender([] {
    for (int value = 1; value <= 3; ++value) {
      if (value != 3) std::this_thread::sleep_for(2ms);
      sigqueue(getpid(), SIGRTMIN, {.sival_int = value});
    }
  });
  siginfo_t details;
  ABREAST_CHECK(sigwaitinfo(&wanted, &details) == SIGRTMIN && details.si_int == 1);
  pollfd file = {signalfd(-1, &wanted, 0), POLLIN};
  for (int value : {2, 3}) {
    signalfd_siginfo record;
    ABREAST_CHECK(poll(&file, 1, -1) == 1 && read(file.fd, &record, sizeof record) > 0);
    ABREAST_CHECK(record.ssi_int == value);
  }
  timespec briefly = {0, 1'000'000};
  ABREAST_CHECK(sigtimedwait(&wanted, nullptr, &briefly) == -1 && errno == EAGAIN);
}

// On several cores, the thread that is chosen may be about to block the signal, or to end.
void check_that_no_signal_ends_with_a_thread() {
  constexpr int kSignals = 600;
  const pid_t process = getpid();
  handle(SIGRTMIN + 1, count);
  block_only(SIGRTMIN + 1);
  for (int round = 0; round < kSignals; ++round) {
    std::atomic<bool> accepts = false;
    std::thread brief([&] {
      block_only(0);
      accepts = true;
      for (std::atomic<int> left = round % 20 * 100; left > 0;) --left;
    });
    for (int tries = 1; !accepts; ++tries) {
      if (tries % 20'000 == 0) sched_yield();
    }
    ABREAST_CHECK(kill(process, SIGRTMIN + 1) == 0);
    brief.join();
  }
  block_only(0);
  ABREAST_CHECK(caught == kSignals);
}

// A handler starts with the usual rounding, sees the registers of what it interrupts, and can
// change them.
void check_floating_point_in_handlers() {
  handle(SIGILL, [](int, siginfo_t*, void* context) {
    mcontext_t& saved = static_cast<ucontext_t*>(context)->uc_mcontext;
    ABREAST_CHECK(std::fegetround() == FE_TONEAREST);
    ABREAST_CHECK((saved.fpregs->cwd & FE_UPWARD) != 0);
    saved.fpregs->_xmm[7].element[0] += 1;
    saved.gregs[REG_RIP] += 2;
  });
  std::fesetround(FE_UPWARD);
  int number = 41;
  asm volatile("movd %0, %%xmm7\n ud2\n movd %%xmm7, %0" : "+r"(number) : : "xmm7");
  ABREAST_CHECK(number == 42 && std::fegetround() == FE_UPWARD);
  std::fesetround(FE_TONEAREST);
}

void check_interruptions() {
  std::array<int, 2> ends{};
  ABREAST_CHECK(pipe(ends.data()) == 0);
  char byte = 0;
  handle(SIGALRM, count);
  alarm_every(3000);
  ABREAST_CHECK(read(ends[0], &byte, 1) == -1 && errno == EINTR);
  timespec left = {60, 0};
  ABREAST_CHECK(nanosleep(&left, &left) == -1 && errno == EINTR && left.tv_sec > 30);

  handle(SIGALRM, count, SA_RESTART);
  ABREAST_CHECK(poll(nullptr, 0, -1) == -1 && errno == EINTR);
  std::jthread writer([&] {
    block_only(SIGALRM);
    while (caught < 5) std::this_thread::sleep_for(1ms);
    ABREAST_CHECK(write(ends[1], "x", 1) == 1);
  });
  ABREAST_CHECK(read(ends[0], &byte, 1) == 1);
  writer.join();
  while (caught < 10) {  // no call is made here
  }
  alarm_every(0);
  ABREAST_CHECK(alarm(100) == 0 && alarm(0) > 50);
}

void check_posix_timers() {
  sigset_t wanted = block_only(SIGRTMIN);
  sigevent event{.sigev_value = {.sival_int = 7}, .sigev_signo = SIGRTMIN};
  timer_t timer = nullptr;
  itimerspec every_ms = {{0, 1'000'000}, {0, 1'000'000}};
  ABREAST_CHECK(timer_create(CLOCK_MONOTONIC, &event, &timer) == 0);
  timer_settime(timer, 0, &every_ms, nullptr);
  std::this_thread::sleep_for(20ms);
  siginfo_t details;
  ABREAST_CHECK(sigwaitinfo(&wanted, &details) == SIGRTMIN && details.si_int == 7);
  ABREAST_CHECK(timer_getoverrun(timer) >= 10 && timer_delete(timer) == 0);

  caught = 0;
  event.sigev_notify = SIGEV_THREAD;
  event.sigev_notify_function = [](sigval value) { caught = value.sival_int; };
  itimerspec once = {.it_value = {0, 1'000'000}};
  ABREAST_CHECK(timer_create(CLOCK_MONOTONIC, &event, &timer) == 0);
  timer_settime(timer, 0, &once, nullptr);
  while (caught != 7) std::this_thread::sleep_for(1ms);
}

bool faults(volatile char* address, bool writing) {
  if (sigsetjmp(way_out, 1) != 0) return fault_address == address;
  char value = *address;
  if (writing) *address = value;
  return false;
}

void check_protection() {
  handle(SIGSEGV, jump_out);
  auto* pages =
      static_cast<char*>(mmap(nullptr, 4 * kPage, PROT_NONE, MAP_PRIVATE | MAP_ANONYMOUS, -1, 0));
  mprotect(pages + kPage, 2 * kPage, PROT_READ | PROT_WRITE);
  std::memset(pages + kPage, 'x', 2 * kPage);
  mprotect(pages + 2 * kPage, kPage, PROT_READ);
  ABREAST_CHECK(faults(pages + kPage - 1, false) && faults(pages + 3 * kPage, false));
  ABREAST_CHECK(!faults(pages + kPage, true) && !faults(pages + 2 * kPage, false));
  ABREAST_CHECK(faults(pages + 2 * kPage, true));
  madvise(pages, 4 * kPage, MADV_DONTNEED);
  ABREAST_CHECK(pages[2 * kPage] == 0 && faults(pages + 2 * kPage, true));

  // A handler that lifts the protection and returns has the access made again.
  handle(SIGSEGV, [](int, siginfo_t* details, void*) {
    caught += 1 + mprotect(details->si_addr, kPage, PROT_READ | PROT_WRITE);
  });
  ABREAST_CHECK(!faults(pages, true) && caught == 1);
  munmap(pages, 4 * kPage);
  std::vector<std::vector<char>> reused(8, std::vector<char>(1 << 20, 'y'));
  ABREAST_CHECK(caught == 1);
}

int descend(int depth) {
  std::array<volatile char, 512> used = {};
  return depth == -1 ? 0 : descend(depth + 1) + used[depth % used.size()];
}

// Without a guard page this would return, having run over the memory beneath the stack.
void overflow_a_stack() {
  std::vector<char> beneath(4 << 20);
  pthread_attr_t small;
  pthread_attr_init(&small);
  pthread_attr_setstacksize(&small, 64 << 10);
  auto body = [](void*) -> void* { _exit(descend(-1000)); };
  pthread_t thread{};
  pthread_create(&thread, &small, body, nullptr);
  pthread_join(thread, nullptr);
}

void check_stack_guards() {
  handle(SIGSEGV, jump_out, SA_ONSTACK);
  std::jthread([] {
    std::vector<char> spare(64 << 10);
    stack_t stack = {.ss_sp = spare.data(), .ss_size = spare.size()};
    ABREAST_CHECK(sigaltstack(&stack, nullptr) == 0);
    if (sigsetjmp(way_out, 1) == 0) descend(0);
    pthread_attr_t attributes;
    pthread_getattr_np(pthread_self(), &attributes);
    pthread_attr_getstack(&attributes, &stack.ss_sp, &stack.ss_size);
    size_t beyond = static_cast<char*>(stack.ss_sp) - static_cast<char*>(fault_address);
    ABREAST_CHECK(beyond > 0 && beyond <= kPage);
  }).join();
}

// Linux leaves a handler 4 KiB of the classic SIGSTKSZ, even beside AVX-512.
void check_a_small_stack_is_not_overrun() {
  constexpr size_t kStackBytes = 8 << 10;
  static int times_on_stack = 0;
  handle(
      SIGUSR1,
      [](int, siginfo_t*, void*) {
        std::array<volatile char, 4 << 10> used = {};
        stack_t now{};
        syscall(SYS_sigaltstack, nullptr, &now);
        times_on_stack += used[0] + (now.ss_flags == SS_ONSTACK && now.ss_size == kStackBytes);
      },
      SA_ONSTACK);
  for (int round = 1; round <= 3; ++round) {
    std::jthread([] {
      std::vector<char> memory(4 * kStackBytes, 1);
      const auto top = memory.end() - kStackBytes;
      const stack_t stack = {.ss_sp = &*top, .ss_size = kStackBytes};
      ABREAST_CHECK(syscall(SYS_sigaltstack, &stack, nullptr) == 0 && raise(SIGUSR1) == 0);
      ABREAST_CHECK(std::all_of(memory.begin(), top, [](char byte) { return byte == 1; }));
    }).join();
    ABREAST_CHECK(times_on_stack == round);
  }
}

}  // namespace

int main(int argument_count, char**) {
  if (argument_count > 1) overflow_a_stack();
  check_threads_have_their_own_masks();
  check_waiting_for_signals();
  check_that_no_signal_ends_with_a_thread();
  check_floating_point_in_handlers();
  check_interruptions();
  check_posix_timers();
  check_protection();
  check_stack_guards();
  check_a_small_stack_is_not_overrun();
  std::puts("all is well");
}
