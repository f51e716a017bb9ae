// One machine's settings. docs/configuration.md says what each means.
//
// The initial values here are the defaults. A path that was left out is empty, and any other has
// been resolved against the file's folder. To add a key, add its member here and its line in
// config.cc.
#pragma once

#include <filesystem>
#include <optional>
#include <string>
#include <string_view>
#include <vector>

#include "base/time.h"
#include "config/socket_address.h"

namespace abreast::config {

using Path = std::filesystem::path;

inline constexpr size_t kMaxMachineNameBytes = 31;

enum class Mode { kLockstep, kPeriodic, kSolo };
enum class Reaction { kServe, kPause };
enum class Inject { kNone, kStack, kAll };
enum class Tracking { kAuto, kLog, kScan, kCompare };

struct Machine {
  std::string name;
  Path admin_socket;
  Duration spin = 200us;
};

struct Service {
  std::string name;
  wire::Ipv4Address address;
  std::string interface;
  std::optional<wire::Ipv4Address> witness;
  Mode mode = Mode::kLockstep;
  size_t max_connections = 262144;
  Reaction when_alone = Reaction::kServe;
  Reaction when_arbiter_lost = Reaction::kServe;
};

struct Link {
  SocketAddress address;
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
};

struct Guest {
  // At least one word. A relative program name that has a slash in it is resolved like a path.
  std::vector<std::string> command;
  std::vector<std::string> environment;
  std::string user = "nobody";
  size_t memory_mib = 8192;
  Inject inject = Inject::kNone;
  Path runtime;  // empty for the one beside the program
};

struct Checkpoint {
  Duration spacing = 5ms;
  Duration period = 2ms;
  Tracking tracking = Tracking::kAuto;
  bool verify = false;
};

struct Timing {
  Duration heartbeat = 10ms;
  Duration peer_timeout = 100ms;
  Duration guest_timeout = 300ms;
  Duration lag_limit = 80ms;
};

struct Debug {
  Path capture;
};

struct Config {
  Machine machine;
  Service service;
  Link link;
  Arbiter arbiter;
  Guest guest;
  Checkpoint checkpoint;
  Timing timing;
  Debug debug;
};

// Does no I/O. Throws Error at the first mistake, naming `folder / file_name` and the line.
// Whatever the text leaves out is taken from `defaults`.
Config parse_config(std::string_view text, const Path& folder,
                    const Path& file_name = "abreast.toml", Config defaults = {});

// Reads and parses a file, with the defaults that suit this machine. All paths come out absolute.
Config load_config(const Path& file);

}  // namespace abreast::config
