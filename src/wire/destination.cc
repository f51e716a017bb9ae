#include "wire/destination.h"

namespace abreast::wire {

std::optional<Subnet> Subnet::parse(const std::string& text) {
  std::string rest = text;
  auto prefix_bits = take_number(rest, '/', 0, 32, 32);
  auto first = Ipv4Address::parse(rest);
  if (!prefix_bits || !first) return std::nullopt;
  Subnet subnet{*first, static_cast<uint32_t>(UINT64_MAX << (32 - *prefix_bits))};
  if (!subnet.contains(*first)) return std::nullopt;
  return subnet;
}

std::optional<Destination> Destination::parse(const std::string& text) {
  std::string rest = text;
  auto port = take_number(rest, ':', 1, UINT16_MAX, 0);
  auto subnet = Subnet::parse(rest);
  if (!port || !subnet) return std::nullopt;
  return Destination{*subnet, static_cast<uint16_t>(*port)};
}

}  // namespace abreast::wire
