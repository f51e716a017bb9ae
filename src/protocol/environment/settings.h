#pragma once

#include <algorithm>
#include <optional>
#include <string>
#include <vector>

#include "base/time.h"
#include "protocol/wire/destination.h"
#include "protocol/wire/guest_records.h"

namespace abreast::replica {

enum class Mode : uint8_t { kLockstep, kPeriodic, kSolo };

// The configuration and the simulator both start from these.
inline constexpr size_t kDefaultMaxConnections = 262144;
inline constexpr Duration kDefaultCheckpointSpacing = 5ms;
inline constexpr Duration kDefaultHeartbeat = 10ms;
inline constexpr Duration kDefaultPeerTimeout = 100ms;
// A machine that stands still for this long keeps its place, and a takeover from one that is dead
// still comes within 200 ms.
inline constexpr Duration kLongestHiccup = 160ms;
// See Triage. A partner that is well takes over, or goes alone, well within half of this.
inline constexpr Duration kLongestSelfDoubt = 600ms;
inline constexpr Duration kDefaultGuestTimeout = 300ms;
inline constexpr Duration kDefaultLagLimit = 80ms;
inline constexpr Duration kDefaultTouchInterval = 250ms;
inline constexpr Duration kDefaultSaveBesideLogEvery = 50ms;
inline constexpr Duration kDefaultHoldLimit = 600ms;
// The profile for quiet machines, on which no thread waits more than a few milliseconds for a core.
inline constexpr Duration kFastHeartbeat = 1ms;
inline constexpr Duration kFastPeerTimeout = 18ms;
// Only a twin that runs can show so soon that a guest has hung, and is not just busy.
inline constexpr Duration fast_guest_timeout(Mode mode) {
  return mode == Mode::kLockstep ? 60ms : kDefaultGuestTimeout;
}

// See TwinsRest. Only the simulator, whose loads are small, has other values.
struct StormSettings {
  bool even_on_one_core = false;
  // A storm begins once there have been so many miscompares beyond this rate.
  double miscompares_per_second = 4000;
  double excess_miscompares = 1500;
  Duration first_rest = 2s;
  Duration longest_rest = 64s;
};

// docs/configuration.md says what each means.
struct Settings {
  std::string name;
  std::string host;
  std::string link_address;
  // Machines to call whether or not the record names them, such as a keeper that can't call back.
  std::vector<std::string> seat_addresses;
  bool runs_guest = true;  // or else this is a keeper, which only votes and keeps commits
  wire::Ipv4Address service_address;
  wire::MacAddress mac{};
  std::optional<wire::MacAddress> shared_mac;  // if both replicas are to hear: see SharedMac
  std::optional<wire::Ipv4Address> probed_gateway;
  // They can ask each other by ARP on the clients' network, as they can't on an overlay.
  bool replicas_are_neighbours = false;
  std::vector<wire::Route> routes;
  std::vector<wire::Destination> destinations;
  std::optional<wire::Ipv4Address> gateway;
  std::optional<wire::Subnet> subnet;
  std::vector<wire::Subnet> local_subnets;  // that one and the machine's own: see Ingress
  Mode mode = Mode::kLockstep;
  size_t max_connections = kDefaultMaxConnections;
  std::vector<wire::Order> least_limits;  // given to the guests on becoming the primary
  bool warm_spare = true;
  bool pause_when_alone = false;
  bool restarts_server = false;  // see config::Guest::restart
  bool pause_without_arbiter = false;
  bool stores = false;                // see StorePort
  std::string key_digest;             // tells this machine's storage key from any other
  bool logs_input = false;            // see InputLog
  bool logs_unread_code = false;      // see config::Storage
  bool waits_only_for_syncs = false;  // see SyncPoints
  Duration save_beside_log_every = kDefaultSaveBesideLogEvery;

  Duration checkpoint_spacing = kDefaultCheckpointSpacing;  // in periodic mode, the period
  Duration heartbeat = kDefaultHeartbeat;
  Duration peer_timeout = kDefaultPeerTimeout;
  Duration guest_timeout = kDefaultGuestTimeout;
  Duration self_doubt = kLongestSelfDoubt;  // see config::self_doubt()
  bool drains_fast = false;
  size_t max_frames_per_s = 0;  // a ceiling that the port sets on the pace. 0: none
  Duration lag_limit = kDefaultLagLimit;
  // How often each replica of a pair rewrites the record.
  Duration touch_interval = kDefaultTouchInterval;
  // How long output may wait for a backup that still answers heartbeats, before it is dropped.
  Duration hold_limit = kDefaultHoldLimit;
  StormSettings storm;

  // The least silence that is borne until a joiner is in the record.
  Duration joiner_timeout() const { return std::max(peer_timeout, kDefaultPeerTimeout); }
  // No replica is put out for a shorter silence, though its lease may have ended. An operator who
  // has shortened `peer_timeout` has said that the machines have no hiccups.
  Duration least_patience() const {
    return peer_timeout < kDefaultPeerTimeout ? Duration{} : kLongestHiccup + heartbeat;
  }
  // The most that `peer_timeout` grows to, as the round trip does.
  Duration longest_timeout() const { return std::max(peer_timeout, kDefaultHoldLimit); }
};

}  // namespace abreast::replica
