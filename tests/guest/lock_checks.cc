// Locks the file "old" in its working folder, and exits with 0 if the locks behave as on Linux,
// where it passes too.
#include <fcntl.h>
#include <sys/file.h>

#include <array>
#include <atomic>
#include <csignal>
#include <random>
#include <thread>

#include "checking.h"

namespace abreast {
namespace {

using namespace std::chrono_literals;

int lock(int fd, int command, short type, off_t start = 0, off_t length = 0) {
  struct flock request = {.l_type = type, .l_start = start, .l_len = length};
  return fcntl(fd, command, &request);
}

struct flock in_the_way(int fd, int command, short type, off_t start = 0, off_t length = 0) {
  struct flock request = {.l_type = type, .l_start = start, .l_len = length};
  ABREAST_CHECK(fcntl(fd, command, &request) == 0);
  return request;
}

void check_flock() {
  int reader = open("old", O_RDONLY);
  ABREAST_CHECK(flock(reader, LOCK_SH) == 0);
  int writer = open("old", O_RDWR);
  ABREAST_CHECK(fails(flock(writer, LOCK_EX | LOCK_NB), EWOULDBLOCK));
  ABREAST_CHECK(flock(writer, LOCK_SH | LOCK_NB) == 0 && flock(writer, LOCK_UN) == 0);
  ABREAST_CHECK(lock(writer, F_OFD_SETLK, F_WRLCK) == 0);  // the two kinds never meet
  int copy = dup(reader);
  ABREAST_CHECK(flock(copy, LOCK_EX | LOCK_NB) == 0 && close(reader) == 0);
  ABREAST_CHECK(fails(flock(writer, LOCK_SH | LOCK_NB), EWOULDBLOCK) && close(copy) == 0);
  ABREAST_CHECK(flock(writer, LOCK_EX | LOCK_NB) == 0 && fails(flock(writer, 0), EINVAL));
  ABREAST_CHECK(flock(open(".", O_RDONLY), LOCK_EX) == 0);
  ABREAST_CHECK(fails(flock(open(".", O_RDONLY), LOCK_EX | LOCK_NB), EWOULDBLOCK));
}

void check_posix_locks() {
  int reader = open("old", O_RDONLY);
  ABREAST_CHECK(fails(lock(reader, F_SETLK, F_WRLCK), EBADF));
  ABREAST_CHECK(fails(lock(reader, F_SETLK, F_RDLCK, -1), EINVAL));
  ABREAST_CHECK(lock(reader, F_SETLK, F_RDLCK, 20, -10) == 0);
  int writer = open("old", O_RDWR);
  ABREAST_CHECK(in_the_way(writer, F_GETLK, F_WRLCK).l_type == F_UNLCK);  // they are the process's
  struct flock held = in_the_way(writer, F_OFD_GETLK, F_WRLCK);
  ABREAST_CHECK(held.l_type == F_RDLCK && held.l_start == 10 && held.l_len == 10);
  ABREAST_CHECK(held.l_pid == getpid() && fails(lock(writer, F_OFD_SETLK, F_WRLCK), EAGAIN));
  ABREAST_CHECK(close(open("old", O_RDONLY)) == 0 && lock(writer, F_OFD_SETLK, F_WRLCK) == 0);
  held = in_the_way(reader, F_GETLK, F_RDLCK, 5, 1);
  ABREAST_CHECK(held.l_pid == -1 && held.l_len == 0 &&
                fails(lock(reader, F_SETLK, F_RDLCK), EAGAIN));
}

// An array of types for each owner goes through the same changes as the locks.
void check_ranges() {
  constexpr int kBytes = 24;
  std::mt19937 random(1);
  std::array<int, 2> fds = {open("old", O_RDWR), open("old", O_RDWR)};
  std::array<std::array<short, kBytes + 1>, 2> model{};
  for (auto& types : model) types.fill(F_UNLCK);
  for (int step = 0; step < 5000; ++step) {
    int owner = random() % 2;
    int start = random() % kBytes;
    int length = 1 + random() % (kBytes - start);
    short type = std::array<short, 3>{F_RDLCK, F_WRLCK, F_UNLCK}[random() % 3];
    const auto& other = model[1 - owner];
    int first = start;
    while (first < start + length && (type == F_UNLCK || other[first] == F_UNLCK ||
                                      (type == F_RDLCK && other[first] == F_RDLCK))) {
      ++first;
    }
    if (first == start + length) {
      ABREAST_CHECK(lock(fds[owner], F_OFD_SETLK, type, start, length) == 0);
      std::fill_n(&model[owner][start], length, type);
      continue;
    }
    ABREAST_CHECK(fails(lock(fds[owner], F_OFD_SETLK, type, start, length), EAGAIN));
    int end = first;
    while (other[end] == other[first]) ++end;
    while (first > 0 && other[first - 1] == other[first]) --first;
    struct flock held = in_the_way(fds[owner], F_OFD_GETLK, type, start, length);
    ABREAST_CHECK(held.l_type == other[first] && held.l_start == first &&
                  held.l_len == end - first);
  }
}

void check_waiting() {
  for (bool whole : {true, false}) {
    auto take = [&](int fd) {
      return whole ? flock(fd, LOCK_EX) : lock(fd, F_OFD_SETLKW, F_WRLCK);
    };
    int holder = open("old", O_RDWR);
    int waiter = open("old", O_RDWR);
    ABREAST_CHECK(take(holder) == 0);
    struct sigaction interrupting {};
    interrupting.sa_handler = [](int) {};
    sigaction(SIGALRM, &interrupting, nullptr);
    ualarm(10'000, 10'000);
    ABREAST_CHECK(fails(take(waiter), EINTR));
    ualarm(0, 0);

    std::atomic<bool> released = false;
    std::jthread thread([&] { ABREAST_CHECK(take(waiter) == 0 && released); });
    std::this_thread::sleep_for(20ms);
    released = true;
    close(holder);
  }
}

void check_truncation() {
  ABREAST_CHECK(lock(open("old", O_RDWR), F_SETLK, F_WRLCK) == 0 && truncate("old", 5) == 0);
  ABREAST_CHECK(in_the_way(open("old", O_RDONLY), F_OFD_GETLK, F_RDLCK).l_type == F_WRLCK);
}

}  // namespace
}  // namespace abreast

int main(int count, char** arguments) {
  using namespace abreast;
  ABREAST_CHECK(count == 2);  // each leaves locks behind
  return run_checks(count, arguments,
                    {{"flock", check_flock},
                     {"posix", check_posix_locks},
                     {"ranges", check_ranges},
                     {"waiting", check_waiting},
                     {"truncation", check_truncation}});
}
