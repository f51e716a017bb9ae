// The sockets: one thread, level-triggered epoll, and a bounded turn for each ready connection.
#pragma once

#include <sys/epoll.h>

#include <array>
#include <string>
#include <unordered_map>

#include "authorizer/churn.h"
#include "authorizer/service.h"

namespace authorizer {

// Lives as long as the process. Throws std::system_error if it can't carry on.
class Server {
 public:
  // Starts listening. Port 0 lets the kernel choose. `churn` may be null.
  Server(uint16_t port, Service& service, Churn* churn);

  uint16_t port() const;
  [[noreturn]] void run();

 private:
  static constexpr size_t kReadBytesPerTurn = 8 << 10;
  static constexpr int kAcceptsPerTurn = 64;
  static constexpr int kEventsPerWait = 256;
  static constexpr int kAcceptRetryMs = 100;
  static constexpr size_t kMaxDiscardedBytes = 1 << 20;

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

  int wait_ms();
  void accept_connections();
  void set_accepting(bool accepting);
  void serve(int fd);
  // These return false once the connection is to be closed.
  bool take_turn(int fd, Backlog& backlog);
  bool read_and_respond(int fd, Backlog& backlog);
  bool discard_input(int fd, Backlog& backlog);
  bool watch(int operation, int fd, uint32_t event) const;

  Service& service_;
  Churn* churn_;
  int listener_;
  int epoll_;
  bool accepting_ = false;
  std::unordered_map<int, Backlog> backlogs_;
  // Shared by all connections.
  std::array<char, kLengthBytes + kMaxMessageBytes + kReadBytesPerTurn> input_{};
  std::string output_;
};

}  // namespace authorizer
