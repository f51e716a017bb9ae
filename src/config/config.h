// One machine's settings. docs/configuration.md says what each means.
//
// The initial values here are the defaults. A path that was left out is empty, and any other has
// been resolved against the file's folder. To add a key, add its member here and its line in
// config.cc.
#pragma once

#include <filesystem>
#include <optional>
#include <set>
#include <string>
#include <string_view>
#include <vector>

#include "base/digest.h"
#include "base/time.h"
#include "config/socket_address.h"
#include "guest/control.h"
#include "protocol/environment/settings.h"
#include "protocol/fleet/vacancy_registry.h"
#include "protocol/wire/destination.h"

namespace abreast::config {

using Path = std::filesystem::path;

inline constexpr size_t kMaxMachineNameBytes = 31;
inline constexpr size_t kMaxOverlayId = (1 << 24) - 1;
inline constexpr size_t kMostMss = 1460;
inline constexpr size_t kLeastPathMtu = 626;  // leaves the 576 bytes that every host must take

using guest::Inject;
using replica::Mode;
enum class Reaction { kServe, kPause };
enum class Processor { kPortable, kNative };
enum class TimingProfile { kDefault, kFast };
enum class Tracking { kAuto, kLog, kScan, kCompare };

struct Machine {
  Path file;  // that these settings were read from
  std::string name;
  std::string host;  // empty if it is not known
  Path admin_socket;
  Duration spin = 200us;
  bool warm_spare = true;
};

inline constexpr size_t kAllMemoryMib = size_t{1} << 30;

struct Fleet {
  std::string name;  // empty for a pair on its own
  Path services;
  Duration grace = fleet::kDefaultGrace;
  Duration claim_timeout = fleet::kDefaultClaimTimeout;
  size_t warm_mib = kAllMemoryMib;
  // Set in a process that only keeps a warm copy, of which a spare has several. It has this admin
  // socket, and leaves the link's address alone, until its agent gives it an order.
  Path copy_socket;
};

struct Service {
  std::string name;
  wire::Ipv4Address address;
  std::string interface;
  std::optional<wire::Ipv4Address> gateway;
  std::vector<wire::Route> routes;
  Mode mode = Mode::kLockstep;
  bool both_hear = false;
  size_t mss = kMostMss;
  size_t max_frames_per_s = 0;  // 0: no limit
  Reaction when_alone = Reaction::kServe;
  Reaction when_arbiter_lost = Reaction::kServe;
};

struct Outbound {
  std::vector<wire::Destination> allow;
  std::optional<wire::Ipv4Address> gateway;
  std::optional<wire::Subnet> subnet;
};

struct Overlay {
  std::vector<wire::Ipv4Address> routers;  // empty on a flat network
  size_t id = 1;
  size_t port = 4789;
  size_t path_mtu = 1500;

  bool operator==(const Overlay&) const = default;
};

struct Link {
  SocketAddress address;
  std::optional<Duration> gather;  // by default it follows the round trip
  Duration dial_timeout = 300ms;
  Path certificate;
  Path key;
  Path authority;
};

struct Arbiter {
  std::vector<std::string> endpoints;  // at least one
  Path authority;
  Path certificate;
  Path key;
  std::string user;
  Path password_file;
  Duration touch_interval = replica::kDefaultTouchInterval;
  Duration timeout = 300ms;
};

struct Guest {
  // At least one word. A relative program name that has a slash in it is resolved like a path.
  std::vector<std::string> command;
  std::vector<std::string> environment;
  std::string user = "nobody";
  Path folder;  // empty for the one that abreast is started in
  std::vector<Path> logs;
  Inject inject = Inject::kNone;
  size_t cores = 1;
  Processor processor = Processor::kPortable;
  std::vector<std::string> hidden_features;
  Path runtime;  // empty for the one beside the program
};

struct Checkpoint {
  Duration spacing = replica::kDefaultCheckpointSpacing;
  Duration period = 2ms;
  Tracking tracking = Tracking::kAuto;
  bool verify = false;
};

struct Timing {
  TimingProfile profile = TimingProfile::kDefault;  // gives the others their defaults
  Duration heartbeat = replica::kDefaultHeartbeat;
  Duration peer_timeout = replica::kDefaultPeerTimeout;
  Duration guest_timeout = replica::kDefaultGuestTimeout;
  Duration lag_limit = replica::kDefaultLagLimit;
  Duration hold_limit = replica::kDefaultHoldLimit;
};

struct Http {
  bool enabled = true;
  std::optional<SocketAddress> address;  // by default, the first free of a few ports on loopback
};

struct Debug {
  Path capture;
};

struct Config {
  Machine machine;
  Fleet fleet;
  Service service;
  Outbound outbound;
  Link link;
  Arbiter arbiter;
  Guest guest;
  Checkpoint checkpoint;
  Timing timing;
  Debug debug;
  Overlay overlay;
  Http http;
  guest::LimitSettings limits = guest::kUsualLimits;  // their keys are in guest/limits.h

  bool in_fleet() const { return !fleet.name.empty(); }
};

// The text of a file, and where it is.
struct Source {
  std::string_view text;
  Path file;
};

// Does no I/O. Throws Error at the first mistake, naming the file and the line. Whatever the text
// leaves out is taken from `defaults`.
//
// A fleet's machine is given a `service` to lay over its own file. Without one, the service's name
// comes out empty, and only the machine's own sections are of use.
Config parse_config(const Source& machine, const std::optional<Source>& service = {},
                    Config defaults = {});

// Reads and parses the files, with the defaults that suit this machine. Paths come out absolute.
Config load_config(const Path& file, const std::string& service = {});

// Stands for the texts that load_config() would read for a fleet's `service`. Zeros if it can't.
Digest digest_of_settings(const Path& file, const std::string& service);

// The services that the fleet's folder has files for now. None if it can't be read.
std::set<std::string> list_services(const Fleet& fleet);
// Throws Error unless a fleet's machine could run each of its services.
void check_services(const Path& file);

}  // namespace abreast::config
