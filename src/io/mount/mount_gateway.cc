#include "io/mount/mount_gateway.h"

#include <sys/epoll.h>

#include "base/error.h"
#include "protocol/wire/mount_address.h"

namespace abreast::io {
namespace {

// So that no mount can keep the loop from its clients.
constexpr size_t kMaxMessagesAtOnce = 32;
constexpr size_t kMaxFlushBytes = 128 << 10;
// Far less than the silence for which the file server takes a mount's locks.
constexpr Duration kVouchAfter = 100ms;

Buffer addresses_in(const replica::Record& record) {
  std::string text = record.primary.address + '\0';
  if (record.backup) text += record.backup->address + '\0';
  return {text.begin(), text.end()};
}

}  // namespace

MountGateway::MountGateway(std::string machine, wire::Ipv4Address service)
    : machine_(std::move(machine)),
      service_(service),
      epoll_(or_throw(epoll_create1(EPOLL_CLOEXEC), "create an epoll")) {}

void MountGateway::adopt(TlsStream stream, Time now) {
  if (tunnels_.size() == kMaxTunnels) return;
  watch(tunnels_.emplace_back(Tunnel{std::move(stream), now}), EPOLL_CTL_ADD);
  has_more_ = true;
}

// Should this fail, the tunnel seems silent, and its mount dials again.
void MountGateway::watch(Tunnel& tunnel, int operation) {
  epoll_event event{.events = EPOLLIN | (tunnel.awaits_room ? uint32_t{EPOLLOUT} : 0)};
  epoll_ctl(epoll_.get(), operation, tunnel.stream.fd(), &event);
}

// A mount of another version is told the roles all the same, and so learns this one's.
void MountGateway::take_hello(Tunnel& tunnel, Bytes message, Time now) const {
  const auto hello = Reader(message).take<tunnel::Hello>();
  if (hello && hello->version == tunnel::kVersion) {
    tunnel.is_astray = hello->service != service_;
    if (tunnel.is_astray) return;
    tunnel.mount = hello->mount;
  }
  if (tunnel.tell_at == Time::max()) tunnel.tell_at = now;
}

// The file server takes the locks of a mount that is silent, and so does its twin. But a primary
// that doesn't hear its backup either may be the one at fault. So until the record says who is, it
// repeats each mount's last sign of life.
void MountGateway::vouch_if_deaf(Time now, const std::function<void(const wire::Packet&)>& take) {
  if (now < std::max(partner_heard_at_, vouched_at_) + kVouchAfter) return;
  vouched_at_ = now;
  if (!told_ || !told_->backup || told_->primary.name != machine_) return;
  for (const Tunnel& tunnel : tunnels_) {
    if (const auto packet = wire::parse_packet(tunnel.sign_of_life)) take(*packet);
  }
}

bool MountGateway::read(bool readable, Time now,
                        const std::function<void(const wire::Packet&)>& take) {
  vouch_if_deaf(now, take);
  if (!std::exchange(has_more_, false) && !readable) return false;
  bool traffic = false;
  for (Tunnel& tunnel : tunnels_) {
    size_t count = 0;
    for (std::optional<Bytes> message;
         count < kMaxMessagesAtOnce && (message = tunnel.stream.receive()); ++count) {
      tunnel.heard_at = now;
      Reader reader(*message);
      const auto kind = reader.take<tunnel::Kind>();
      if (kind == tunnel::Kind::kHello) {
        take_hello(tunnel, reader.rest(), now);
      } else if (kind == tunnel::Kind::kSegment && wire::is_mount(tunnel.mount)) {
        const auto packet = wire::parse_packet(reader.rest());
        if (!packet || packet->segment.source != tunnel.mount) continue;
        const bool is_sign = wire::is_sign_of_life(packet->segment);
        if (is_sign) tunnel.sign_of_life.assign(packet->bytes.begin(), packet->bytes.end());
        traffic |= !is_sign;
        take(*packet);
      }
    }
    has_more_ |= count == kMaxMessagesAtOnce;
  }
  return traffic;
}

void MountGateway::send(const wire::Segment& segment) {
  for (Tunnel& tunnel : tunnels_) {
    if (tunnel.mount == segment.destination &&
        tunnel.stream.unsent_bytes() < tunnel::kMaxUnsentBytes) {
      tunnel::send(tunnel.stream, segment, packet_);
    }
  }
}

void MountGateway::flush(const replica::Record* record, Time now, tunnel::FileServer file_server) {
  if (tunnels_.empty()) return;
  const bool is_news = record != nullptr ? told_ != *record : told_.has_value();
  if (is_news) told_ = record != nullptr ? std::optional(*record) : std::nullopt;
  for (Tunnel& tunnel : tunnels_) {
    if ((is_news && wire::is_mount(tunnel.mount)) || now >= tunnel.tell_at) {
      tunnel.tell_at = now + tunnel::kKeepaliveEvery;
      tunnel::send(tunnel.stream, tunnel::Kind::kFileServer, bytes_of(file_server));
      const tunnel::Roles roles{.is_primary = told_ && told_->primary.name == machine_};
      tunnel::send(tunnel.stream, tunnel::Kind::kRoles, bytes_of(roles),
                   told_ ? addresses_in(*told_) : Buffer());
    }
    tunnel.stream.flush(kMaxFlushBytes);
    const bool awaits_room = tunnel.stream.wants_write();
    if (std::exchange(tunnel.awaits_room, awaits_room) != awaits_room) watch(tunnel, EPOLL_CTL_MOD);
  }
  std::erase_if(tunnels_, [&](Tunnel& tunnel) {
    const bool ends = tunnel.is_astray || tunnel.stream.broken() ||
                      now > tunnel.heard_at + tunnel::kLongestSilence;
    if (ends) watch(tunnel, EPOLL_CTL_DEL);
    return ends;
  });
}

}  // namespace abreast::io
