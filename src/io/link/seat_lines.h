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
  // Each has its own, for good. A line delivers its messages in order and with no gap, until it
  // ends. There is no order between lines.
  using LineId = uint64_t;

  struct Listener {
    // The message is valid during the call. Either may call anything but read() and flush().
    std::function<void(LineId, const config::SocketAddress& seat, Bytes)> on_message;
    std::function<void(LineId)> on_end = [](LineId) {};
    // While this is false, a line is not read, and so its sender is held back.
    std::function<bool(LineId)> has_room = [](LineId) { return true; };
  };

  // Lines from seats that it doesn't dial, such as a newcomer, count against this too.
  static constexpr size_t kMaxLines = 64;

  // `broker` must outlive it. Throws Error.
  SeatLines(LinkBroker& broker, Lane lane, Listener listener);

  void keep_dialled(const std::vector<config::SocketAddress>& seats);

  // It stays the same until it ends.
  std::optional<LineId> line_to(const config::SocketAddress& seat) const;
  // Why the last dial failed, as a phrase. Empty if it has a line that has not stalled.
  std::string trouble_with(const config::SocketAddress& seat) const;

  // These take a line that has ended for one that drops all.
  void send(LineId id, std::initializer_list<Bytes> message);
  size_t unsent_bytes(LineId id) const;
  void end(LineId id);  // the listener hears of it from the next flush()

  // Poll it for POLLIN, but don't sleep while there is more.
  int fd() const { return epoll_.get(); }
  bool has_more() const { return has_more_; }
  void read(bool readable);
  // Returns when it is next to be called, at the latest.
  Time flush(Time now);

 private:
  struct Line {
    LineId id;
    config::SocketAddress seat;
    bool was_dialled_here;
    TlsStream stream;
    bool is_stalled = false;
    bool is_ending = false;
    bool is_held_back = false;
    uint32_t watched = 0;  // epoll's events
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
  void watch(Line& line);

  LinkBroker& broker_;
  const Lane lane_;
  const Listener listener_;
  const Descriptor epoll_;
  std::list<Line> lines_;  // the oldest first
  std::vector<Wanted> wanted_;
  LineId last_id_ = 0;
  Time look_at_{};
  bool has_more_ = false;
};

}  // namespace abreast::io
