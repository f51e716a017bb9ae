// Checks what POSIX and Linux promise about threads, and exits with 0 if all of it holds. It passes
// on the real kernel too.
#include <linux/futex.h>
#include <poll.h>
#include <pthread.h>
#include <sys/epoll.h>
#include <sys/socket.h>
#include <sys/syscall.h>
#include <ucontext.h>
#include <unistd.h>

#include <array>
#include <atomic>
#include <cfenv>
#include <condition_variable>
#include <csignal>
#include <cstdio>
#include <functional>
#include <mutex>
#include <set>
#include <thread>

#include "base/check.h"

namespace {

using namespace std::chrono_literals;
using Clock = std::chrono::steady_clock;

thread_local int own_number = -1;

void run_threads(int count, const std::function<void(int)>& body) {
  std::vector<std::jthread> threads;
  threads.reserve(count);
  for (int number = 0; number < count; ++number) threads.emplace_back(body, number);
}

void check_locks_and_local_state() {
  constexpr std::array kRoundings = {FE_UPWARD, FE_DOWNWARD, FE_TOWARDZERO};
  std::mutex mutex;
  std::set<pid_t> ids = {gettid()};
  int total = 0;
  run_threads(8, [&](int number) {
    own_number = number;
    std::fesetround(kRoundings[number % 3]);
    for (int round = 0; round < 200; ++round) {
      std::lock_guard lock(mutex);
      int seen = total;
      errno = 1000 + number;
      sched_yield();
      ABREAST_CHECK(own_number == number && errno == 1000 + number);
      ABREAST_CHECK(std::fegetround() == kRoundings[number % 3]);
      total = seen + 1;
      ids.insert(gettid());
    }
  });
  ABREAST_CHECK(total == 1600 && ids.size() == 9 && own_number == -1 && gettid() == getpid());
  for (int round = 0; round < 20; ++round) run_threads(100, [](int) {});
}

void check_conditions() {
  std::mutex mutex;
  std::condition_variable changed;
  int turn = 0;
  run_threads(3, [&](int number) {
    std::unique_lock lock(mutex);
    for (int round = 0; round < 2000; ++round) {
      changed.wait(lock, [&] { return turn % 3 == number; });
      ++turn;
      changed.notify_all();
    }
  });
  std::unique_lock lock(mutex);
  auto start = Clock::now();
  ABREAST_CHECK(!changed.wait_for(lock, 20ms, [] { return false; }));
  ABREAST_CHECK(turn == 6000 && Clock::now() - start >= 20ms);
}

void check_futexes() {
  uint32_t first = 0;
  uint32_t second = 0;
  auto futex = [](uint32_t& word, int command, int value, long count, uint32_t* other, int last) {
    return syscall(SYS_futex, &word, command | FUTEX_PRIVATE_FLAG, value, count, other, last);
  };
  ABREAST_CHECK(futex(first, FUTEX_WAIT, 1, 0, nullptr, 0) == -1 && errno == EAGAIN);
  std::jthread waiters(run_threads, 3, [&](int number) {
    ABREAST_CHECK(futex(first, FUTEX_WAIT_BITSET, 0, 0, nullptr, 1 << number) == 0);
  });
  for (long moved = 0; moved < 3; std::this_thread::sleep_for(1ms)) {
    moved += futex(first, FUTEX_CMP_REQUEUE, 0, 3, &second, 0);
  }
  ABREAST_CHECK(futex(first, FUTEX_WAKE, 3, 0, nullptr, 0) == 0);
  ABREAST_CHECK(futex(second, FUTEX_WAKE_BITSET, 3, 0, nullptr, 2) == 1);
  ABREAST_CHECK(futex(second, FUTEX_WAKE, 1, 0, nullptr, 0) == 1);
  ABREAST_CHECK(futex(second, FUTEX_WAKE, 3, 0, nullptr, 0) == 1);
}

void check_robust_mutex() {
  pthread_mutexattr_t robust;
  pthread_mutexattr_init(&robust);
  pthread_mutexattr_setrobust(&robust, PTHREAD_MUTEX_ROBUST);
  pthread_mutex_t mutex;
  pthread_mutex_init(&mutex, &robust);
  std::atomic<bool> locked = false;
  std::jthread owner([&] {
    pthread_mutex_lock(&mutex);
    locked = true;
    std::this_thread::sleep_for(5ms);
  });
  while (!locked) sched_yield();
  ABREAST_CHECK(pthread_mutex_lock(&mutex) == EOWNERDEAD);
  pthread_mutex_unlock(&mutex);
}

// Each way of waiting for a file lets the writer run, and can be cancelled.
void check_blocking_calls() {
  std::array<int, 2> ends{};
  ABREAST_CHECK(pipe(ends.data()) == 0);
  int epoll = epoll_create1(0);
  epoll_event event{.events = EPOLLIN};
  epoll_ctl(epoll, EPOLL_CTL_ADD, ends[0], &event);
  std::array<std::function<bool()>, 4> waits = {
      [] { return true; }, [&] { return epoll_wait(epoll, &event, 1, -1) == 1; },
      [&] {
        std::array<pollfd, 2> entries = {{{ends[1], POLLIN}, {ends[0], POLLIN}}};
        return poll(entries.data(), entries.size(), -1) == 1;
      },
      [&] {
        fd_set reads{};
        FD_SET(ends[0], &reads);
        return select(ends[0] + 1, &reads, nullptr, nullptr, nullptr) == 1;
      }};
  for (auto& wait : waits) {
    std::atomic<int> bytes_read = 0;
    auto unwound = std::make_shared<int>();
    std::thread reader([&] {
      auto held = std::make_unique<std::shared_ptr<int>>(unwound);
      for (char byte = 0; wait() && read(ends[0], &byte, 1) == 1;) ++bytes_read;
    });
    std::this_thread::sleep_for(2ms);
    ABREAST_CHECK(write(ends[1], "x", 1) == 1);
    while (bytes_read == 0) std::this_thread::sleep_for(1ms);
    pthread_cancel(reader.native_handle());
    reader.join();
    ABREAST_CHECK(unwound.use_count() == 1);
  }

  std::string sent(1 << 20, 'x');
  std::jthread writer([&] { ABREAST_CHECK(write(ends[1], sent.data(), sent.size()) == 1 << 20); });
  std::array<char, 5000> block;
  for (size_t left = sent.size(); left > 0;) left -= read(ends[0], block.data(), block.size());
}

// A reader keeps its pipe open, with no descriptor. The pipe must still forget an epoll that goes.
void check_closing_under_a_reader() {
  std::array<int, 2> ends{};
  ABREAST_CHECK(pipe(ends.data()) == 0);
  int epoll = epoll_create1(0);
  epoll_event event{.events = EPOLLIN};
  epoll_ctl(epoll, EPOLL_CTL_ADD, ends[0], &event);
  std::thread reader([&] {
    char byte = 0;
    std::ignore = read(ends[0], &byte, 1);
  });
  std::this_thread::sleep_for(5ms);
  dup2(ends[1], ends[0]);
  close(epoll);
  epoll = epoll_create1(0);
  std::signal(SIGPIPE, SIG_IGN);  // in case the reader was late
  std::ignore = write(ends[1], "x", 1);
  ABREAST_CHECK(epoll_wait(epoll, &event, 1, 0) == 0);
  reader.join();
}

// These make no call while they wait, for one another and for a thread that sleeps.
void check_spinning() {
  std::atomic<int> turn = -1;
  std::jthread spinners(run_threads, 4, [&](int number) {
    for (int round = 0; round < 5; ++round) {
      while (turn != round * 4 + 3 - number) {
      }
      ++turn;
    }
  });
  std::this_thread::sleep_for(5ms);
  turn = 0;
}

// A coroutine's stack may be tiny, with no guard page. On Linux neither a call nor the end of a
// turn takes any of it.
void check_small_stacks() {
  static constexpr size_t kUsableBytes = 1024;
  static std::atomic<int> turn;
  static auto work = [] {
    poll(nullptr, 0, 1);
    usleep(1000);
    syscall(SYS_access, "/etc/passwd", R_OK);
    close(static_cast<int>(syscall(SYS_socket, AF_UNIX, SOCK_STREAM, 0)));
    for (++turn; turn % 2 == 1;) {
    }
  };
  std::thread other([] {
    for (int awaited : {1, 3}) {
      while (turn != awaited) usleep(1000);
      ++turn;
    }
  });
  work();  // binding its functions takes more
  std::string memory(64 << 10, 'x');
  ucontext_t caller;
  ucontext_t coroutine;
  getcontext(&coroutine);
  coroutine.uc_stack = {.ss_sp = memory.data(), .ss_size = memory.size()};
  coroutine.uc_link = &caller;
  makecontext(&coroutine, +work, 0);
  swapcontext(&caller, &coroutine);
  other.join();
  ABREAST_CHECK(turn == 4 && memory.find_first_not_of('x') >= memory.size() - kUsableBytes);
}

}  // namespace

int main() {
  check_locks_and_local_state();
  check_conditions();
  check_futexes();
  check_robust_mutex();
  check_blocking_calls();
  check_closing_under_a_reader();
  check_spinning();
  check_small_stacks();
  // The process lasts as long as any of its threads.
  std::thread([first = pthread_self()] {
    pthread_join(first, nullptr);
    std::puts("all is well");
  }).detach();
  pthread_exit(nullptr);
}
