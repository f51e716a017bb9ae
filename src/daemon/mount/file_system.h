// One volume as a FUSE file system: turns the kernel's requests into calls to the file server.
//
// The kernel caches no name, status or byte, and checks permissions by the status that it has just
// been given. It refuses shared mappings of such files, with ENODEV.
#pragma once

#include <memory>

#include "base/descriptor.h"
#include "protocol/mount/client.h"

namespace abreast::daemon {

class FileSystem {
 public:
  // `device` is a /dev/fuse that has been mounted. `volume` is its place in the client's kHello.
  // `client` must outlive it, and must not be used afterwards. Throws Error.
  FileSystem(Descriptor device, uint16_t volume, mount::Client& client);
  ~FileSystem();

  // Poll it for POLLIN while the client has room. -1 once an operator has unmounted the volume.
  int fd() const;
  void take_requests();

  struct State;

 private:
  std::unique_ptr<State> state_;
};

}  // namespace abreast::daemon
