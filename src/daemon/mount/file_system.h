// One volume as a FUSE file system: turns the kernel's requests into calls to the file server.
//
// The kernel caches no name or status, and bytes only as read_hook.h and cache_watch.h say. It
// checks permissions by the status that it has just been given. It refuses shared mappings of such
// files, with ENODEV.
#pragma once

#include <filesystem>
#include <memory>

#include "base/descriptor.h"
#include "io/mount/mount_table.h"
#include "io/mount/tunnel.h"
#include "protocol/mount/client.h"

namespace abreast::daemon {

class FileSystem {
 public:
  // `device` is a /dev/fuse that is mounted at `path`, as `id`. `volume` is its place in the
  // client's kHello. `client` and `file_server` must outlive it, and the first must not be used
  // afterwards. Throws Error.
  FileSystem(Descriptor device, const std::filesystem::path& path, io::MountId id, uint16_t volume,
             mount::Client& client, const io::tunnel::FileServer& file_server);
  ~FileSystem();

  // Poll it for POLLIN while the client has room. -1 once an operator has unmounted the volume.
  int fd() const;
  void take_requests();
  // Makes the calls that other threads have prepared. Says whether to call it again soon.
  bool advance();

  struct State;

 private:
  std::unique_ptr<State> state_;
};

}  // namespace abreast::daemon
