// A seat's connections to the other seats, on one lane. They are opened before they are needed and
// kept open, so that no handshake lies in a failover's way.
//
// A line works both ways, whoever dialled it. So a keeper on the arbiter's network needs no route
// to the replicas' link. A line that has stalled is given up only once another has been made, and
// whether it has is told by the kernel, so a seat that is only busy keeps its lines.
#pragma once

#include <functional>
#include <list>

#include "io/link/link_broker.h"

namespace abreast::io {

// For one thread, which it never blocks.
class SeatLines {
 public:
  // The message is valid during the call, which may do anything but read() and flush().
  using Listener = std::function<void(const config::SocketAddress& seat, Bytes message)>;

  // Lines from seats that it doesn't dial, such as a newcomer, count against this too.
  static constexpr size_t kMaxLines = 64;

  // `broker` must outlive it. Throws Error.
  SeatLines(LinkBroker& broker, Lane lane, Listener listener);

  void keep_dialled(const std::vector<config::SocketAddress>& seats);

  // Why the last dial failed, as a phrase. Empty if it has a line that has not stalled.
  std::string trouble_with(const config::SocketAddress& seat) const;

  // Messages keep their order, with no gap, for as long as one line lasts. One is dropped if there
  // is no line, or if over `most_unsent_bytes` are waiting.
  void send(const config::SocketAddress& seat, Bytes message, size_t most_unsent_bytes = SIZE_MAX);
  uint64_t lines_ended() const { return lines_ended_; }

  // Poll it for POLLIN, but don't sleep while there is more.
  int fd() const { return epoll_.get(); }
  bool has_more() const { return has_more_; }
  void read(bool readable);
  // Returns when it is next to be called, at the latest.
  Time flush(Time now);

 private:
  struct Line {
    config::SocketAddress seat;
    bool was_dialled_here;
    TlsStream stream;
    bool is_stalled = false;
    bool is_ending = false;
    bool awaits_room = false;
  };
  struct Wanted {
    config::SocketAddress seat;
    bool is_dialling = false;
    std::string failure;
  };

  void take_call(SeatCall call);
  void read_line(Line& line);
  void look_after_lines();
  bool has_sound_line(const config::SocketAddress& seat) const;
  void watch(Line& line, int operation);

  LinkBroker& broker_;
  const Lane lane_;
  const Listener listener_;
  const Descriptor epoll_;
  std::list<Line> lines_;  // the oldest first
  std::vector<Wanted> wanted_;
  uint64_t lines_ended_ = 0;
  Time look_at_{};
  bool has_more_ = false;
};

}  // namespace abreast::io
