// One thread's sockets: level-triggered epoll, and a bounded turn for each ready connection.
// The first thread's Server also listens, and deals new connections out to all of them in turn.
#pragma once

#include <sys/epoll.h>

#include <array>
#include <mutex>
#include <string>
#include <unordered_map>
#include <vector>

#include "authorizer/churn.h"
#include "authorizer/service.h"

namespace authorizer {

// Lives as long as the process. Throws std::system_error if it can't carry on.
class Server {
 public:
  // What a turn left undone. Usually there is nothing, and the connection is only its descriptor.
  struct Backlog {
    std::string input;   // At most one read and part of a message.
    std::string output;  // At most one turn's.
    Download download;
    Service::Next next = Service::Next::kRead;
    uint32_t awaited_event = EPOLLIN;
    size_t discarded_bytes = 0;

    bool empty() const { return input.empty() && output.empty() && next == Service::Next::kRead; }
  };

  struct Connection {
    int fd;
    Backlog backlog;
  };

  // Starts listening, unless the last build's `listener` has that port. That may be -1. Port 0 lets
  // the kernel choose. `churn` may be null.
  Server(uint16_t port, int listener, Service& service, Churn* churn);
  // Serves a share of the connections that `listening` accepts. Neither may be running yet.
  explicit Server(Server* listening);

  uint16_t port() const;
  // Returns once `stop` is readable. That may be -1.
  void run(int stop);

  // These two are for the one that listens, and concern all. None may be running.
  void adopt(Connection connection);
  std::vector<Connection> connections() const;
  int listener() const { return listener_; }

 private:
  static constexpr size_t kReadBytesPerTurn = 8 << 10;
  static constexpr int kAcceptsPerTurn = 64;
  static constexpr int kEventsPerWait = 256;
  static constexpr int kAcceptRetryMs = 100;
  static constexpr size_t kMaxDiscardedBytes = 1 << 20;

  bool is_resting() const { return listener_ >= 0 && !accepting_; }
  int wait_ms();
  void accept_connections();
  Server* deal(int fd, uint32_t event);
  void close_connection(int fd);
  void set_accepting(bool accepting);
  void serve(int fd);
  // These return false once the connection is to be closed.
  bool take_turn(int fd, Backlog& backlog);
  bool read_and_respond(int fd, Backlog& backlog);
  bool discard_input(int fd, Backlog& backlog);
  bool watch(int operation, int fd, uint32_t event) const;

  Service& service_;
  Churn* churn_ = nullptr;
  int listener_ = -1;
  int epoll_;
  std::vector<Server*> takers_ = {this};  // of the connections that this one accepts
  size_t accepted_ = 0;
  Server& listening_ = *this;
  std::mutex open_lock_;
  std::vector<bool> is_open_;  // by descriptor, of all that this one has dealt out
  bool accepting_ = false;
  std::unordered_map<int, Backlog> backlogs_;
  // Shared by all of its connections.
  std::array<char, kLengthBytes + kMaxMessageBytes + kReadBytesPerTurn> input_{};
  std::string output_;
};

}  // namespace authorizer
