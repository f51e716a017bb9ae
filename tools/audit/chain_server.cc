// A guest with habits that the authorizer lacks: chain_server blocking|poll|select|edge LOG_FILE
//
// It speaks first, and answers each line "LETTER NUMBER" with "STEP TOKEN CHAIN". The token is the
// processor's cycle counter, so twins never agree, and the chain folds in every token so far.
//   t  nothing more          m  resizes a block to NUMBER pages     b  NUMBER letters follow
//   w  sleeps NUMBER ms      o  sets socket options                 q  then closes
//   r  resets, unanswered    u  the line goes on for NUMBER spaces
#include <fcntl.h>
#include <netinet/in.h>
#include <netinet/tcp.h>
#include <poll.h>
#include <sys/epoll.h>
#include <sys/timerfd.h>
#include <unistd.h>
#include <x86intrin.h>

#include <algorithm>
#include <array>
#include <cerrno>
#include <cstdio>
#include <cstdlib>
#include <map>
#include <numeric>
#include <string>
#include <vector>

namespace {

constexpr uint16_t kPort = 8583;
constexpr uint64_t kMultiplier = 1000003;
constexpr size_t kWordsInPage = 512;
constexpr long kTickNs = 7'000'000;

struct Client {
  std::string input;
  std::string output;
  bool closing = false;
};

std::map<int, Client> clients;
uint64_t steps = 0;
uint64_t chain = 0;
uint64_t* block = nullptr;
size_t block_words = 0;
uint64_t block_sum = 0;
FILE* log_file = nullptr;

template <typename Value>
void set_option(int fd, int level, int name, Value value) {
  if (setsockopt(fd, level, name, &value, sizeof value) != 0) std::abort();
}

void answer(Client& client) {
  uint64_t token = __rdtsc();
  chain = chain * kMultiplier + token;
  std::string line =
      std::to_string(++steps) + ' ' + std::to_string(token) + ' ' + std::to_string(chain) + '\n';
  std::fputs(line.c_str(), log_file);
  client.output += line;
}

// Memory that a checkpoint got wrong spoils the chain.
void resize_block(size_t words) {
  chain += std::accumulate(block, block + block_words, uint64_t{0}) - block_sum;
  block = static_cast<uint64_t*>(std::realloc(block, words * sizeof *block));
  if (block == nullptr) std::abort();
  for (size_t word = block_words; word < words; ++word) block[word] = chain * word;
  block_words = words;
  block_sum = std::accumulate(block, block + words, uint64_t{0});
}

void obey(int fd, Client& client, char letter, int number) {
  client.closing = letter == 'q' || letter == 'r';
  if (letter == 'r') return set_option(fd, SOL_SOCKET, SO_LINGER, linger{1, 0});
  if (letter == 'm') resize_block(number * kWordsInPage);
  if (letter == 'u' && client.input.find('\n') - client.input.find(' ', 2) != size_t(number))
    ++chain;
  if (letter == 'w') usleep(number * 1000);
  if (letter == 'o') {
    set_option(fd, SOL_SOCKET, SO_KEEPALIVE, number % 2);
    set_option(fd, IPPROTO_TCP, TCP_KEEPIDLE, number);
    set_option(fd, IPPROTO_TCP, TCP_NODELAY, number % 3);
    set_option(fd, SOL_SOCKET, SO_RCVTIMEO, timeval{60 + number, 0});
  }
  answer(client);
  for (int index = 0; letter == 'b' && index < number; ++index) {
    client.output += static_cast<char>('a' + (steps + index) % 26);
  }
}

// Goes on until the socket would block. Returns false when the connection is over.
bool converse(int fd, Client& client) {
  while (true) {
    ssize_t count = 0;
    if (!client.output.empty()) {
      count = send(fd, client.output.data(), client.output.size(), MSG_NOSIGNAL);
      if (count > 0) client.output.erase(0, count);
    } else if (client.closing) {
      return false;
    } else if (size_t end = client.input.find('\n'); end != std::string::npos) {
      obey(fd, client, client.input[0], std::stoi(client.input.substr(1)));
      client.input.erase(0, end + 1);
      continue;
    } else {
      std::array<char, 4096> piece{};
      count = read(fd, piece.data(), std::min(piece.size(), client.input.size() + 3));
      if (count > 0) client.input.append(piece.data(), count);
    }
    if (count <= 0) return count < 0 && errno == EAGAIN;
  }
}

void serve(int fd) {
  if (converse(fd, clients[fd])) return;
  clients.erase(fd);
  close(fd);
}

// Each of these waits for its turn, and gives the descriptors that are ready.
std::vector<int> wait_by_poll(std::vector<pollfd> wanted) {
  poll(wanted.data(), wanted.size(), 3);
  std::vector<int> ready;
  for (const pollfd& entry : wanted) {
    if (entry.revents != 0) ready.push_back(entry.fd);
  }
  return ready;
}

std::vector<int> wait_by_select(const std::vector<pollfd>& wanted) {
  fd_set reads{};
  fd_set writes{};
  for (const pollfd& entry : wanted) FD_SET(entry.fd, entry.events == POLLIN ? &reads : &writes);
  select(FD_SETSIZE, &reads, &writes, nullptr, nullptr);
  std::vector<int> ready;
  for (const pollfd& entry : wanted) {
    if (FD_ISSET(entry.fd, &reads) || FD_ISSET(entry.fd, &writes)) ready.push_back(entry.fd);
  }
  return ready;
}

std::vector<int> wait_by_edge(const std::vector<pollfd>& wanted) {
  static const int kEpoll = epoll_create1(0);
  for (const pollfd& entry : wanted) {
    epoll_event event{EPOLLIN | EPOLLOUT | EPOLLET, {.fd = entry.fd}};
    epoll_ctl(kEpoll, EPOLL_CTL_ADD, entry.fd, &event);  // fails for all but the new
  }
  std::array<epoll_event, 8> events{};
  std::vector<int> ready(std::max(epoll_wait(kEpoll, events.data(), events.size(), -1), 0));
  for (size_t index = 0; index < ready.size(); ++index) ready[index] = events[index].data.fd;
  return ready;
}

[[noreturn]] void serve_many(int listener, const std::string& style) {
  fcntl(listener, F_SETFL, O_NONBLOCK);
  int timer = timerfd_create(CLOCK_MONOTONIC, TFD_NONBLOCK);
  itimerspec ticking{{0, kTickNs}, {0, kTickNs}};
  timerfd_settime(timer, 0, &ticking, nullptr);
  while (true) {
    std::vector<pollfd> wanted = {{listener, POLLIN, 0}, {timer, POLLIN, 0}};
    for (const auto& [fd, client] : clients) {
      wanted.push_back({fd, client.output.empty() ? short{POLLIN} : short{POLLOUT}, 0});
    }
    for (int fd : style == "poll"     ? wait_by_poll(wanted)
                  : style == "select" ? wait_by_select(wanted)
                                      : wait_by_edge(wanted)) {
      if (uint64_t ticks = 0; fd == timer) {
        if (read(timer, &ticks, sizeof ticks) > 0) std::fflush(log_file);
      } else if (fd != listener) {
        serve(fd);
      } else {
        for (int added = 0; (added = accept4(listener, nullptr, nullptr, SOCK_NONBLOCK)) >= 0;) {
          answer(clients[added]);
        }
      }
    }
  }
}

}  // namespace

int main(int count, char** arguments) {
  if (count != 3 || (log_file = std::fopen(arguments[2], "a")) == nullptr) return 2;
  int listener = socket(AF_INET, SOCK_STREAM, 0);
  sockaddr_in address{.sin_family = AF_INET, .sin_port = htons(kPort)};
  if (bind(listener, reinterpret_cast<sockaddr*>(&address), sizeof address) != 0) return 1;
  listen(listener, SOMAXCONN);
  if (std::string style = arguments[1]; style != "blocking") serve_many(listener, style);
  for (int fd = 0; (fd = accept(listener, nullptr, nullptr)) >= 0; serve(fd)) answer(clients[fd]);
  return 1;
}
