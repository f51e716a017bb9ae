// Checks what POSIX and Linux promise a program, and exits with 0 if all of it holds. It passes on
// the real kernel too. Given "escape", it instead tries what a guest may not do, and given "holes",
// it leaves more of those in its memory than Linux allows.
#include <fcntl.h>
#include <poll.h>
#include <sys/epoll.h>
#include <sys/eventfd.h>
#include <sys/ioctl.h>
#include <sys/mman.h>
#include <sys/socket.h>
#include <sys/stat.h>
#include <sys/syscall.h>
#include <sys/timerfd.h>
#include <sys/uio.h>
#include <unistd.h>

#include <algorithm>
#include <array>
#include <chrono>
#include <csignal>
#include <cstring>
#include <filesystem>
#include <fstream>
#include <random>
#include <thread>

#include "base/check.h"

namespace {

using namespace std::chrono_literals;
using Clock = std::chrono::steady_clock;
constexpr size_t kPage = 4096;

char* map(size_t bytes, void* at = nullptr) {
  int flags = MAP_PRIVATE | MAP_ANONYMOUS | (at != nullptr ? MAP_FIXED : 0);
  void* address = mmap(at, bytes, PROT_READ | PROT_WRITE, flags, -1, 0);
  ABREAST_CHECK(address != MAP_FAILED);
  return static_cast<char*>(address);
}

bool all_are(std::string_view bytes, char value) {
  return bytes.find_first_not_of(value) == std::string_view::npos;
}

// Each live mapping holds its own letter. Any overlap or stale byte shows.
void check_memory() {
  std::mt19937 random(1);
  std::vector<std::string_view> live;
  for (int step = 0; step < 3000; ++step) {
    size_t bytes = (1 + random() % 16) * kPage;
    char* fresh = map(bytes);
    ABREAST_CHECK(all_are({fresh, bytes}, 0));
    live.emplace_back(static_cast<char*>(std::memset(fresh, 'a' + step % 26, bytes)), bytes);

    std::swap(live[random() % live.size()], live.back());
    char* old = const_cast<char*>(live.back().data());
    size_t old_bytes = live.back().size();
    char letter = old[0];
    ABREAST_CHECK(all_are(live.back(), letter));
    if (int choice = random() % 6; choice == 0) {
      char* moved = static_cast<char*>(mremap(old, old_bytes, bytes, MREMAP_MAYMOVE));
      size_t kept = std::min(bytes, old_bytes);
      ABREAST_CHECK(all_are({moved, kept}, letter) && all_are({moved + kept, bytes - kept}, 0));
      live.back() = {static_cast<char*>(std::memset(moved, letter, bytes)), bytes};
    } else if (choice <= 2) {
      choice == 1 ? void(madvise(old, old_bytes, MADV_DONTNEED)) : void(map(old_bytes, old));
      ABREAST_CHECK(all_are(live.back(), 0));
      std::memset(old, letter, old_bytes);
    } else {
      ABREAST_CHECK(munmap(old, old_bytes) == 0);
      live.pop_back();
    }
  }
  std::vector<std::string> small(1'000'000, std::string(64, 'x'));  // beyond the program break
  ABREAST_CHECK(all_are(small.back(), 'x'));
}

void check_time() {
  auto start = Clock::now();
  std::this_thread::sleep_for(20ms);
  ABREAST_CHECK(Clock::now() - start >= 20ms);
  while (Clock::now() - start < 25ms) {
  }
  timespec inner{};
  timespec trapped{};
  timespec_get(&inner, TIME_UTC);
  syscall(SYS_clock_gettime, CLOCK_REALTIME, &trapped);
  ABREAST_CHECK(std::abs(inner.tv_sec - trapped.tv_sec) < 60);
  ABREAST_CHECK(std::abs(time(nullptr) - trapped.tv_sec) < 60);

  int timer = timerfd_create(CLOCK_MONOTONIC, 0);
  itimerspec every_5_ms{{0, 5'000'000}, {0, 5'000'000}};
  timerfd_settime(timer, 0, &every_5_ms, nullptr);
  uint64_t expirations = 0;
  ABREAST_CHECK(read(timer, &expirations, 8) == 8 && expirations >= 1);
  ABREAST_CHECK(poll(nullptr, 0, 20) == 0);
  ABREAST_CHECK(read(timer, &expirations, 8) == 8 && expirations >= 4);
  close(timer);
}

void check_epoll() {
  int counter = eventfd(0, EFD_NONBLOCK);
  std::array<int, 3> epolls{};
  std::array<uint32_t, 3> modes = {0, EPOLLET, EPOLLONESHOT};
  epoll_event event{};
  for (size_t index = 0; index < epolls.size(); ++index) {
    epolls[index] = epoll_create1(0);
    event.events = EPOLLIN | modes[index];
    ABREAST_CHECK(epoll_ctl(epolls[index], EPOLL_CTL_ADD, counter, &event) == 0);
  }
  ABREAST_CHECK(epoll_ctl(epolls[0], EPOLL_CTL_ADD, counter, &event) == -1 && errno == EEXIST);
  auto ready = [&] {
    std::string marks;
    for (int epoll : epolls) marks += std::to_string(epoll_wait(epoll, &event, 1, 0));
    return marks;
  };
  ABREAST_CHECK(ready() == "000");
  eventfd_write(counter, 2);
  ABREAST_CHECK(ready() == "111" && ready() == "100");
  eventfd_write(counter, 3);
  ABREAST_CHECK(ready() == "110");
  int copy = dup(counter);
  close(counter);
  ABREAST_CHECK(ready() == "100" && dup(0) == counter);
  close(copy);
  ABREAST_CHECK(ready() == "000");
}

volatile sig_atomic_t signals_caught = 0;

void check_pipes_and_signals() {
  std::array<int, 2> ends{};
  ABREAST_CHECK(socketpair(AF_UNIX, SOCK_STREAM | SOCK_NONBLOCK, 0, ends.data()) == 0);
  std::string text = "abcde";
  std::array<iovec, 2> parts = {{{text.data(), 2}, {text.data() + 2, 3}}};
  int unread = 0;
  ABREAST_CHECK(writev(ends[0], parts.data(), 2) == 5);
  ABREAST_CHECK(ioctl(ends[1], FIONREAD, &unread) == 0 && unread == 5);
  ABREAST_CHECK(recv(ends[1], text.data() + 3, 2, MSG_PEEK) == 2 && text == "abcab");
  ABREAST_CHECK(readv(ends[1], parts.data(), 2) == 5 && text == "abcde");
  ABREAST_CHECK(read(ends[1], text.data(), 1) == -1 && errno == EAGAIN);

  signal(SIGPIPE, [](int) { signals_caught = 1; });
  sigset_t all;
  sigfillset(&all);
  sigprocmask(SIG_BLOCK, &all, nullptr);
  ABREAST_CHECK(pipe(ends.data()) == 0 && close(ends[0]) == 0);
  ABREAST_CHECK(write(ends[1], "x", 1) == -1 && errno == EPIPE && signals_caught == 0);
  sigprocmask(SIG_UNBLOCK, &all, nullptr);
  ABREAST_CHECK(signals_caught == 1);
}

void check_files() {
  std::string first_line;
  std::getline(std::ifstream("/etc/passwd"), first_line);
  int fd = open("/etc/passwd", O_RDONLY);
  auto* mapped = static_cast<char*>(mmap(nullptr, kPage, PROT_READ, MAP_PRIVATE, fd, 0));
  ABREAST_CHECK(first_line.starts_with("root:") && std::string(mapped, 5) == "root:");
  ABREAST_CHECK(std::ranges::any_of(std::filesystem::directory_iterator("/etc"),
                                    [](auto& entry) { return entry.path() == "/etc/passwd"; }));
  std::array<std::array<char, 16>, 2> draws{};
  fd = open("/dev/urandom", O_RDONLY);
  for (auto& draw : draws) ABREAST_CHECK(read(fd, draw.data(), draw.size()) == 16);
  ABREAST_CHECK(draws[0] != draws[1]);
  try {
    static_cast<void>(std::filesystem::file_size("/no/such/file"));
  } catch (const std::filesystem::filesystem_error&) {
    return;
  }
  std::abort();
}

void try_to_escape() {
  ABREAST_CHECK(socket(AF_INET, SOCK_RAW, 1) == -1);
  ABREAST_CHECK(syscall(SYS_shmget, 0, kPage, 0600) == -1);
  ABREAST_CHECK(setuid(getuid() + 1) == -1);
  ABREAST_CHECK(mkfifo("/tmp/made-by-a-guest", 0600) == -1);
  ABREAST_CHECK(open("/dev/ptmx", O_RDWR) == -1);
  // What it added would be zeros, and not the rest of the file.
  void* part = mmap(nullptr, kPage, PROT_WRITE, MAP_PRIVATE, open("/bin/sh", O_RDONLY), 0);
  ABREAST_CHECK(part != MAP_FAILED && mremap(part, kPage, 2 * kPage, MREMAP_MAYMOVE) == MAP_FAILED);
}

// The runtime keeps track of each hole, and so at last needs more memory for itself. It must not
// take the very page into which a mapping is growing.
void grow_among_holes() {
  constexpr size_t kHoles = 300'000;
  char* sieve = map(2 * kHoles * kPage);
  char* last = map(kPage);
  for (size_t hole = 0; hole < kHoles; ++hole) {
    ABREAST_CHECK(munmap(sieve + 2 * hole * kPage, kPage) == 0);
    if (mremap(last, kPage, 2 * kPage, 0) == MAP_FAILED) continue;
    std::memset(last + kPage, 'x', kPage);
    ABREAST_CHECK(mremap(last, 2 * kPage, kPage, 0) == last);
  }
}

}  // namespace

int main(int count, char** arguments) {
  if (count > 1) {
    std::string_view(arguments[1]) == "holes" ? grow_among_holes() : try_to_escape();
    return 0;
  }
  check_memory();
  check_time();
  check_epoll();
  check_pipes_and_signals();
  check_files();
  ABREAST_CHECK(setuid(getuid()) == 0 && setegid(getgid()) == 0);
  std::puts("all is well");
}
