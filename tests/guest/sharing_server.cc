// A server on port 7000 whose four threads share connections. With the argument "shared" they also
// share one epoll. A request is a letter and eight digits, and its answer depends on no race.
#include <poll.h>
#include <sys/epoll.h>
#include <sys/ioctl.h>
#include <sys/mman.h>
#include <sys/random.h>
#include <sys/syscall.h>

#include <array>
#include <chrono>
#include <mutex>
#include <thread>

#include "serving.h"

namespace abreast {
namespace {

constexpr int kThreads = 4;

std::array<std::mutex, 1024> locks;  // by descriptor
void* bad_pointer = nullptr;

// After this the thread has a core of its own, if there is any.
void work() {
  for (int steps = 20'000; steps > 0; --steps) asm volatile("");
}

std::string take(int fd, size_t count, int flags = 0) {
  std::string text(count, '?');
  ABREAST_CHECK(recv(fd, text.data(), count, flags) == std::ssize(text));
  work();
  return text;
}

void give(int fd, const std::string& text) {
  ABREAST_CHECK(write(fd, text.data(), text.size()) == std::ssize(text));
  work();
}

void take_turns_with_a_helper(int fd) {
  give(fd, take(fd, 2));
  std::thread([fd] { give(fd, take(fd, 3)); }).join();
  give(fd, take(fd, 3));
}

void use_two_descriptors(int fd) {
  give(fd, take(fd, 2));
  const int other = dup(fd);
  for (int each : {other, fd, other}) give(each, take(each, 2));
  close(other);
}

void draw_in_both_ways(int fd) {
  take(fd, 8);
  for (bool is_raw : {false, false, true, false}) {
    uint64_t random = 0;
    ABREAST_CHECK((is_raw ? syscall(SYS_getrandom, &random, 8, 0) : getrandom(&random, 8, 0)) == 8);
    give(fd, std::to_string(random) + " ");
  }
}

void give_bad_pointers(int fd) {
  ABREAST_CHECK(read(fd, bad_pointer, 4) == -1 && errno == EFAULT);
  give(fd, take(fd, 4));
  ABREAST_CHECK(write(fd, bad_pointer, 4) == -1 && errno == EFAULT);
  give(fd, take(fd, 4));
  ABREAST_CHECK(getrandom(bad_pointer, 8, 0) == -1 && errno == EFAULT);
}

void look_at_what_is_left(int fd) {
  give(fd, take(fd, 3));
  give(fd, take(fd, 2, MSG_PEEK));
  int unread = 0;
  ABREAST_CHECK(ioctl(fd, FIONREAD, &unread) == 0 && unread == 5);
  give(fd, take(fd, 5));
  for (char byte : {'1', '2', '3'}) ABREAST_CHECK(read(fd, &byte, 1) == -1 && errno == EAGAIN);
  pollfd entry{.fd = fd, .events = POLLIN};
  ABREAST_CHECK(poll(&entry, 1, 0) == 0);
}

void see_time_go_forward() {
  static std::mutex mutex;
  static std::chrono::steady_clock::time_point latest;
  const std::scoped_lock held(mutex);
  const auto now = std::chrono::steady_clock::now();
  ABREAST_CHECK(now >= latest);
  latest = now;
}

void serve(int fd) {
  const std::scoped_lock held(locks.at(fd));
  char command = 0;
  if (read(fd, &command, 1) != 1) return;
  work();
  see_time_go_forward();
  if (command == 'h') take_turns_with_a_helper(fd);
  if (command == 't') use_two_descriptors(fd);
  if (command == 'd') draw_in_both_ways(fd);
  if (command == 'b') give_bad_pointers(fd);
  if (command == 'l') look_at_what_is_left(fd);
  if (command == 'e') give(fd, take(fd, 8));
  if (command == 'm') {
    for (char digit : take(fd, 8)) give(fd, std::string(900, digit));
  }
  give(fd, "\n");
}

[[noreturn]] void run(int epoll) {
  for (std::array<epoll_event, 16> events{};;) {
    const int count = epoll_wait(epoll, events.data(), events.size(), -1);
    for (int index = 0; index < count; ++index) serve(events[index].data.fd);
  }
}

}  // namespace
}  // namespace abreast

int main(int, char** words) {
  using namespace abreast;
  bad_pointer = mmap(nullptr, 1, PROT_NONE, MAP_PRIVATE | MAP_ANONYMOUS, -1, 0);
  const int listener = listen_on_port_7000();
  ABREAST_CHECK(listen(listener, 128) == 0);
  std::array<int, kThreads> epolls{};
  for (int& epoll : epolls) {
    epoll = epolls[0] != 0 && words[1] == std::string("shared") ? epolls[0] : epoll_create1(0);
    std::thread(run, epoll).detach();
  }
  for (size_t count = 0;; ++count) {
    const int fd = accept4(listener, nullptr, nullptr, SOCK_NONBLOCK);
    epoll_event event{.events = EPOLLIN, .data = {.fd = fd}};
    ABREAST_CHECK(epoll_ctl(epolls[count % kThreads], EPOLL_CTL_ADD, fd, &event) == 0);
  }
}
