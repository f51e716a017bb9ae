#include "daemon/loop/second_address.h"

#include <netdb.h>
#include <spdlog/spdlog.h>

#include <memory>
#include <regex>

#include "base/error.h"
#include "io/socket/sockets.h"

namespace abreast::daemon {

// Connecting a UDP socket chooses a route, and sends nothing.
static std::optional<wire::Ipv4Address> own_host_towards(const std::string& url) {
  std::smatch parts;
  if (!std::regex_search(url, parts, std::regex("://([^:/]+)"))) return std::nullopt;
  const addrinfo wanted{.ai_family = AF_INET, .ai_socktype = SOCK_DGRAM};
  addrinfo* found = nullptr;
  if (getaddrinfo(parts.str(1).c_str(), "1", &wanted, &found) != 0) return std::nullopt;
  const std::unique_ptr<addrinfo, decltype(&freeaddrinfo)> owner(found, freeaddrinfo);
  const Descriptor probe(socket(AF_INET, SOCK_DGRAM | SOCK_CLOEXEC, 0));
  if (connect(probe.get(), found->ai_addr, found->ai_addrlen) != 0) return std::nullopt;
  return io::local_address(probe).host;
}

config::Link with_second_address(const config::Config& config) {
  config::Link link = config.link;
  if (link.second_address || config.service.keeper || config.is_keeper() || config.in_fleet() ||
      config.service.mode == config::Mode::kSolo)
    return link;
  for (const std::string& endpoint : config.arbiter.endpoints) {
    const std::optional<wire::Ipv4Address> host = own_host_towards(endpoint);
    if (!host || *host == link.address.host || !wire::is_remote_host(*host)) continue;
    try {
      link.second_address = io::local_address(io::listen_on({*host, link.address.port}));
    } catch (const Error& error) {  // Another service's replica may have that port.
      spdlog::warn("{} Set link.second_address.", error.what());
    }
    break;
  }
  return link;
}

}  // namespace abreast::daemon
