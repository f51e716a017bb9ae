// An ordinary server on port 7000, with a thread for each connection, that obeys lines of text.
// With any argument it has only one thread, and takes its connections in turn.
#include <fcntl.h>
#include <poll.h>
#include <semaphore.h>
#include <sys/mman.h>
#include <unistd.h>
#include <x86intrin.h>

#include <array>
#include <atomic>
#include <condition_variable>
#include <csignal>
#include <cstdio>
#include <mutex>
#include <shared_mutex>
#include <string>
#include <thread>
#include <utility>

#include "serving.h"

namespace {

constexpr size_t kPageBytes = 4096;
constexpr uint64_t kTicksInStep = 1'000'000'000;

std::mutex mutex;
uint64_t total = 0;
thread_local uint64_t own_total = 0;
std::atomic<uint64_t> spins = 0;
std::atomic<bool> spinning = false;
char* guarded_page = nullptr;
sem_t item;
sem_t harvest;
volatile bool has_drifted = false;
volatile bool fuse = false;  // only a test can set it, from outside

// Keeps counts in each kind of register, and never makes a call.
__attribute__((target_clones("avx512f", "avx2", "default"))) void spin(uint64_t start) {
  using Lanes = uint64_t __attribute__((vector_size(64)));
  Lanes lanes = Lanes{0, 1, 2, 3, 4, 5, 6, 7} + start;
  long double real = start;
  uint64_t count = start;
  while (spinning.load(std::memory_order_relaxed)) {
    lanes += 1;
    real += 1;
    ++count;
    asm volatile("" : "+r"(count));
    ABREAST_CHECK(lanes[0] == count && lanes[3] == count + 3 && lanes[7] == count + 7);
    ABREAST_CHECK(real == count);
    spins.fetch_add(1, std::memory_order_relaxed);
  }
}

void watch_the_clock() {
  for (timespec now; spinning && clock_gettime(CLOCK_MONOTONIC, &now) == 0;) ++spins;
}

// Hands a job to a worker, and waits for that as an event loop would.
void delegate() {
  static std::condition_variable has_job;
  static int job = -1;
  static std::once_flag started;
  std::call_once(started, [] {
    std::thread([] {
      for (std::unique_lock lock(mutex);; close(std::exchange(job, -1)))
        has_job.wait(lock, [] { return job >= 0; });
    }).detach();
  });
  std::array<int, 2> ends{};
  ABREAST_CHECK(pipe(ends.data()) == 0);
  {
    std::lock_guard lock(mutex);
    job = ends[1];
  }
  if (!fuse) has_job.notify_one();
  pollfd done{.fd = ends[0], .events = POLLIN, .revents = 0};
  poll(&done, 1, -1);
  close(ends[0]);
}

// Three helpers wait at a mutex each, as Redis's do. Three workers queue behind them.
void park_helpers() {
  static std::array<std::mutex, 3> gates;
  for (std::mutex& gate : gates) gate.lock();
  for (std::mutex& gate : gates) {
    std::thread([&gate] { gate.lock(); }).detach();
    std::thread([&gate] {
      usleep(1);
      gate.lock();
    }).detach();
  }
}

// Fills 64 MiB by what the fuse says, and then puts that out. It holds no answer up.
void drift() {
  has_drifted = fuse;
  static std::array<std::string, 1024> scribbles;
  for (std::string& scribble : scribbles) {
    usleep(500);
    scribble.assign(64 << 10, fuse ? 'y' : 'n');
  }
  fuse = false;
}

// Sleeps and computes by turns. The fuse makes one job longer, as a busy machine would.
void keep_house() {
  for (;; usleep(1'000'000)) {
    const uint64_t ticks = (fuse ? 5 : 3) * kTicksInStep;
    fuse = false;
    for (const uint64_t began = __rdtsc(); __rdtsc() - began < ticks;) continue;
  }
}

// A worker opens the file, and holds the mutex meanwhile.
bool can_open(const std::string& path) {
  int fd = -1;
  std::thread([&] {
    std::lock_guard lock(mutex);
    fd = open(path.c_str(), O_RDONLY);
  }).join();
  return fd >= 0;
}

std::string answer(const std::string& command) {
  if (command.starts_with("open ")) return can_open(command.substr(5)) ? "open" : "missing";
  if (command.starts_with("make "))
    return close(creat(command.substr(5).c_str(), 0600)) == 0 ? "made" : "refused";
  if (command.starts_with("has "))
    return access(command.substr(4).c_str(), F_OK) == 0 ? "yes" : "no";
  if (command == "count") {
    std::lock_guard lock(mutex);
    uint64_t seen = total;
    sched_yield();
    total = seen + 1;
    return std::to_string(total) + " " + std::to_string(++own_total);
  }
  if (command == "spins") return std::to_string(spins);
  if (command == "touch") return std::to_string(++*guarded_page);
  if (command == "spin") {
    spinning = true;
    std::thread(spin, spins + gettid()).detach();
  }
  if (command == "watch") {
    spinning = true;
    std::thread(watch_the_clock).detach();
  }
  if (command == "linger") std::signal(SIGSEGV, [](int) { sleep(60); });
  if (command == "catch") {
    for (int signal : {SIGURG, SIGTERM, SIGSEGV}) std::signal(signal, [](int) { _exit(1); });
  }
  if (command == "fuse") return std::to_string(reinterpret_cast<uintptr_t>(&fuse));
  if (command == "drifted") return std::to_string(reinterpret_cast<uintptr_t>(&has_drifted));
  if (command == "lit") return fuse ? "yes" : "no";
  if (command == "wait" || (command == "risk" && fuse)) {
    spinning = true;
    spin(0);
  }
  if (command == "dawdle" && fuse) usleep(100'000);
  if (command == "delegate") delegate();
  if (command == "upgrade" && fuse) {
    std::shared_mutex shared;
    shared.lock_shared();
    shared.lock();
  }
  if ((command == "deadlock" || command == "later") && fuse) {
    // The fuse is in no checkpoint, so it is not read again: a copy of this thread must hang too.
    if (command == "later") usleep(100'000);
    mutex.lock();
    mutex.lock();
  }
  if (command == "set alarm") alarm(60);
  if ((command == "oversleep" && fuse) || command == "await") sem_wait(&item);
  if (command == "post") sem_post(&item);
  if (command == "sow") std::thread([] { fuse ? sem_wait(&item) : sem_post(&harvest); }).detach();
  if (command == "drift") std::thread(drift).detach();
  if (command == "keep house") std::thread(keep_house).detach();
  if (command == "hire") {
    std::thread([] {
      while (sem_wait(&item) == 0) sem_post(&harvest);
    }).detach();
  }
  if (command == "order" && !fuse) sem_post(&item);
  if (command == "reap") sem_wait(&harvest);
  if (command == "forget") {
    std::thread([] {
      mutex.lock();
      if (!fuse) mutex.unlock();
    }).join();
    std::lock_guard lock(mutex);
  }
  if (command == "park") park_helpers();
  if (command == "stop") spinning = false;
  if (command == "guard") mprotect(guarded_page, kPageBytes, PROT_NONE);
  if (command == "unguard") mprotect(guarded_page, kPageBytes, PROT_READ | PROT_WRITE);
  return command;
}

// Fills the send buffer so many times, or until the fuse is lit. Once there is room again, it
// hangs.
void pour(int fd, int times) {
  const std::string block(16'000, 'x');
  for (pollfd room{fd, POLLOUT, 0}; times-- > 0 && !fuse; poll(&room, 1, -1)) {
    while (send(fd, block.data(), block.size(), MSG_NOSIGNAL | MSG_DONTWAIT) > 0) continue;
    if (errno != EAGAIN) return;
  }
  sem_wait(&item);
}

void converse(int fd) {
  FILE* input = fdopen(fd, "r");
  for (std::array<char, 256> line; std::fscanf(input, "%255[^\n]%*c", line.data()) == 1;) {
    if (int times = 0; std::sscanf(line.data(), "pour %d", &times) == 1) pour(fd, times);
    std::string reply = answer(line.data()) + "\n";
    if (reply == "reread\n") {  // as a worker does that has just been given the connection
      std::thread([] {}).join();
      recv(fd, line.data(), 1, MSG_PEEK | MSG_DONTWAIT);
    }
    if (send(fd, reply.data(), reply.size(), MSG_NOSIGNAL) < 0) break;
  }
  std::fclose(input);
}

}  // namespace

int main(int word_count, char** /*words*/) {
  for (sem_t* semaphore : {&item, &harvest}) sem_init(semaphore, 0, 0);
  guarded_page = static_cast<char*>(
      mmap(nullptr, kPageBytes, PROT_READ | PROT_WRITE, MAP_PRIVATE | MAP_ANONYMOUS, -1, 0));
  int listener = abreast::listen_on_port_7000();
  while (true) {
    const int fd = accept(listener, nullptr, nullptr);
    word_count > 1 ? converse(fd) : std::thread(converse, fd).detach();
  }
}
