// An operator's own client, in a network of its own that leads only to the guest on trial.
#pragma once

#include <sys/types.h>

#include <optional>
#include <string>

#include "base/bytes.h"
#include "base/descriptor.h"
#include "protocol/wire/address.h"

namespace abreast::doctor {

inline constexpr wire::Ipv4Address kClientAddress = {0xc0000201};  // 192.0.2.1, kept for examples

class Client {
 public:
  // Has a shell run `command`, with the service's address and port in HOST and PORT. Its output
  // goes to standard error. Throws Error if the network can't be made.
  Client(const std::string& command, wire::Ipv4Address service, uint16_t port);
  // Kills its whole process group.
  ~Client();
  Client(const Client&) = delete;
  Client& operator=(const Client&) = delete;

  // As a shell shows it. Nothing while it runs.
  std::optional<int> exit_status() const;

  // These pass IPv4 packets, and never wait. The first is empty if there is none, and is valid
  // until the next call.
  Bytes read();
  void write(Bytes packet) const;
  int fd() const { return tunnel_.get(); }

 private:
  Descriptor tunnel_;
  pid_t pid_ = 0;
  Buffer packet_ = Buffer(UINT16_MAX);
};

}  // namespace abreast::doctor
