#include "wire/address.h"

#include <arpa/inet.h>

namespace abreast::wire {

std::optional<Ipv4Address> Ipv4Address::parse(const std::string& dotted) {
  in_addr address{};
  if (inet_pton(AF_INET, dotted.c_str(), &address) != 1) return std::nullopt;
  return Ipv4Address{ntohl(address.s_addr)};
}

std::string Ipv4Address::text() const {
  in_addr address{htonl(value)};
  char dotted[INET_ADDRSTRLEN];
  return inet_ntop(AF_INET, &address, dotted, sizeof dotted);
}

}  // namespace abreast::wire
