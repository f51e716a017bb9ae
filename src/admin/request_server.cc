#include "admin/request_server.h"

#include <poll.h>
#include <pthread.h>
#include <sys/socket.h>

#include <algorithm>
#include <list>
#include <optional>
#include <vector>

namespace abreast::admin {
namespace {

constexpr size_t kMaxClients = 64;
constexpr Duration kClientTimeout = 5s;
constexpr int kTickMs = 100;
constexpr int kRestPerWork = 4;
constexpr Duration kShortestRest = 500us;
constexpr Duration kLongestRest = 20ms;

class Client {
 public:
  explicit Client(Descriptor socket) : socket_(std::move(socket)) {}

  // Does what can be done without waiting, and returns whether there is more to do.
  bool serve(const RequestServer::Rules& rules, const RequestServer::Handler& handler) {
    if (!answer_ && read_request(rules)) {
      if (has_hung_up()) return false;
      answer_ = handler(request_);
      deadline_ = Clock::now() + kClientTimeout;
    }
    if (answer_ && !write_answer()) return false;
    return !failed_ && Clock::now() < deadline_;
  }

  pollfd wait() const { return {.fd = socket_.get(), .events = answer_ ? kWritable : kReadable}; }

 private:
  static constexpr short kReadable = POLLIN;
  static constexpr short kWritable = POLLOUT;

  // Returns whether the request is whole.
  bool read_request(const RequestServer::Rules& rules) {
    char chunk[4096];
    ssize_t count = recv(socket_.get(), chunk, std::min(sizeof chunk, rules.max_request_bytes), 0);
    if (count > 0) request_.append(chunk, count);
    failed_ = (count < 0 && errno != EAGAIN) || (count == 0 && request_.empty()) ||
              request_.size() > rules.max_request_bytes;
    return !failed_ && count >= 0 &&
           (count == 0 || request_.find(rules.ending) != std::string::npos);
  }

  // Not merely finished sending. One that gave up waiting takes it that its request has failed.
  bool has_hung_up() const {
    pollfd state{.fd = socket_.get()};
    return poll(&state, 1, 0) == 1;
  }

  // Returns whether some is left, and can still be written.
  bool write_answer() {
    ssize_t count = send(socket_.get(), answer_->data(), answer_->size(), MSG_NOSIGNAL);
    if (count < 0) return errno == EAGAIN;
    answer_->erase(0, count);
    return !answer_->empty();
  }

  Descriptor socket_;
  Time deadline_ = Clock::now() + kClientTimeout;
  std::string request_;
  std::optional<std::string> answer_;
  bool failed_ = false;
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
  std::list<Client> clients;
  bool can_accept = true;  // false while the process is out of descriptors
  while (true) {
    std::vector<pollfd> waits{{.fd = stop_.fd(), .events = POLLIN}};
    if (can_accept) waits.push_back({.fd = listener_.get(), .events = POLLIN});
    for (const Client& client : clients) waits.push_back(client.wait());
    poll(waits.data(), waits.size(), clients.empty() && can_accept ? -1 : kTickMs);
    if (waits[0].revents != 0) return;

    Time began = Clock::now();
    Descriptor socket(accept4(listener_.get(), nullptr, nullptr, SOCK_NONBLOCK | SOCK_CLOEXEC));
    can_accept = socket || errno == EAGAIN;
    if (socket) clients.emplace_back(std::move(socket));
    if (clients.size() > kMaxClients) clients.pop_front();
    clients.remove_if([&](Client& client) { return !client.serve(rules_, handler_); });
    if (!rules_.rests) continue;
    std::this_thread::sleep_for(
        std::clamp<Duration>((Clock::now() - began) * kRestPerWork, kShortestRest, kLongestRest));
  }
}

}  // namespace abreast::admin
