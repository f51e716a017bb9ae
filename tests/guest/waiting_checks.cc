// Calls that wait. Each check passes on Linux, and must under the runtime. The working folder has
// the file "other".
#include <fcntl.h>
#include <poll.h>
#include <sys/epoll.h>
#include <sys/mman.h>
#include <sys/sendfile.h>
#include <sys/socket.h>
#include <sys/syscall.h>

#include <algorithm>
#include <array>
#include <string>
#include <thread>

#include "checking.h"

namespace abreast {
namespace {

using namespace std::chrono_literals;

std::array<int, 2> make_pair() {
  std::array<int, 2> ends{};
  ABREAST_CHECK(socketpair(AF_UNIX, SOCK_STREAM, 0, ends.data()) == 0);
  return ends;
}

// Closes both descriptors of a call once it has begun, and gives their numbers to another file.
template <typename Call>
void check_that_it_sends_all(const std::string& text, Call call) {
  const int source = open("large", O_RDONLY);
  const auto ends = make_pair();
  std::thread sender([&] { ABREAST_CHECK(call(ends[0], source) == std::ssize(text)); });
  std::string seen(text.size() + 1, 0);
  ABREAST_CHECK(read(ends[1], seen.data(), 1) == 1);
  const int other = open("other", O_RDWR);
  ABREAST_CHECK(dup2(other, source) == source && dup2(other, ends[0]) == ends[0]);
  ABREAST_CHECK(recv(ends[1], &seen[1], text.size(), MSG_WAITALL) == std::ssize(text) - 1);
  sender.join();
  ABREAST_CHECK(seen.starts_with(text) && lseek(other, 0, SEEK_CUR) == 0);
}

void check_closing_under_a_writer() {
  const std::string text(2 << 20, 'l');
  ABREAST_CHECK(write(creat("large", 0600), text.data(), text.size()) == std::ssize(text));
  check_that_it_sends_all(text, [&](int to, int) { return write(to, text.data(), text.size()); });
  check_that_it_sends_all(
      text, [&](int to, int from) { return sendfile(to, from, nullptr, text.size()); });
}

// The runtime pauses in these, and lets other threads run.
void check_long_transfers() {
  constexpr size_t kBytes = 12 << 20;
  const int file = open("long", O_RDWR | O_CREAT | O_APPEND, 0600);
  std::array texts = {std::string(kBytes, 'a'), std::string(kBytes, 'b')};
  auto in_two_threads = [&](auto call) {
    std::thread other([&] { ABREAST_CHECK(call(file, texts[1].data(), kBytes) == kBytes); });
    ABREAST_CHECK(call(file, texts[0].data(), kBytes) == kBytes);
    other.join();
  };
  in_two_threads(write);
  lseek(file, 0, SEEK_SET);
  in_two_threads(read);
  std::ranges::sort(texts);
  ABREAST_CHECK(texts[0] == std::string(kBytes, 'a') && texts[1] == std::string(kBytes, 'b'));

  auto* half_bad = static_cast<char*>(
      mmap(nullptr, 2 * kBytes, PROT_READ | PROT_WRITE, MAP_PRIVATE | MAP_ANONYMOUS, -1, 0));
  ABREAST_CHECK(mprotect(half_bad + kBytes, kBytes, PROT_NONE) == 0);
  ABREAST_CHECK(pread(file, half_bad, 2 * kBytes, 0) == kBytes);
  ABREAST_CHECK(write(file, half_bad, 2 * kBytes) == kBytes);

  // The memory that this frees is not cleared until it is written to again.
  for (const off_t kept : {kBytes, size_t{0}}) {
    ABREAST_CHECK(ftruncate(file, kept) == 0 && ftruncate(file, kept + kBytes - 9) == 0);
    ABREAST_CHECK(write(file, "c", 1) == 1 && ftruncate(file, kept + kBytes) == 0);
    ABREAST_CHECK(pread(file, texts[0].data(), kBytes, kept) == kBytes);
    ABREAST_CHECK(std::ranges::count(texts[0], 0) == kBytes - 1);
  }
}

void check_counting_down() {
  timeval brief{0, 5000};
  ABREAST_CHECK(select(0, nullptr, nullptr, nullptr, &brief) == 0 && brief.tv_usec == 0);
  timespec left{0, 5'000'000};
  ABREAST_CHECK(syscall(SYS_ppoll, nullptr, 0, &left, nullptr, 0) == 0 && left.tv_nsec == 0);

  const auto ends = make_pair();
  std::thread writer([&] {
    std::this_thread::sleep_for(5ms);
    ABREAST_CHECK(write(ends[0], "x", 1) == 1);
  });
  fd_set reads{};
  FD_SET(ends[1], &reads);
  timeval patient{1000, 0};
  ABREAST_CHECK(select(ends[1] + 1, &reads, nullptr, nullptr, &patient) == 1);
  ABREAST_CHECK(patient.tv_sec > 900 && patient.tv_sec < 1000);
  writer.join();
}

void check_unix_resets() {
  const auto ends = make_pair();
  ABREAST_CHECK(write(ends[0], "q", 1) == 1 && write(ends[1], "a", 1) == 1 && close(ends[1]) == 0);
  pollfd entry{.fd = ends[0]};
  ABREAST_CHECK(poll(&entry, 1, 0) == 1 && entry.revents == (POLLERR | POLLHUP));
  char byte = 0;
  ABREAST_CHECK(read(ends[0], &byte, 1) == 1);
  ABREAST_CHECK(fails(read(ends[0], &byte, 1), ECONNRESET) && read(ends[0], &byte, 1) == 0);
}

// Whatever either end shuts down is an edge at both, for whichever event is ready there.
void check_unix_edges() {
  for (uint32_t wanted : {EPOLLIN, EPOLLOUT}) {
    for (int how : {SHUT_RD, SHUT_WR, SHUT_RDWR}) {
      for (size_t side : {0, 1}) {
        const auto ends = make_pair();
        const int epoll = epoll_create1(0);
        epoll_event event{.events = wanted | EPOLLET};
        ABREAST_CHECK(write(ends[1], "x", 1) == 1);
        ABREAST_CHECK(epoll_ctl(epoll, EPOLL_CTL_ADD, ends[0], &event) == 0);
        ABREAST_CHECK(epoll_wait(epoll, &event, 1, 0) == 1);
        ABREAST_CHECK(epoll_wait(epoll, &event, 1, 0) == 0);
        ABREAST_CHECK(shutdown(ends[side], how) == 0 && epoll_wait(epoll, &event, 1, 0) == 1);
        ABREAST_CHECK(close(ends[1]) == 0 && epoll_wait(epoll, &event, 1, 0) == 1);
      }
    }
  }
}

// The whole write takes longer than its timeout, but no wait in it does.
void check_steady_unix_reader() {
  constexpr int kPieces = 40;
  std::string piece(256 << 10, 0);
  const std::string text(kPieces * piece.size(), 's');
  const auto ends = make_pair();
  const timeval timeout{3, 0};
  ABREAST_CHECK(setsockopt(ends[0], SOL_SOCKET, SO_SNDTIMEO, &timeout, sizeof timeout) == 0);
  std::thread reader([&] {
    for (int left = kPieces; left > 0; --left) {
      std::this_thread::sleep_for(100ms);
      recv(ends[1], piece.data(), piece.size(), MSG_WAITALL);
    }
  });
  ABREAST_CHECK(write(ends[0], text.data(), text.size()) == std::ssize(text));
  reader.join();
}

}  // namespace
}  // namespace abreast

int main(int count, char** arguments) {
  using namespace abreast;
  return run_checks(count, arguments,
                    {{"closing_under_a_writer", check_closing_under_a_writer},
                     {"long_transfers", check_long_transfers},
                     {"counting_down", check_counting_down},
                     {"unix_resets", check_unix_resets},
                     {"unix_edges", check_unix_edges},
                     {"steady_unix_reader", check_steady_unix_reader}});
}
