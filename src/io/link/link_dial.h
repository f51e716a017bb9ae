// The dialler's half of making a link or a seat's line, or of asking a question.
#pragma once

#include <poll.h>

#include <vector>

#include "io/link/link_greeting.h"

namespace abreast::io {

class LinkDial {
 public:
  enum class Purpose { kLink, kQuestion, kSeat };

  // A `greeting` is given only for a seat's line.
  LinkDial(const TlsContext* context, config::SocketAddress address, uint64_t attempt_id, Time now,
           Duration connect_timeout, Purpose purpose = Purpose::kLink, Greeting greeting = {});

  // Does what can be done without waiting. Once it has given an event, the attempt is over.
  std::optional<LinkEvent> advance(Time now);
  void add_waits(std::vector<pollfd>& waits) const;
  Purpose purpose() const { return purpose_; }
  const Greeting& greeting() const { return greeting_; }

 private:
  struct Channel {
    Descriptor connecting;
    std::optional<TlsStream> stream;
    bool greeted = false;
    bool welcomed = false;
  };

  void fail_with(int error);
  void advance_connecting(Channel& channel, Time now);
  void advance_greeting(Channel& channel, uint8_t index);

  const TlsContext* context_;
  config::SocketAddress address_;
  uint64_t attempt_id_;
  Time started_at_;
  Duration connect_timeout_;
  Greeting greeting_;
  Purpose purpose_;
  std::vector<Channel> channels_;
  std::optional<std::string> answer_;
  bool was_refused_ = false;
  std::string failure_;
};

}  // namespace abreast::io
