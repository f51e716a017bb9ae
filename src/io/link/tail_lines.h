// The lines by which tails go to keepers and come back, with the thread that encrypts them.
#pragma once

#include "io/link/seat_lines.h"

namespace abreast::io {

// Seats are named by the text of their addresses.
class TailLines {
 public:
  using Listener = std::function<void(const std::string& seat, Buffer message)>;

  // `broker` must outlive it. Throws Error.
  explicit TailLines(LinkBroker& broker);
  ~TailLines() { stop(); }

  // `listener` is called on the thread from now until stop() has returned.
  void start(Listener listener);
  void stop();

  // For any thread, and as SeatLines does. Nothing here bounds what waits: its sender must.
  void keep_dialled(std::vector<config::SocketAddress> seats) { wanted_.post(std::move(seats)); }
  void send(const std::string& seat, Buffer message);

 private:
  void run(const std::stop_token& stop);

  const Doorbell wakeup_;
  Mailbox<std::vector<config::SocketAddress>> wanted_{SIZE_MAX, &wakeup_};
  Mailbox<std::pair<config::SocketAddress, Buffer>> outgoing_{SIZE_MAX, &wakeup_};
  Listener listener_;
  SeatLines lines_;  // the thread's
  std::jthread thread_;
};

}  // namespace abreast::io
