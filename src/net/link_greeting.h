// How three connections become one link.
//
// Once TLS is up on a connection, the dialler sends a Greeting on it. When the listener has all
// three of a session, from one certificate, it answers each with an empty message. In TLS 1.3 that
// is also how the dialler learns that its own certificate was accepted.
#pragma once

#include <array>

#include "base/time.h"
#include "net/peer_link.h"
#include "net/sockets.h"

namespace abreast::net {

inline constexpr size_t kChannels = 3;  // in the order of PeerLink's members
inline constexpr Duration kSetUpTimeout = 3s;

struct Greeting {
  static constexpr std::array<char, 7> kProtocol = {'a', 'b', 'r', 'e', 'a', 's', 't'};

  std::array<char, 7> protocol = kProtocol;
  uint8_t channel = 0;
  std::array<uint8_t, 16> session{};  // random
};

inline PeerLink join_channels(TlsStream control, TlsStream stream, TlsStream bulk) {
  give_priority(control.fd());
  std::string peer_name = control.peer_name();
  return {std::move(control), std::move(stream), std::move(bulk), std::move(peer_name)};
}

}  // namespace abreast::net
