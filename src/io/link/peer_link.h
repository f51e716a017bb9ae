#pragma once

#include <optional>
#include <string>
#include <variant>
#include <vector>

#include "io/link/tls_stream.h"

namespace abreast::io {

inline constexpr size_t kParallelStreams = 4;

// Several connections to one authenticated peer, so that nothing urgent queues behind bulk. There
// is no order between them. Any may hold messages already, so receive() before polling.
struct PeerLink {
  TlsStream control;  // its packets have a high priority
  TlsStream stream;
  TlsStream bulk;
  std::vector<TlsStream> parallel;  // for what is too much for one thread to send
};

struct Accepted {
  PeerLink link;
};

struct Dialled {
  uint64_t attempt_id = 0;
  PeerLink link;
};

struct DialFailed {
  uint64_t attempt_id = 0;
  std::string reason;  // a phrase
};

// An authenticated peer asks what this machine holds. One message on `stream` is the answer.
struct Asked {
  TlsStream stream;
};

struct Answered {
  uint64_t question_id = 0;
  std::optional<std::string> answer;
  bool nothing_listens = false;  // so the machine is up, and no replica runs there
};

// An authenticated peer's mount has dialled: see io/mount/tunnel.h.
struct Tunnelled {
  TlsStream stream;
};

struct AskedForFiles {
  TlsStream stream;
};

// To a seat's link.address, or to its link.second_address.
enum class SeatPath : uint8_t { kFirst, kSecond };

// What has come of a dial to another seat, or of one from it. Only SeatLines is given these.
struct SeatCall {
  config::SocketAddress seat;
  bool was_dialled_here = false;
  std::optional<TlsStream> stream;
  std::string failure;  // a phrase, if there is no stream
  SeatPath path = SeatPath::kFirst;
  std::optional<config::SocketAddress> second_address;  // of a seat that has dialled
};

using LinkEvent = std::variant<Accepted, Dialled, DialFailed, Asked, Answered, Tunnelled,
                               AskedForFiles, SeatCall>;

}  // namespace abreast::io
