// A replica's ends of the mounts' tunnels. For the main loop, which it never blocks.
#pragma once

#include <functional>
#include <list>

#include "base/time.h"
#include "io/mount/tunnel.h"
#include "protocol/membership/record.h"

namespace abreast::io {

class MountGateway {
 public:
  // Throws Error.
  MountGateway(std::string machine, wire::Ipv4Address service);

  // For a connection that has greeted as kMountChannel.
  void adopt(TlsStream stream, Time now);

  // Poll it for POLLIN, but don't sleep while there is more.
  int fd() const { return epoll_.get(); }
  bool has_more() const { return has_more_; }
  // Says whether there were any segments, other than signs of life.
  bool read(bool readable, Time now, const std::function<void(const wire::Packet&)>& take);

  void note_partner_heard(Time now) { partner_heard_at_ = now; }

  // It is dropped if its mount has no tunnel here, or has stopped reading.
  void send(const wire::Segment& segment);
  // `record` is what the replica knows, if anything.
  void flush(const replica::Record* record, Time now, tunnel::FileServer file_server = {});

 private:
  static constexpr size_t kMaxTunnels = 256;

  struct Tunnel {
    TlsStream stream;
    Time heard_at;
    Time tell_at = Time::max();
    wire::Ipv4Address mount{};  // until its Hello, none
    bool is_astray = false;     // it is for another service
    bool awaits_room = false;
    Buffer sign_of_life{};  // the last
  };

  void take_hello(Tunnel& tunnel, Bytes message, Time now) const;
  void vouch_if_deaf(Time now, const std::function<void(const wire::Packet&)>& take);
  void watch(Tunnel& tunnel, int operation);

  const std::string machine_;
  const wire::Ipv4Address service_;
  const Descriptor epoll_;
  std::list<Tunnel> tunnels_;
  std::optional<replica::Record> told_;
  Time partner_heard_at_{};
  Time vouched_at_{};
  bool has_more_ = false;
  Buffer packet_;
};

}  // namespace abreast::io
