#include "daemon/admin/request_server.h"

#include <netinet/in.h>
#include <poll.h>
#include <pthread.h>
#include <sys/socket.h>

#include <algorithm>
#include <list>
#include <vector>

#include "base/poll.h"
#include "daemon/admin/call_counts.h"

namespace abreast::admin {
namespace {

constexpr size_t kMaxClients = 128;
// Few enough that a flood can't push a client out before it has had several turns.
constexpr size_t kMaxAcceptsPerTurn = 16;
constexpr Duration kClientTimeout = 5s;
constexpr Duration kTick = 100ms;
constexpr int kRestPerWork = 4;
constexpr Duration kLongestRest = 20ms;

class Client {
 public:
  Client(Descriptor socket, CallCounts::Count calls)
      : socket_(std::move(socket)), calls_(std::move(calls)) {}

  uint32_t calls_from_its_address() const { return *calls_; }
  bool awaits_answer() const { return state_ == State::kAwaitingAnswer; }
  bool is_finished(Time now) const {
    return state_ == State::kFinished || (now >= deadline_ && !awaits_answer());
  }

  // Not merely finished sending. One that gave up waiting takes it that its request has failed.
  bool has_hung_up() const {
    pollfd state{.fd = socket_.get()};
    return poll(&state, 1, 0) == 1;
  }

  pollfd wait() const {
    return {.fd = awaits_answer() ? -1 : socket_.get(),
            .events = state_ == State::kWriting ? kWritable : kReadable};
  }
  // Does what can be done without waiting.
  void advance(const RequestServer::Rules& rules) {
    if (state_ == State::kReading) read_request(rules);
    if (state_ == State::kWriting) write_answer();
  }

  void answer(const RequestServer::Handler& handler) {
    state_ = State::kFinished;
    if (has_hung_up()) return;
    answer_ = handler(request_);
    deadline_ = Clock::now() + kClientTimeout;
    write_answer();
  }

 private:
  static constexpr short kReadable = POLLIN;
  static constexpr short kWritable = POLLOUT;

  enum class State { kReading, kAwaitingAnswer, kWriting, kFinished };

  void read_request(const RequestServer::Rules& rules) {
    char chunk[4096];
    ssize_t count = recv(socket_.get(), chunk, std::min(sizeof chunk, rules.max_request_bytes), 0);
    if (count > 0) request_.append(chunk, count);
    if ((count < 0 && errno != EAGAIN) || (count == 0 && request_.empty()) ||
        request_.size() > rules.max_request_bytes) {
      state_ = State::kFinished;
    } else if (count == 0 || request_.find(rules.ending) != std::string::npos) {
      state_ = State::kAwaitingAnswer;
    }
  }

  void write_answer() {
    ssize_t count = send(socket_.get(), answer_.data(), answer_.size(), MSG_NOSIGNAL);
    answer_.erase(0, std::max<ssize_t>(count, 0));
    bool goes_on = !answer_.empty() && (count >= 0 || errno == EAGAIN);
    state_ = goes_on ? State::kWriting : State::kFinished;
  }

  Descriptor socket_;
  CallCounts::Count calls_;
  State state_ = State::kReading;
  Time deadline_ = Clock::now() + kClientTimeout;
  std::string request_;
  std::string answer_;
};

// Oldest first, which settles every tie.
class Clients {
 public:
  explicit Clients(const RequestServer::Rules& rules) : rules_(rules) {}

  bool empty() const { return clients_.empty(); }

  // Returns false if the process is out of descriptors.
  bool accept_from(const Descriptor& listener) {
    for (size_t count = 0; count < kMaxAcceptsPerTurn; ++count) {
      sockaddr_in remote{};  // stays empty for a Unix socket
      socklen_t size = sizeof remote;
      Descriptor socket(accept4(listener.get(), reinterpret_cast<sockaddr*>(&remote), &size,
                                SOCK_NONBLOCK | SOCK_CLOEXEC));
      if (!socket) return errno != EMFILE && errno != ENFILE;
      const Time now = Clock::now();
      Client client(std::move(socket), counts_.count_call(remote.sin_addr.s_addr, now));
      client.advance(rules_);
      // Most of a long queue has given up. To make room for those would keep it long.
      if (client.is_finished(now) || client.has_hung_up()) continue;
      if (clients_.size() == kMaxClients) make_room();
      clients_.push_back(std::move(client));
    }
    return true;
  }

  void add_waits(std::vector<pollfd>& waits) const {
    for (const Client& client : clients_) waits.push_back(client.wait());
  }
  // `waits` are those that add_waits() gave.
  void advance(std::span<const pollfd> waits) {
    auto wait = waits.begin();
    for (Client& client : clients_) {
      if ((wait++)->revents != 0) client.advance(rules_);
    }
  }
  void drop_finished() {
    clients_.remove_if(
        [now = Clock::now()](const Client& client) { return client.is_finished(now); });
  }

  Client* next_to_answer() {
    auto rank = [](const Client& client) {
      return std::pair(!client.awaits_answer(), client.calls_from_its_address());
    };
    auto first = std::ranges::min_element(clients_, {}, rank);
    return first != clients_.end() && first->awaits_answer() ? &*first : nullptr;
  }

 private:
  // The newer half may not have had time to send their requests.
  void make_room() {
    auto newer = std::next(clients_.begin(), kMaxClients / 2);
    auto idle = std::ranges::find(clients_.begin(), newer, false, &Client::awaits_answer);
    clients_.erase(idle != newer
                       ? idle
                       : std::ranges::max_element(clients_, {}, &Client::calls_from_its_address));
  }

  const RequestServer::Rules& rules_;
  CallCounts counts_;
  std::list<Client> clients_;
};

}  // namespace

RequestServer::RequestServer(Descriptor listener, Rules rules, Handler handler)
    : listener_(std::move(listener)),
      rules_(rules),
      handler_(std::move(handler)),
      thread_(&RequestServer::run, this) {}

RequestServer::~RequestServer() {
  stop_.ring();
  thread_.join();
}

void RequestServer::run() {
  pthread_setname_np(pthread_self(), rules_.thread_name);
  Clients clients(rules_);
  bool can_accept = true;
  Time rested_at{};
  while (true) {
    std::vector<pollfd> waits{{.fd = stop_.fd(), .events = POLLIN},
                              {.fd = can_accept ? listener_.get() : -1, .events = POLLIN}};
    clients.add_waits(waits);
    Time wake_at = clients.empty() && can_accept ? Time::max() : Clock::now() + kTick;
    poll_until(waits, clients.next_to_answer() != nullptr ? rested_at : wake_at);
    if (waits[0].revents != 0) return;

    clients.advance(std::span(waits).subspan(2));
    clients.drop_finished();
    // Also while it rests, or a flood would fill the kernel's queue, where no client can pass
    // another.
    can_accept = clients.accept_from(listener_);
    Time began = Clock::now();
    if (Client* client = began >= rested_at ? clients.next_to_answer() : nullptr) {
      client->answer(handler_);
      Time now = Clock::now();
      if (rules_.rests) rested_at = now + std::min((now - began) * kRestPerWork, kLongestRest);
    }
    clients.drop_finished();
  }
}

}  // namespace abreast::admin
