// How several connections become one link.
//
// Once TLS is up on a connection, the dialler sends a Greeting on it. When the listener has all
// those of a session, from one certificate, it answers each with an empty message. In TLS 1.3 that
// is also how the dialler learns that its own certificate was accepted.
//
// A connection that greets as kQuestionChannel is no part of a link. It gets one message, and ends.
// Nor is one that greets as kMountChannel: see io/mount/tunnel.h. Nor one that greets as
// kFilesChannel: see daemon/loop/file_courier.h. One that greets as a Lane is a line between two
// seats: see seat_lines.h. It is answered with an empty message at once.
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

// Two seats have a line of each, so that a vote never queues behind a tail.
enum class Lane : uint8_t { kMessages = 0xfc, kTails = 0xfb };
inline constexpr std::array kLanes = {Lane::kMessages, Lane::kTails};

inline bool is_known_channel(uint8_t channel) {
  return channel < kChannels || channel >= static_cast<uint8_t>(kLanes.back());
}

struct Greeting {
  static constexpr std::array<char, 7> kProtocol = {'a', 'b', 'r', 'e', 'a', 's', 't'};

  std::array<char, 7> protocol = kProtocol;
  uint8_t channel = 0;
  std::array<uint8_t, 16> session{};  // random, or for a Lane the Caller

  struct Caller {
    uint32_t host;
    uint32_t port;
    uint32_t second_host;
    uint16_t second_port;  // 0 if it has no second address
    uint16_t is_on_second_path;
  };

  static Greeting of_seat(Lane lane, SeatPath path, config::SocketAddress own,
                          config::SocketAddress second) {
    Greeting greeting{.channel = static_cast<uint8_t>(lane)};
    const Caller caller{own.host.value, own.port, second.host.value, second.port,
                        path == SeatPath::kSecond};
    std::ranges::copy(bytes_of(caller), greeting.session.begin());
    return greeting;
  }

  // From the seat that sent it, and as yet without its stream.
  SeatCall call() const {
    const Caller caller = Reader(session).take<Caller>().value_or(Caller{});
    SeatCall call{.seat = {{caller.host}, static_cast<uint16_t>(caller.port)},
                  .path = caller.is_on_second_path != 0 ? SeatPath::kSecond : SeatPath::kFirst};
    if (caller.second_port != 0) call.second_address = {{caller.second_host}, caller.second_port};
    return call;
  }
};

inline PeerLink join_channels(std::vector<TlsStream> streams) {
  PeerLink link{std::move(streams[0]), std::move(streams[1]), std::move(streams[2])};
  std::move(streams.end() - kParallelStreams, streams.end(), std::back_inserter(link.parallel));
  give_priority(link.control.fd());
  return link;
}

}  // namespace abreast::io
