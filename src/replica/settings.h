#pragma once

#include <optional>
#include <string>
#include <vector>

#include "base/time.h"
#include "wire/destination.h"

namespace abreast::replica {

enum class Mode : uint8_t { kLockstep, kPeriodic, kSolo };

// docs/configuration.md says what each means.
struct Settings {
  std::string name;
  std::string host;
  std::string link_address;
  wire::Ipv4Address service_address;
  wire::MacAddress mac{};
  std::optional<wire::Ipv4Address> witness;
  std::vector<wire::Destination> destinations;
  std::optional<wire::Ipv4Address> gateway;
  std::optional<wire::Subnet> subnet;
  Mode mode = Mode::kLockstep;
  size_t max_connections = 262144;
  bool pause_when_alone = false;
  bool pause_without_arbiter = false;

  Duration checkpoint_spacing = 5ms;  // in periodic mode, the period
  Duration heartbeat = 10ms;
  Duration peer_timeout = 100ms;
  Duration guest_timeout = 300ms;
  Duration lag_limit = 80ms;
  Duration touch_interval = 250ms;  // how often each replica of a pair rewrites the record
  // How long output may wait for a backup that still answers heartbeats, before it is dropped.
  Duration hold_limit = 600ms;
};

}  // namespace abreast::replica
