#include "io/mount/mount_tunnels.h"

#include <fmt/core.h>

#include <sstream>
#include <system_error>

#include "io/link/link_greeting.h"

namespace abreast::io {
namespace {

constexpr Duration kConnectsWithin = 300ms;
constexpr Duration kDialAgainAfter = 100ms;

MountTunnels::Addresses parse_addresses(Bytes bytes) {
  MountTunnels::Addresses addresses;
  std::istringstream texts(std::string(bytes.begin(), bytes.end()));
  for (std::string text; std::getline(texts, text, '\0');) addresses.insert(text);
  return addresses;
}

}  // namespace

void MountTunnels::hang_up() {
  flush();
  tunnels_.clear();
}

MountTunnels::Addresses MountTunnels::wanted() const {
  Addresses addresses = remembered_;
  for (const auto& [address, tunnel] : tunnels_)
    addresses.insert(tunnel.named.begin(), tunnel.named.end());
  addresses.insert(suggested_.begin(), suggested_.end());
  if (!has_primary()) addresses.insert(own_link_);
  return addresses;
}

bool MountTunnels::has_primary() const {
  return std::ranges::any_of(tunnels_, [](const auto& each) { return each.second.is_primary; });
}

bool MountTunnels::reaches_all() const {
  return has_primary() && std::ranges::all_of(remembered_, [&](const std::string& address) {
           const auto found = tunnels_.find(address);
           return found != tunnels_.end() && !found->second.named.empty();
         });
}

bool MountTunnels::read(Time now, const std::function<void(const wire::Segment&)>& take) {
  bool has_new_way = false;
  for (auto& [address, tunnel] : tunnels_) {
    const bool was_primary = tunnel.is_primary;
    std::string failure = tunnel.stream ? "" : connect(address, tunnel, now);
    if (tunnel.stream) failure = talk(tunnel, now, take);
    if (!failure.empty()) {
      last_failure_ = fmt::format("{}: {}", address, failure);
      tunnel = {.dial_at = now + kDialAgainAfter};
    }
    if (tunnel.is_primary) {
      remembered_ = tunnel.named;
      file_server_ = tunnel.file_server;
    }
    has_new_way |= tunnel.is_primary && !was_primary;
  }
  // One that is up stays, since its machine may be about to join, and to release.
  const Addresses addresses = wanted();
  std::erase_if(tunnels_, [&](const auto& each) {
    return !each.second.stream && !each.second.connecting && !addresses.contains(each.first);
  });
  for (const std::string& address : addresses) {
    if (auto [added, is_new] = tunnels_.try_emplace(address); is_new)
      connect(address, added->second, now);
  }
  return has_new_way;
}

std::string MountTunnels::connect(const std::string& address, Tunnel& tunnel, Time now) {
  if (!tunnel.connecting) {
    if (now < tunnel.dial_at) return "";
    tunnel.heard_at = now;
    tunnel.connecting =
        start_connecting(config::SocketAddress::parse(address).value_or(config::SocketAddress{}));
    return tunnel.connecting ? "" : std::generic_category().message(errno);
  }
  pollfd connected{.fd = tunnel.connecting.get(), .events = POLLOUT};
  if (poll(&connected, 1, 0) != 1)
    return now < tunnel.heard_at + kConnectsWithin ? "" : "there was no answer";
  if (int error = take_socket_error(connected.fd)) return std::generic_category().message(error);
  tunnel.stream.emplace(context_, std::move(tunnel.connecting), TlsStream::Side::kDialler);
  return "";
}

std::string MountTunnels::talk(Tunnel& tunnel, Time now,
                               const std::function<void(const wire::Segment&)>& take) {
  TlsStream& stream = *tunnel.stream;
  if (!tunnel.has_greeted && stream.handshake()) {
    stream.send({bytes_of(Greeting{.channel = kMountChannel})});
    tunnel.has_greeted = true;
  }
  if (tunnel.has_greeted && now >= tunnel.hello_at) {
    tunnel.hello_at = now + tunnel::kKeepaliveEvery;
    tunnel::send(stream, tunnel::Kind::kHello, bytes_of(hello_));
  }
  while (auto message = tunnel.has_greeted ? stream.receive() : std::nullopt) {
    tunnel.heard_at = now;
    Reader reader(*message);
    const auto kind = reader.take<tunnel::Kind>();
    if (kind == tunnel::Kind::kRoles) {
      const auto roles = reader.take<tunnel::Roles>();
      if (!roles || roles->version != tunnel::kVersion) return "it runs another version of Abreast";
      tunnel.is_primary = roles->is_primary != 0;
      tunnel.named = parse_addresses(reader.rest());
    } else if (kind == tunnel::Kind::kFileServer) {
      tunnel.file_server = reader.take<tunnel::FileServer>().value_or(tunnel.file_server);
    } else if (kind == tunnel::Kind::kSegment) {
      if (const auto packet = wire::parse_packet(reader.rest())) take(packet->segment);
    }
  }
  if (stream.unsent_bytes() > tunnel::kMaxUnsentBytes) return "it has stopped reading";
  return now > tunnel.heard_at + tunnel::kLongestSilence ? "it is silent" : stream.broken_reason();
}

void MountTunnels::send(const wire::Segment& segment) {
  for (auto& [address, tunnel] : tunnels_) {
    if (tunnel.is_primary && tunnel.stream) tunnel::send(*tunnel.stream, segment, packet_);
  }
}

void MountTunnels::flush() {
  for (auto& [address, tunnel] : tunnels_) {
    if (tunnel.has_greeted && tunnel.stream) tunnel.stream->flush();
  }
}

void MountTunnels::add_waits(std::vector<pollfd>& waits) const {
  for (const auto& [address, tunnel] : tunnels_) {
    if (tunnel.connecting) waits.push_back({tunnel.connecting.get(), POLLOUT});
    if (!tunnel.stream) continue;
    const int room = tunnel.stream->wants_write() ? POLLOUT : 0;
    waits.push_back({tunnel.stream->fd(), static_cast<short>(POLLIN | room)});
  }
}

}  // namespace abreast::io
