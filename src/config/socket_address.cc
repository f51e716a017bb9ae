#include "config/socket_address.h"

#include <charconv>

namespace abreast::config {

std::optional<SocketAddress> SocketAddress::parse(std::string_view text) {
  size_t colon = text.find(':');
  if (colon == std::string_view::npos) return std::nullopt;
  auto host = wire::Ipv4Address::parse(std::string(text.substr(0, colon)));
  uint16_t port = 0;
  const char* end = text.data() + text.size();
  auto [stop, error] = std::from_chars(text.data() + colon + 1, end, port);
  if (!host || error != std::errc{} || stop != end || port == 0) return std::nullopt;
  return SocketAddress{*host, port};
}

std::string SocketAddress::text() const { return host.text() + ":" + std::to_string(port); }

}  // namespace abreast::config
