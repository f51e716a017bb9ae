// Starts connects, choosing each one's source address and port.
//
// The kernel's own search for a free port takes milliseconds once half of its range is in use, and
// that range is too small, so each worker goes round a slice of the ports that is its own.
#pragma once

#include "base/descriptor.h"
#include "load/options.h"

namespace abreast::load {

struct Call {
  Descriptor socket;  // Non-blocking.
  sockaddr_in source{};
  int error = 0;  // Set if the connect failed at once.
};

class Dialer {
 public:
  Dialer(const Options& options, uint32_t worker);

  // Tries `preferred` first, if given. Throws Error if there is no socket or port to be had.
  Call dial(const sockaddr_in* preferred);

 private:
  std::optional<Call> dial_from(const sockaddr_in& source) const;

  const Options& options_;
  uint32_t port_count_;
  uint32_t first_port_;
  uint64_t turn_;
};

}  // namespace abreast::load
