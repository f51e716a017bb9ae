// How several connections become one link.
//
// Once TLS is up on a connection, the dialler sends a Greeting on it. When the listener has all
// those of a session, from one certificate, it answers each with an empty message. In TLS 1.3 that
// is also how the dialler learns that its own certificate was accepted.
//
// A connection that greets as kQuestionChannel is no part of a link. It gets one message, and ends.
// Nor is one that greets as kMountChannel: see io/mount/tunnel.h. Nor one that greets as
// kFilesChannel: see daemon/loop/file_courier.h.
#pragma once

#include <array>

#include "base/time.h"
#include "io/link/peer_link.h"
#include "io/socket/sockets.h"

namespace abreast::io {

inline constexpr size_t kChannels = 3 + kParallelStreams;  // in the order of PeerLink's members
inline constexpr uint8_t kQuestionChannel = 0xff;
inline constexpr uint8_t kMountChannel = 0xfe;
inline constexpr uint8_t kFilesChannel = 0xfd;
inline constexpr Duration kSetUpTimeout = 3s;

struct Greeting {
  static constexpr std::array<char, 7> kProtocol = {'a', 'b', 'r', 'e', 'a', 's', 't'};

  std::array<char, 7> protocol = kProtocol;
  uint8_t channel = 0;
  std::array<uint8_t, 16> session{};  // random
};

inline PeerLink join_channels(std::vector<TlsStream> streams) {
  PeerLink link{std::move(streams[0]), std::move(streams[1]), std::move(streams[2])};
  std::move(streams.end() - kParallelStreams, streams.end(), std::back_inserter(link.parallel));
  give_priority(link.control.fd());
  return link;
}

}  // namespace abreast::io
