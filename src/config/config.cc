#include "config/config.h"

#include <fmt/format.h>
#include <net/if.h>

#include <climits>

#include "config/document.h"

namespace abreast::config {
namespace {

// Output may be held for this long, which has to include a call to the arbiter that times out.
constexpr auto kLongestHold = 1000ms;
// Linux clients resend after about 0.2, 0.6, 1.4 and 3 s. Noticing a fault, with that same call to
// the arbiter on top, has to beat the third or the stall is 3 s.
constexpr auto kLongestTakeover = 1400ms;
// The swap, and the announcement of the address.
constexpr auto kTakeoverTakes = 80ms;
// With less, a sick replica could beat a sound one to the record.
constexpr auto kLeastSelfDoubt = 360ms;
// A longer call leaves that much less for the rest. Beyond the most, the lease that a lone primary
// has from one call would run out during the next.
constexpr auto kUsualArbiterTimeout = 300ms;
constexpr auto kLongestArbiterTimeout = 600ms;
constexpr auto kLongestWait = kLongestHold - kUsualArbiterTimeout;
constexpr auto kLongestDetection = kLongestTakeover - kUsualArbiterTimeout;
// An ACK may wait this long for a checkpoint, which clients add to their 200 ms. Their third resend
// comes after seven times the sum, and must still be within 2 s: see journal/a-long-period.md.
constexpr auto kLongestSpacing = 50ms;
constexpr int kLeastHeartbeatsPerTimeout = 3;
constexpr size_t kMaxNameBytes = 128;
constexpr Duration kTouchIntervalInFleet = 2s;

void read_keys(Document& file, Config& config) {
  auto& [machine, fleet, service, outbound, link, arbiter, guest, checkpoint, timing, debug,
         overlay, http, storage, probe, limits] = config;

  file.required("machine.name").name(machine.name, kMaxMachineNameBytes);
  file.optional("machine.host").name(machine.host, HOST_NAME_MAX);
  file.optional("machine.role").choice(machine.role, {"replica", "keeper"});
  file.required("machine.admin_socket").path(machine.admin_socket);
  file.optional("machine.warm_spare").flag(machine.warm_spare);
  file.optional("machine.spin_us").duration(machine.spin, 0us, 1'000'000us);

  bool in_fleet = file.has_section("fleet");
  file.required_if(in_fleet, "fleet.name").name(fleet.name, kMaxNameBytes);
  file.required_if(in_fleet, "fleet.services").path(fleet.services);
  file.optional("fleet.grace_ms").duration(fleet.grace, 0ms, 600'000ms);
  file.optional("fleet.warm_mib").number(fleet.warm_mib, 0, kAllMemoryMib);
  file.optional("fleet.claim_timeout_ms").duration(fleet.claim_timeout, 1000ms, 600'000ms);
  if (in_fleet) arbiter.touch_interval = kTouchIntervalInFleet;

  const bool has_service = !in_fleet || !service.name.empty();
  const bool runs_guest = has_service && !config.is_keeper();
  Key name = file.required_if(!in_fleet, "service.name");
  name.must(!in_fleet || !name.present(), "be left out in a fleet, where its file names a service");
  name.name(service.name, kMaxNameBytes);
  file.required_if(has_service, "service.address").address(service.address);
  file.required_if(runs_guest, "service.interface").text(service.interface, IFNAMSIZ - 1);
  if (Key keeper = file.optional("service.keeper"); keeper.present())
    keeper.address(service.keeper.emplace());
  file.optional("service.gateway").address(service.gateway);
  file.optional("service.routes").routes(service.routes);
  file.optional("service.mode").choice(service.mode, {"lockstep", "periodic", "solo"});
  file.optional("service.both_hear").flag(service.both_hear);
  file.optional("service.mss").number(service.mss, 256, kMostMss);
  file.optional("service.max_frames_per_s").number(service.max_frames_per_s, 10'000, 100'000'000);
  file.optional("service.when_alone").choice(service.when_alone, {"serve", "pause"});
  file.optional("service.when_arbiter_lost").choice(service.when_arbiter_lost, {"serve", "pause"});
  std::string when_overloaded = "slow";
  file.optional("service.when_overloaded").text(when_overloaded);
  file.optional("service.when_overloaded")
      .must(when_overloaded == "slow",
            "be left out: no answer leaves that only one machine holds, so a server that outruns "
            "its backup is always slowed");

  file.optional("outbound.allow").destinations(outbound.allow);
  file.optional("outbound.name_servers").addresses(outbound.name_servers);
  for (wire::Ipv4Address server : outbound.name_servers)
    outbound.allow.push_back({{server}, wire::kNameServerPort});
  file.optional("outbound.gateway").address(outbound.gateway);
  file.optional("outbound.subnet").subnet(outbound.subnet);

  file.required("link.address").address(link.address);
  if (Key second = file.optional("link.second_address"); second.present())
    second.address(link.second_address.emplace());
  if (Key gather = file.optional("link.gather_us"); gather.present()) {
    gather.duration(link.gather.emplace(), 0us, 10'000us);
  }
  file.optional("link.dial_timeout_ms").duration(link.dial_timeout, 10ms, 3000ms);
  file.required("link.certificate").path(link.certificate);
  file.required("link.key").path(link.key);
  file.required("link.authority").path(link.authority);

  file.required("arbiter.endpoints").texts(arbiter.endpoints);
  file.optional("arbiter.authority").path(arbiter.authority);
  file.optional("arbiter.certificate").path(arbiter.certificate);
  file.optional("arbiter.key").path(arbiter.key);
  file.optional("arbiter.user").text(arbiter.user);
  file.optional("arbiter.password_file").path(arbiter.password_file);
  file.optional("arbiter.touch_ms").duration(arbiter.touch_interval, 50ms, 60'000ms);
  file.optional("arbiter.timeout_ms").duration(arbiter.timeout, 10ms, kLongestArbiterTimeout);

  file.required_if(runs_guest, "guest.command").command(guest.command);
  file.optional("guest.environment").texts(guest.environment);
  file.optional("guest.user").text(guest.user);
  file.optional("guest.folder").path(guest.folder);
  file.optional("guest.volumes").paths(guest.volumes);
  file.optional("guest.logs").paths(guest.logs);
  file.optional("guest.restart").flag(guest.restart);
  file.optional("guest.inject").choice(guest.inject, {"none", "stack", "all"});
  file.optional("guest.cores").number(guest.cores, 1, guest::kMaxCores);
  file.optional("guest.max_processes").number(guest.max_processes, 1, guest::kMaxProcesses);
  file.optional("guest.processor").choice(guest.processor, {"portable", "native"});
  file.optional("guest.hidden_features").texts(guest.hidden_features);
  file.optional("guest.runtime").path(guest.runtime);

  for (guest::Limit limit : guest::kEveryLimit) {
    const guest::LimitRow& row = row_of(limit);
    if (row.setting.empty()) continue;
    file.optional(std::string(row.setting)).number(limits[limit], row.least, row.most);
  }

  file.optional("checkpoint.spacing_ms").duration(checkpoint.spacing, 0ms, kLongestSpacing);
  file.optional("checkpoint.period_ms").duration(checkpoint.period, 1ms, kLongestSpacing);
  file.optional("checkpoint.tracking")
      .choice(checkpoint.tracking, {"auto", "log", "scan", "compare"});
  file.optional("checkpoint.patch_stores").flag(checkpoint.patch_stores);
  file.optional("checkpoint.verify").flag(checkpoint.verify);

  file.optional("storage.mode").choice(storage.mode, {"none", "checkpoint", "log", "fsync"});
  file.optional("storage.folder").path(storage.folder);
  if (Key room = file.optional("storage.keeper_mib"); room.present())
    room.number(storage.keeper_mib.emplace(), 1, kAllMemoryMib);
  file.optional("storage.point_every_s").duration(storage.point_every, 1s, 86'400s);
  file.optional("storage.points_hours").duration(storage.points_age, 0h, 8760h);
  if (Key room = file.optional("storage.points_mib"); room.present())
    room.number(storage.points_mib.emplace(), 1, SIZE_MAX >> 21);
  file.optional("storage.key_file").path(storage.key_file);
  file.optional("storage.key_credential").name(storage.key_credential, kMaxNameBytes);
  file.optional("storage.key_command").command(storage.key_command);
  file.optional("storage.checkpoint_every_ms").duration(storage.checkpoint_every, 1ms, 60'000ms);
  const Key wait_for_other_disk = file.optional("storage.wait_for_other_disk_ms");
  wait_for_other_disk.must(!wait_for_other_disk.present(),
                           "be left out: only `abreast restore-record --revive` goes on without a "
                           "machine that may have later answers");
  file.optional("storage.log_unread_code").flag(storage.log_unread_code);

  file.optional("timing.profile").choice(timing.profile, {"default", "fast"});
  if (timing.profile == TimingProfile::kFast) {
    timing.heartbeat = replica::kFastHeartbeat;
    timing.peer_timeout = replica::kFastPeerTimeout;
    timing.guest_timeout = replica::fast_guest_timeout(service.mode);
  }
  file.optional("timing.heartbeat_ms").duration(timing.heartbeat, 1ms, kLongestWait);
  file.optional("timing.peer_timeout_ms").duration(timing.peer_timeout, 1ms, kLongestWait);
  file.optional("timing.guest_timeout_ms").duration(timing.guest_timeout, 1ms, kLongestDetection);
  file.optional("timing.lag_limit_ms").duration(timing.lag_limit, 1ms, kLongestWait / 2);
  file.optional("timing.hold_limit_ms").duration(timing.hold_limit, 1ms, kLongestWait);

  file.optional("probe.command").command(probe.command);
  file.optional("probe.every_s").duration(probe.every, 1s, 3600s);
  file.optional("probe.timeout_s").duration(probe.timeout, 1s, 30s);
  file.optional("probe.command")
      .must(probe.command.empty() || !config.in_fleet(), "be left out in a fleet");

  file.optional("http.enabled").flag(http.enabled);
  if (Key address = file.optional("http.address"); address.present()) {
    address.address(http.address.emplace());
  }

  file.optional("debug.capture").path(debug.capture);

  file.optional("overlay.routers").addresses(overlay.routers);
  file.optional("overlay.id").number(overlay.id, 1, kMaxOverlayId);
  file.optional("overlay.port").number(overlay.port, 1, UINT16_MAX);
  file.optional("overlay.path_mtu").number(overlay.path_mtu, kLeastPathMtu, UINT16_MAX);
}

void check_service(Document& file, const Config& config) {
  const Service& service = config.service;
  Key gateway = file.optional("service.gateway");
  gateway.must(!gateway.present() || service.gateway != service.address,
               "differ from service.address");
  file.optional("link.address")
      .must(config.link.address.host != service.address, "differ from service.address");
  file.optional("link.second_address")
      .must(!config.link.second_address || !config.in_fleet(),
            "be left out in a fleet, whose third seats are keepers");
  const Key name_servers = file.optional("outbound.name_servers");
  name_servers.must(config.outbound.name_servers.size() <= wire::kMaxNameServers,
                    "have at most 3 items");
  name_servers.must(config.outbound.allow.size() <= wire::kMaxDestinations,
                    "have at most 256 items together with outbound.allow");
  for (wire::Ipv4Address server : config.outbound.name_servers) {
    name_servers.must(wire::is_remote_host(server) && server != service.address,
                      "be other hosts, since a guest can't reach this machine's loopback");
  }
  file.optional("outbound.gateway")
      .must(config.outbound.gateway != service.address, "differ from service.address");
  file.optional("service.when_alone")
      .must(service.mode != Mode::kSolo || service.when_alone == Reaction::kServe,
            "be \"serve\" in solo mode, which is always alone");
  file.optional("service.both_hear")
      .must(!service.both_hear || service.mode == Mode::kLockstep,
            "be false unless service.mode is \"lockstep\", since no other backup is sent input");
}

void check_keeper(Document& file, const Config& config) {
  const Key keeper = file.optional("service.keeper");
  keeper.must(config.is_keeper() || config.service.keeper != config.link.address,
              "differ from link.address, since a keeper is a third machine");
  keeper.must(!keeper.present() || config.service.mode != Mode::kSolo,
              "be left out in solo mode, which has one machine");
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
    endpoints.must(endpoint.find_first_of(", ") == std::string::npos,
                   "each be one URL, in a string of its own");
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
  for (const std::string& variable : guest.environment) {
    size_t equals = variable.find('=');
    file.optional("guest.environment")
        .must(equals != 0 && equals != std::string::npos, "hold only items like \"NAME=value\"");
  }
}

void check_storage(Document& file, const Config& config) {
  int sources = 0;
  for (const char* name : {"storage.key_file", "storage.key_credential", "storage.key_command"}) {
    Key source = file.optional(name);
    source.must(!source.present() || ++sources == 1, "be left out if the key has another source");
  }
  Key mode = file.optional("storage.mode");
  mode.must(mode.present() || sources == 0, "be given together with a storage key");
  mode.must(!config.storage.is_on() || config.is_keeper() || sources == 1,
            "be \"none\" unless storage.key_file, key_credential or key_command gives a key");
  mode.must(!config.storage.is_on() || config.service.mode != Mode::kSolo,
            "be \"none\" in solo mode, which takes no checkpoints");
  mode.must(!config.storage.is_on() || !config.in_fleet(),
            "be \"none\" in a fleet, whose agents can't yet bring a service back from a disk");
}

void check_timing(Document& file, const Config& config) {
  const Timing& timing = config.timing;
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
  // A backup may stay beyond the lag limit for as long again: see replica::Controller.
  Duration longest_wait = std::max({timing.peer_timeout, 2 * timing.lag_limit, timing.hold_limit});
  Duration takeover = config.arbiter.timeout + timing.guest_timeout + timing.peer_timeout;
  file.optional("arbiter.timeout_ms")
      .must(
          config.arbiter.timeout + longest_wait <= kLongestHold && takeover <= kLongestTakeover,
          fmt::format("come to at most {} with each of the other waits, and {} with the peer's and "
                      "the guest's timeouts, or a fault could stall clients for over 2 s",
                      kLongestHold.count(), kLongestTakeover.count()));
  // A request may have waited for a whole period when the fault comes, and is lost with it.
  file.optional("checkpoint.period_ms")
      .must(
          config.service.mode != Mode::kPeriodic ||
              config.checkpoint.period + takeover <= kLongestTakeover,
          fmt::format("come to at most {} with the arbiter's, the peer's and the guest's timeouts, "
                      "or a failover could stall clients for over 2 s",
                      kLongestTakeover.count()));
  file.optional("timing.peer_timeout_ms")
      .must(
          self_doubt(config) >= kLeastSelfDoubt,
          fmt::format("come to at most {} with two heartbeats, arbiter.timeout_ms and any period, "
                      "or a failover could stall clients for over 2 s",
                      (kLongestTakeover - kTakeoverTakes - kLeastSelfDoubt).count()));
}

}  // namespace

Duration self_doubt(const Config& config) {
  const Duration period =
      config.service.mode == Mode::kPeriodic ? config.checkpoint.period : Duration{};
  const replica::Settings pair{.heartbeat = config.timing.heartbeat,
                               .peer_timeout = config.timing.peer_timeout};
  const Duration silence = std::max(pair.peer_timeout, pair.least_patience()) + 2 * pair.heartbeat;
  return std::min<Duration>(
      kLongestTakeover - kTakeoverTakes - config.arbiter.timeout - period - silence,
      replica::kLongestSelfDoubt);
}

Config parse_config(const Source& machine, const std::optional<Source>& service, Config defaults) {
  Document file(machine);
  Config config = std::move(defaults);
  config.machine.file = machine.file;
  config.machine.text = machine.text;
  if (service) {
    file.lay_over(*service, {"service", "overlay", "guest", "checkpoint", "timing", "outbound"});
    config.service.name = service->file.stem();
  }
  read_keys(file, config);
  file.check_keys();
  check_service(file, config);
  check_keeper(file, config);
  check_arbiter(file, config.arbiter);
  check_guest(file, config.guest);
  check_storage(file, config);
  check_timing(file, config);
  if (config.is_keeper()) config.guest = {};  // so that a replica's file can be its pattern
  return config;
}

}  // namespace abreast::config
