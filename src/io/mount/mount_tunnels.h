// A mount's ends of its tunnels. Either replica may release, so it keeps one to each, and sends its
// own segments to whichever is the primary. For one thread, which it never blocks.
#pragma once

#include <poll.h>

#include <functional>
#include <map>
#include <set>

#include "io/mount/tunnel.h"

namespace abreast::io {

class MountTunnels {
 public:
  using Addresses = std::set<std::string>;  // of links

  // `own_link` is this machine's, whose replica can name the others without the arbiter.
  MountTunnels(TlsContext context, std::string own_link, const tunnel::Hello& hello)
      : context_(std::move(context)), own_link_(std::move(own_link)), hello_(hello) {}

  void take_up(TlsContext context) { context_.take_up(std::move(context)); }
  // The machines that the arbiter's record names.
  void suggest(Addresses addresses) { suggested_ = std::move(addresses); }
  void hang_up();

  // Dials whom it should, and reads. Says whether segments have a new way to a primary.
  bool read(Time now, const std::function<void(const wire::Segment&)>& take);
  bool has_primary() const;
  // Whether a primary speaks, and so does each machine that it names.
  bool reaches_all() const;
  // As the last primary has said. No segment is sent before one has.
  const tunnel::FileServer& file_server() const { return file_server_; }
  void send(const wire::Segment& segment);
  void flush();
  void add_waits(std::vector<pollfd>& waits) const;
  // A phrase for why the last tunnel failed, or empty.
  const std::string& last_failure() const { return last_failure_; }

 private:
  struct Tunnel {
    Descriptor connecting;
    std::optional<TlsStream> stream;
    bool has_greeted = false;
    bool is_primary = false;
    tunnel::FileServer file_server;
    Addresses named;  // by its replica
    Time heard_at{};  // or dialled
    Time hello_at{};
    Time dial_at{};
  };

  Addresses wanted() const;
  // These two give why the tunnel has failed, or else nothing.
  std::string connect(const std::string& address, Tunnel& tunnel, Time now);
  std::string talk(Tunnel& tunnel, Time now, const std::function<void(const wire::Segment&)>& take);

  TlsContext context_;
  const std::string own_link_;
  const tunnel::Hello hello_;
  Addresses suggested_;
  Addresses remembered_;  // the last that a primary named
  std::map<std::string, Tunnel> tunnels_;
  tunnel::FileServer file_server_;
  std::string last_failure_;
  Buffer packet_;
};

}  // namespace abreast::io
