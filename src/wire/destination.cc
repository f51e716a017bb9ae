#include "wire/destination.h"

#include <charconv>

namespace abreast::wire {
namespace {

// Takes `separator` and a number off the end of `text`. Gives `absent` if there is no separator.
std::optional<uint32_t> take_number(std::string& text, char separator, uint32_t least,
                                    uint32_t most, uint32_t absent) {
  size_t at = text.find(separator);
  if (at == std::string::npos) return absent;
  uint32_t number = 0;
  const char* end = text.data() + text.size();
  auto [stop, error] = std::from_chars(text.data() + at + 1, end, number);
  if (error != std::errc() || stop != end || number < least || number > most) return std::nullopt;
  text.resize(at);
  return number;
}

}  // namespace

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
