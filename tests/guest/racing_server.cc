// A server on port 7000, with a thread for each connection, whose threads race for memory and check
// what Linux promises them. It obeys lines of text, and aborts if a promise is broken.
#include <sched.h>
#include <sys/mman.h>
#include <sys/random.h>

#include <algorithm>
#include <array>
#include <atomic>
#include <csignal>
#include <mutex>
#include <span>
#include <thread>

#include "checking.h"
#include "serving.h"

namespace abreast {
namespace {

constexpr size_t kWordsInPage = kPage / sizeof(uint64_t);
constexpr int kReadWrite = PROT_READ | PROT_WRITE;

// Each has a page to itself, so a checkpoint that lacks one page spoils the sum.
struct alignas(kPage) Account {
  std::mutex mutex;
  int64_t balance = 0;
};
std::array<Account, 64> accounts;
std::atomic<uint64_t> rounds = 0;

// A thread that never makes a call counts here, while others protect the page.
std::atomic<uint64_t>* spins = nullptr;
std::mutex protecting;

uint64_t* map_pages(size_t pages) {
  void* address = mmap(nullptr, pages * kPage, kReadWrite, MAP_PRIVATE | MAP_ANONYMOUS, -1, 0);
  ABREAST_CHECK(address != MAP_FAILED);
  return static_cast<uint64_t*>(address);
}

void transfer(uint64_t random) {
  Account& from = accounts[random % accounts.size()];
  Account& to = accounts[random / accounts.size() % accounts.size()];
  if (&from == &to) return;
  const std::scoped_lock held(from.mutex, to.mutex);
  --from.balance;
  ++to.balance;
}

void audit() {
  std::array<std::unique_lock<std::mutex>, accounts.size()> held;
  int64_t sum = 0;
  for (size_t index = 0; index < accounts.size(); ++index) {
    held[index] = std::unique_lock(accounts[index].mutex);
    sum += accounts[index].balance;
  }
  ABREAST_CHECK(sum == 0);
}

// Keeps a mapping from one round to the next, and so through checkpoints and failovers.
void replace_mapping(uint64_t random) {
  thread_local std::span<uint64_t> words;
  thread_local uint64_t pattern = 0;
  ABREAST_CHECK(std::ranges::all_of(words, [](uint64_t word) { return word == pattern; }));
  if (!words.empty()) ABREAST_CHECK(munmap(words.data(), words.size_bytes()) == 0);
  const size_t pages = 1 + random % 8;
  words = {map_pages(pages), pages * kWordsInPage};
  ABREAST_CHECK(std::ranges::none_of(words, std::identity()));
  std::ranges::fill(words, 1);
  ABREAST_CHECK(madvise(words.data(), words.size_bytes(), MADV_DONTNEED) == 0);
  ABREAST_CHECK(std::ranges::none_of(words, std::identity()));
  std::ranges::fill(words, pattern = random);
  void* moved = mremap(words.data(), pages * kPage, 2 * pages * kPage, MREMAP_MAYMOVE);
  ABREAST_CHECK(moved != MAP_FAILED);
  words = {static_cast<uint64_t*>(moved), 2 * words.size()};
  ABREAST_CHECK(std::ranges::none_of(words.last(words.size() / 2), std::identity()));
  std::ranges::fill(words.last(words.size() / 2), pattern);
  ABREAST_CHECK(mprotect(words.data(), words.size_bytes(), PROT_READ) == 0);
}

// Once mprotect() has returned, no thread may write.
void freeze_spins() {
  const std::scoped_lock held(protecting);
  ABREAST_CHECK(mprotect(spins, kPage, PROT_READ) == 0);
  const uint64_t frozen = *spins;
  for (int look = 0; look < 1000; ++look) {
    __builtin_ia32_pause();
    ABREAST_CHECK(*spins == frozen);
  }
  ABREAST_CHECK(mprotect(spins, kPage, kReadWrite) == 0);
}

void try_again_if_frozen(int, siginfo_t* details, void*) {
  ABREAST_CHECK(details->si_addr == spins);
}

thread_local volatile sig_atomic_t was_signalled = 0;

// Its stack and its storage are used again as soon as it has ended.
void interrupt_a_new_thread(uint64_t random) {
  std::thread helper([random] {
    transfer(random);
    while (was_signalled == 0) __builtin_ia32_pause();
  });
  ABREAST_CHECK(pthread_kill(helper.native_handle(), SIGUSR1) == 0);
  helper.join();
}

uint64_t draw() {
  uint64_t random = 0;
  ABREAST_CHECK(getrandom(&random, sizeof random, 0) == sizeof random);
  return random;
}

uint64_t race() {
  for (int count = 0; count < 8; ++count) transfer(draw());
  replace_mapping(draw());
  freeze_spins();
  interrupt_a_new_thread(draw());
  audit();
  return ++rounds;
}

// Gives pages back, and then leaves them all zeros for half of the time. None may lose a write.
[[noreturn]] void flicker() {
  constexpr size_t kPages = 256;
  uint64_t* pages = map_pages(kPages);
  auto fill = [&](uint64_t before, uint64_t after) {
    for (size_t page = 0; page < kPages; ++page) {
      ABREAST_CHECK(std::atomic_ref(pages[page * kWordsInPage]).exchange(after) == before);
    }
  };
  while (true) {
    fill(0, 1);
    ABREAST_CHECK(madvise(pages, kPages * kPage, MADV_DONTNEED) == 0);
    for (int round = 0; round < 10'000; ++round) {
      fill(0, 1);
      fill(1, 0);
    }
    ++*spins;
  }
}

// Both figures should be the same.
std::string processors() {
  cpu_set_t allowed;
  ABREAST_CHECK(sched_getaffinity(0, sizeof allowed, &allowed) == 0);
  return std::to_string(CPU_COUNT(&allowed)) + " " + std::to_string(sysconf(_SC_NPROCESSORS_ONLN));
}

// Each byte is a request that takes about a millisecond.
void do_chores(int fd) {
  for (char byte = 0; read(fd, &byte, 1) == 1 && write(fd, &byte, 1) == 1;) {
    for (int step = 0; step < 3'000'000; ++step) asm volatile("");
  }
}

std::string answer(const std::string& line) {
  if (line == "race\n") return std::to_string(race()) + "\n";
  if (line == "draw\n") return std::to_string(draw()) + "\n";
  if (line == "spins\n") return std::to_string(*spins) + "\n";
  if (line == "processors\n") return processors() + "\n";
  if (line == "flicker\n") std::thread(flicker).detach();
  while (line == "toil\n") getppid();
  if (line == "spin\n") {
    std::thread([] {
      while (true) ++*spins;
    }).detach();
  }
  return line;
}

// Computes for about 50 ms, and writes as it goes.
void write_rows(int fd) {
  for (int row = 0; row < 10; ++row) {
    for (const auto began = __builtin_ia32_rdtsc(); __builtin_ia32_rdtsc() - began < 15'000'000;)
      continue;
    if (write(fd, row < 9 ? "-" : ".", 1) != 1) return;
  }
}

}  // namespace
}  // namespace abreast

int main() {
  using namespace abreast;
  spins = new (map_pages(1)) std::atomic<uint64_t>;
  struct sigaction action {};
  action.sa_sigaction = try_again_if_frozen;
  action.sa_flags = SA_SIGINFO;
  sigaction(SIGSEGV, &action, nullptr);
  signal(SIGUSR1, [](int) { was_signalled = 1; });
  const int listener = listen_on_port_7000();
  while (true) {
    std::thread([fd = accept(listener, nullptr, nullptr)] {
      answer_lines(fd, [fd](const std::string& line) {
        if (line == "chores\n") do_chores(fd);
        if (line == "rows\n") write_rows(fd);
        return answer(line);
      });
    }).detach();
  }
}
