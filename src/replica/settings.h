#pragma once

#include <optional>
#include <string>
#include <vector>

#include "base/time.h"
#include "wire/destination.h"

namespace abreast::replica {

enum class Mode : uint8_t { kLockstep, kPeriodic, kSolo };

// The configuration and the simulator both start from these.
inline constexpr size_t kDefaultMaxConnections = 262144;
inline constexpr Duration kDefaultCheckpointSpacing = 5ms;
inline constexpr Duration kDefaultHeartbeat = 10ms;
inline constexpr Duration kDefaultPeerTimeout = 100ms;
inline constexpr Duration kDefaultGuestTimeout = 300ms;
inline constexpr Duration kDefaultLagLimit = 80ms;
inline constexpr Duration kDefaultTouchInterval = 250ms;
inline constexpr Duration kDefaultHoldLimit = 600ms;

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
  size_t max_connections = kDefaultMaxConnections;
  bool pause_when_alone = false;
  bool pause_without_arbiter = false;

  Duration checkpoint_spacing = kDefaultCheckpointSpacing;  // in periodic mode, the period
  Duration heartbeat = kDefaultHeartbeat;
  Duration peer_timeout = kDefaultPeerTimeout;
  Duration guest_timeout = kDefaultGuestTimeout;
  Duration lag_limit = kDefaultLagLimit;
  // How often each replica of a pair rewrites the record.
  Duration touch_interval = kDefaultTouchInterval;
  // How long output may wait for a backup that still answers heartbeats, before it is dropped.
  Duration hold_limit = kDefaultHoldLimit;
};

}  // namespace abreast::replica
