// A tunnel carries a mount's segments to one machine's replica and back: see wire/mount_address.h.
//
// The mount dials the machine's link, shows the same certificate as a replica would, and greets as
// kMountChannel. Each message then begins with one of these kinds.
#pragma once

#include "base/time.h"
#include "io/link/tls_stream.h"
#include "protocol/wire/tcp.h"

namespace abreast::io::tunnel {

// Numbered for good. One that is not known is ignored.
enum class Kind : uint8_t {
  kHello = 1,    // from the mount: a Hello, first of all and then as a keepalive
  kRoles = 2,    // from the replica, likewise: Roles, and link addresses that each end with a zero
  kSegment = 3,  // an IPv4 packet
  kFileServer = 4,  // from the replica, before each kRoles: FileServer
};

inline constexpr uint32_t kVersion = 1;
inline constexpr Duration kKeepaliveEvery = 250ms;
// Either end gives up a tunnel that has been silent for so long.
inline constexpr Duration kLongestSilence = 3s;
// With so much unsent, the mount gives the tunnel up, and the replica drops further segments.
inline constexpr size_t kMaxUnsentBytes = 2 << 20;

struct Hello {
  uint32_t version = kVersion;
  wire::Ipv4Address mount;
  wire::Ipv4Address service;  // in a fleet, the machine may have gone on to another
};

// The addresses are those of the machines in the record, as far as the replica knows.
struct Roles {
  uint32_t version = kVersion;
  uint32_t is_primary = 0;
};

// What the runtime of the replica's guest can do. An earlier replica doesn't say.
struct FileServer {
  uint32_t heeds_conditions_of_writes = 1;  // see wire::FileCall
};

inline void send(TlsStream& stream, Kind kind, Bytes first, Bytes second = {}) {
  stream.send({bytes_of(kind), first, second});
}

inline void send(TlsStream& stream, const wire::Segment& segment, Buffer& scratch) {
  scratch.clear();
  wire::append_packet(scratch, segment);
  send(stream, Kind::kSegment, scratch);
}

}  // namespace abreast::io::tunnel
