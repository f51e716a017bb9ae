#include "config/socket_address.h"

namespace abreast::config {

std::optional<SocketAddress> SocketAddress::parse(std::string_view text) {
  std::string rest(text);
  auto port = wire::take_number(rest, ':', 1, UINT16_MAX);
  auto host = wire::Ipv4Address::parse(rest);
  if (!port || !host) return std::nullopt;
  return SocketAddress{*host, static_cast<uint16_t>(*port)};
}

std::string SocketAddress::text() const { return host.text() + ":" + std::to_string(port); }

}  // namespace abreast::config
