// A server on port 7000 that keeps its sockets, and a count in a memfd, in systemd's store. It
// obeys lines of text, and leaves one that is not whole unread.
#include <arpa/inet.h>
#include <fcntl.h>
#include <sys/epoll.h>
#include <sys/mman.h>
#include <sys/random.h>
#include <sys/signalfd.h>
#include <systemd/sd-daemon.h>

#include <array>
#include <csignal>
#include <set>
#include <thread>

#include "serving.h"

namespace {

constexpr size_t kMappedBytes = 64 << 20;
constexpr std::string_view kBeyondMapping = "written, and never mapped";

int epoll = -1;
int listener = -1;
int state = -1;
uint64_t* count = nullptr;
std::set<int> peers;

void watch(int fd) {
  epoll_event event{.events = EPOLLIN | EPOLLET, .data = {.fd = fd}};
  ABREAST_CHECK(epoll_ctl(epoll, EPOLL_CTL_ADD, fd, &event) == 0);
}

void add_peer(int fd) {
  peers.insert(fd);
  watch(fd);
}

void spin() {
  for (;;) __builtin_ia32_pause();
}

int recurse(int depth) {
  volatile char frame[256] = {};
  return depth < 0 ? 0 : recurse(depth + 1) + frame[depth % 256];
}

void come_to_grief(const std::string& command) {
  if (command == "exit") _exit(3);
  if (command == "abort") abort();
  if (command == "fault") *reinterpret_cast<volatile int*>(count - (1L << 41)) = 0;
  if (command == "overflow") _exit(recurse(0));
  if (command == "spin") spin();
  if (command == "sleep") pause();
  if (command == "spinner") std::thread(spin).detach();
}

std::string answer(const std::string& command) {
  come_to_grief(command);
  if (command == "count") return std::to_string(++*count) + "\n";
  if (command == "address") return std::to_string(reinterpret_cast<uintptr_t>(count)) + "\n";
  if (uint64_t value = 0; command == "random" && getrandom(&value, sizeof value, 0) > 0)
    return std::to_string(value) + "\n";
  if (command == "dial") {
    const int fd = socket(AF_INET, SOCK_STREAM | SOCK_NONBLOCK, 0);
    sockaddr_in peer{AF_INET, htons(9000), {inet_addr("198.19.0.0")}};
    ABREAST_CHECK(connect(fd, reinterpret_cast<sockaddr*>(&peer), sizeof peer) < 0);
    add_peer(fd);
  }
  if (!command.starts_with("send ")) return command + "\n";
  std::string letters(std::stoul(command.substr(5)), 0);
  for (size_t index = 0; index < letters.size(); ++index) letters[index] = 'a' + index % 23;
  return letters;
}

// Says whether the connection stays open.
bool converse(int fd) {
  for (std::array<char, 256> text;;) {
    const ssize_t size = recv(fd, text.data(), text.size(), MSG_PEEK);
    if (size <= 0) return size < 0 && errno == EAGAIN;
    const size_t end = std::string_view(text.data(), size).find('\n');
    if (end == std::string_view::npos) return true;
    ABREAST_CHECK(read(fd, text.data(), end + 1) > 0);
    const std::string reply = answer({text.data(), end});
    send(fd, reply.data(), reply.size(), MSG_NOSIGNAL);
    if (reply == "close\n") return false;
  }
}

void store(const std::string& name, int fd) {
  const std::string message = "FDSTORE=1\nFDNAME=" + name;
  ABREAST_CHECK(sd_pid_notify_with_fds(0, 0, message.c_str(), &fd, 1) > 0);
}

void take_stored() {
  char** names = nullptr;
  for (int index = sd_listen_fds_with_names(0, &names); index-- > 0;) {
    const std::string_view name = names[index];
    const int fd = SD_LISTEN_FDS_START + index;
    if (name == "listener") listener = fd;
    if (name == "state") state = fd;
    if (name == "peer") add_peer(fd);
  }
  ABREAST_CHECK(sd_notify(0, "FDSTOREREMOVE=1\nFDNAME=peer") > 0);
}

}  // namespace

int main() {
  epoll = epoll_create1(0);
  take_stored();
  if (const char* seconds = getenv("SLEEP")) sleep(atoi(seconds));
  if (listener < 0) {
    listener = abreast::listen_on_port_7000();
    fcntl(listener, F_SETFL, O_NONBLOCK);
    state = memfd_create("state", 0);
    ABREAST_CHECK(pwrite(state, kBeyondMapping.data(), kBeyondMapping.size(), kMappedBytes) > 0);
    store("listener", listener);
    store("state", state);
  }
  std::string beyond(kBeyondMapping.size(), 0);
  ABREAST_CHECK(pread(state, beyond.data(), beyond.size(), kMappedBytes) > 0);
  ABREAST_CHECK(beyond == kBeyondMapping);
  count = static_cast<uint64_t*>(
      mmap(nullptr, kMappedBytes, PROT_READ | PROT_WRITE, MAP_SHARED, state, 0));
  signal(SIGHUP, [](int) { *count += 100; });
  sigset_t ending{};
  sigaddset(&ending, SIGTERM);
  sigprocmask(SIG_BLOCK, &ending, nullptr);
  const int signals = signalfd(-1, &ending, 0);
  watch(signals);
  watch(listener);
  sd_notify(0, "READY=1");
  for (epoll_event event;;) {
    if (epoll_wait(epoll, &event, 1, -1) < 0) continue;
    if (event.data.fd == signals) break;
    if (int fd = event.data.fd; fd == listener) {
      while ((fd = accept4(listener, nullptr, nullptr, SOCK_NONBLOCK)) >= 0) add_peer(fd);
    } else if (!converse(fd)) {
      peers.erase(fd);
      close(fd);
    }
  }
  for (int fd : peers) store("peer", fd);
}
