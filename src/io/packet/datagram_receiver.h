// The frames of a FrameReceiver that hold UDP, each with one datagram.
//
// Offloads merge several datagrams into one frame, and only a socket with PACKET_VNET_HDR is told
// their size. The ring doesn't ask for that, since Linux refuses such a socket the frames that it
// can't describe, and TCP must not depend on how it does so.
#pragma once

#include <optional>

#include "base/descriptor.h"
#include "io/packet/frame.h"
#include "protocol/wire/tcp.h"

namespace abreast::io {

class DatagramReceiver {
 public:
  // Throws Error. The socket is still to be filtered and bound.
  DatagramReceiver();
  const Descriptor& socket() const { return socket_; }

  std::optional<Frame> receive(Duration arrived_at);
  // Of a merged frame.
  bool has_rest() const { return !rest_.payload.empty(); }

 private:
  Frame split_off();

  Descriptor socket_;
  Buffer received_;
  Frame merged_;
  size_t datagram_bytes_ = 0;
  wire::Segment rest_;
  Buffer piece_;
};

}  // namespace abreast::io
