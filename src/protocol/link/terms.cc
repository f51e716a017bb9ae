#include "protocol/link/terms.h"

#include <fmt/format.h>

#include <bit>

namespace abreast::replica {
namespace {

constexpr const char* kAllow = "outbound.allow";
constexpr const char* kGateway = "outbound.gateway";
constexpr const char* kSubnet = "outbound.subnet";
constexpr const char* kRoutes = "service.routes";

std::string text_of(const wire::Subnet& subnet) {
  return fmt::format("{}/{}", subnet.first.text(), std::popcount(subnet.mask));
}

std::set<std::string> values_of(const Terms& terms, const std::string& key) {
  auto found = terms.find(key);
  return found != terms.end() ? found->second : std::set<std::string>{};
}

template <typename T>
std::vector<T> parse_all(const Terms& terms, const char* key) {
  std::vector<T> all;
  for (const std::string& text : values_of(terms, key)) {
    if (std::optional<T> parsed = T::parse(text)) all.push_back(*parsed);
  }
  return all;
}

template <typename T>
std::optional<T> parse_one(const Terms& terms, const char* key) {
  const std::vector<T> all = parse_all<T>(terms, key);
  return all.empty() ? std::nullopt : std::optional(all.front());
}

}  // namespace

Terms terms_of(const Settings& settings) {
  Terms terms{{"service.when_alone", {settings.pause_when_alone ? "pause" : "serve"}},
              {"service.when_arbiter_lost", {settings.pause_without_arbiter ? "pause" : "serve"}},
              {"the storage key", {settings.key_digest}},
              {kAllow, {}},
              {kGateway, {}},
              {kSubnet, {}},
              {kRoutes, {}}};
  for (const auto& [subnet, port] : settings.destinations)
    terms[kAllow].insert(text_of(subnet) + (port != 0 ? fmt::format(":{}", port) : ""));
  for (const auto& [subnet, via] : settings.routes)
    terms[kRoutes].insert(text_of(subnet) + (via ? " via " + via->text() : ""));
  if (settings.gateway) terms[kGateway].insert(settings.gateway->text());
  if (settings.subnet) terms[kSubnet].insert(text_of(*settings.subnet));
  return terms;
}

std::string differences(const Terms& ours, const Terms& theirs) {
  std::vector<std::string> keys;
  for (const auto& [key, values] : ours) {
    if (values != values_of(theirs, key)) keys.push_back(key);
  }
  return fmt::format("{}", fmt::join(keys, ", "));
}

void route_by(const Terms& terms, Settings& settings) {
  settings.destinations = parse_all<wire::Destination>(terms, kAllow);
  settings.routes = parse_all<wire::Route>(terms, kRoutes);
  settings.gateway = parse_one<wire::Ipv4Address>(terms, kGateway);
  settings.subnet = parse_one<wire::Subnet>(terms, kSubnet);
}

}  // namespace abreast::replica
