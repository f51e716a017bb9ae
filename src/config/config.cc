#include "config/config.h"

#include <fmt/format.h>
#include <net/if.h>
#include <sched.h>

#include "config/document.h"
#include "config/text_file.h"

namespace abreast::config {
namespace {

// Output may be held for 1 s, and that has to include a call to the arbiter that times out.
constexpr auto kLongestWait = 700ms;
// Linux clients resend after about 0.2, 0.6, 1.4 and 3 s. Noticing a fault, with that same call to
// the arbiter on top, has to beat the third or the stall is 3 s.
constexpr auto kLongestDetection = 1100ms;
constexpr int kLeastHeartbeatsPerTimeout = 3;
constexpr int kLeastCoresForSpinning = 8;

void read_keys(Document& file, Config& config) {
  auto& [machine, service, link, arbiter, guest, checkpoint, timing, debug] = config;

  file.required("machine.name").name(machine.name, kMaxMachineNameBytes);
  file.required("machine.admin_socket").path(machine.admin_socket);
  file.optional("machine.spin_us").duration(machine.spin, 0us, 1'000'000us);

  file.required("service.name").name(service.name, 128);
  file.required("service.address").address(service.address);
  file.required("service.interface").text(service.interface, IFNAMSIZ - 1);
  file.optional("service.witness").address(service.witness);
  file.optional("service.mode").choice(service.mode, {"lockstep", "periodic", "solo"});
  file.optional("service.max_connections").number(service.max_connections, 1, 1 << 24);
  file.optional("service.when_alone").choice(service.when_alone, {"serve", "pause"});
  file.optional("service.when_arbiter_lost").choice(service.when_arbiter_lost, {"serve", "pause"});

  file.required("link.address").address(link.address);
  file.required("link.certificate").path(link.certificate);
  file.required("link.key").path(link.key);
  file.required("link.authority").path(link.authority);

  file.required("arbiter.endpoints").texts(arbiter.endpoints);
  file.optional("arbiter.authority").path(arbiter.authority);
  file.optional("arbiter.certificate").path(arbiter.certificate);
  file.optional("arbiter.key").path(arbiter.key);
  file.optional("arbiter.user").text(arbiter.user);
  file.optional("arbiter.password_file").path(arbiter.password_file);

  file.required("guest.command").texts(guest.command);
  file.optional("guest.environment").texts(guest.environment);
  file.optional("guest.user").text(guest.user);
  file.optional("guest.memory_mib").number(guest.memory_mib, 16, 1 << 20);
  file.optional("guest.inject").choice(guest.inject, {"none", "stack", "all"});
  file.optional("guest.runtime").path(guest.runtime);

  file.optional("checkpoint.spacing_ms").duration(checkpoint.spacing, 0ms, kLongestWait);
  file.optional("checkpoint.period_ms").duration(checkpoint.period, 1ms, kLongestWait);
  file.optional("checkpoint.tracking")
      .choice(checkpoint.tracking, {"auto", "log", "scan", "compare"});
  file.optional("checkpoint.verify").flag(checkpoint.verify);

  file.optional("timing.heartbeat_ms").duration(timing.heartbeat, 1ms, kLongestWait);
  file.optional("timing.peer_timeout_ms").duration(timing.peer_timeout, 1ms, kLongestWait);
  file.optional("timing.guest_timeout_ms").duration(timing.guest_timeout, 1ms, kLongestDetection);
  file.optional("timing.lag_limit_ms").duration(timing.lag_limit, 1ms, kLongestWait);

  file.optional("debug.capture").path(debug.capture);
}

void check_service(Document& file, const Config& config) {
  const Service& service = config.service;
  file.optional("service.witness")
      .must(service.witness != service.address, "differ from service.address");
  file.optional("link.address")
      .must(config.link.address.host != service.address, "differ from service.address");
  file.optional("service.when_alone")
      .must(service.mode != Mode::kSolo || service.when_alone == Reaction::kServe,
            "be \"serve\" in solo mode, which is always alone");
}

void check_arbiter(Document& file, const Arbiter& arbiter) {
  Key endpoints = file.optional("arbiter.endpoints");
  endpoints.must(!arbiter.endpoints.empty(), "name at least one member of etcd");
  bool has_credentials =
      !arbiter.user.empty() || !arbiter.certificate.empty() || !arbiter.authority.empty();
  for (const std::string& endpoint : arbiter.endpoints) {
    bool secure = endpoint.starts_with("https://");
    endpoints.must(secure || endpoint.starts_with("http://"),
                   "each start with http:// or https://");
    endpoints.must(secure || !has_credentials,
                   "all start with https:// when a user, certificate or authority is given");
  }
  for (auto [one, other] : {std::pair{"arbiter.certificate", "arbiter.key"},
                            std::pair{"arbiter.user", "arbiter.password_file"}}) {
    if (!file.optional(one).present()) std::swap(one, other);
    Key given = file.optional(one);
    given.must(!given.present() || file.optional(other).present(),
               fmt::format("be given together with {}", other));
  }
}

void check_guest(Document& file, const Guest& guest) {
  file.optional("guest.command")
      .must(!guest.command.empty() && !guest.command[0].empty(), "start with a program");
  for (const std::string& variable : guest.environment) {
    size_t equals = variable.find('=');
    file.optional("guest.environment")
        .must(equals != 0 && equals != std::string::npos, "hold only items like \"NAME=value\"");
  }
}

void check_timing(Document& file, const Timing& timing) {
  for (auto [name, timeout] : {std::pair{"timing.peer_timeout_ms", timing.peer_timeout},
                               std::pair{"timing.guest_timeout_ms", timing.guest_timeout}}) {
    file.optional(name).must(
        timeout >= kLeastHeartbeatsPerTimeout * timing.heartbeat,
        fmt::format("be at least {} times timing.heartbeat_ms", kLeastHeartbeatsPerTimeout));
  }
  file.optional("timing.guest_timeout_ms")
      .must(timing.guest_timeout + timing.peer_timeout <= kLongestDetection,
            fmt::format("come to at most {} with timing.peer_timeout_ms, or a failover could stall "
                        "clients for over 2 s",
                        kLongestDetection.count()));
}

bool has_cores_for_spinning() {
  cpu_set_t cores;
  return sched_getaffinity(0, sizeof cores, &cores) != 0 ||
         CPU_COUNT(&cores) >= kLeastCoresForSpinning;
}

}  // namespace

Config parse_config(std::string_view text, const Path& folder, const Path& file_name,
                    Config defaults) {
  Document file(text, folder / file_name);
  Config config = std::move(defaults);
  read_keys(file, config);
  file.check_keys();
  check_service(file, config);
  check_arbiter(file, config.arbiter);
  check_guest(file, config.guest);
  check_timing(file, config.timing);

  std::string& program = config.guest.command[0];
  if (program.find('/') != std::string::npos) program = (folder / program).string();
  return config;
}

Config load_config(const Path& file) {
  std::string text = read_text_file(file, "the configuration");
  Config defaults;
  if (!has_cores_for_spinning()) defaults.machine.spin = 0us;
  return parse_config(text, std::filesystem::absolute(file).parent_path(), file.filename(),
                      defaults);
}

}  // namespace abreast::config
