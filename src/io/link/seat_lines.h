// A seat's connections to the other seats, on one lane. They are opened before they are needed and
// kept open, so that no handshake lies in a failover's way.
//
// A line works both ways, whoever dialled it. So a keeper on the arbiter's network needs no route
// to the replicas' link. A line that has stalled is given up only once another has been made, and
// whether it has is told by the kernel, so a seat that is only busy keeps its lines.
//
// A seat that dials names its second address, if it has one, and is then called there too. A word
// takes both paths, but the second counts only while no seat is heard by the first: a machine whose
// own port is dead is to lose the vote. A tail stays on one path while that is answered, and a new
// one takes the first.
#pragma once

#include <functional>
#include <list>
#include <map>

#include "io/link/link_broker.h"

namespace abreast::io {

// For one thread, which it never blocks.
class SeatLines {
 public:
  // The message is valid during the call, which may do anything but read() and flush().
  using Listener = std::function<void(const config::SocketAddress& seat, Bytes message)>;

  // Lines from seats that it doesn't dial, such as a newcomer, count against this too.
  static constexpr size_t kMaxLines = 64;
  static constexpr size_t kMaxSentBytes = kMaxMessageBytes - 2 * sizeof(uint64_t);

  // `broker` must outlive it. Throws Error.
  SeatLines(LinkBroker& broker, Lane lane, Listener listener);

  void keep_dialled(const std::vector<config::SocketAddress>& seats);

  // Why the last dial failed, as a phrase. Empty if it has a line that has not stalled.
  std::string trouble_with(const config::SocketAddress& seat,
                           SeatPath path = SeatPath::kFirst) const;

  // For other connections to that seat: its second address, if only that path has a sound line.
  std::string address_to_call(const std::string& seat) const;

  // Messages keep their order, and have no gap for as long as one line carries them. One is dropped
  // if there is no line, or if over `most_unsent_bytes` are waiting.
  void send(const config::SocketAddress& seat, Bytes message, size_t most_unsent_bytes = SIZE_MAX);
  uint64_t lines_ended() const { return lines_ended_; }

  // Poll it for POLLIN, but don't sleep while there is more.
  int fd() const { return epoll_.get(); }
  bool has_more() const { return has_more_; }
  void read(bool readable);
  // Returns when it is next to be called, at the latest.
  Time flush(Time now);

 private:
  // Before each message, so that one which comes twice, or late by the other path, is dropped.
  struct Serial {
    uint64_t sender = 0;  // drawn by each process
    uint64_t number = 0;
  };
  struct Line {
    config::SocketAddress seat;
    SeatPath path;
    bool was_dialled_here;
    std::optional<config::SocketAddress> second_address;
    TlsStream stream;
    Time carried_at{};
    bool is_quiet = false;
    bool is_stalled = false;
    bool is_ending = false;
    bool awaits_room = false;
  };
  struct Wanted {
    config::SocketAddress seat;
    SeatPath path;
    config::SocketAddress address;
    bool is_dialling = false;
    std::string failure;
  };

  void take_call(SeatCall call);
  void read_line(Line& line);
  void look_after_lines();
  void learn_second_addresses();
  bool has_sound_line(const config::SocketAddress& seat, SeatPath path) const;
  Line* line_in_use(const config::SocketAddress& seat, SeatPath path);
  const Wanted* find_wanted(const config::SocketAddress& seat, SeatPath path) const;
  void watch(Line& line, int operation);

  LinkBroker& broker_;
  const bool has_second_address_ = broker_.second_address().port != 0;
  const Lane lane_;
  const Listener listener_;
  const Descriptor epoll_;
  std::list<Line> lines_;  // the oldest first
  std::vector<Wanted> wanted_;
  Serial sent_;
  std::map<std::string, Serial> heard_;  // by seat, while that has a line
  uint64_t lines_ended_ = 0;
  Time now_{};  // as of the last flush()
  Time first_path_heard_at_{};
  Time look_at_{};
  bool has_more_ = false;
};

}  // namespace abreast::io
