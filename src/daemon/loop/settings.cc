#include "daemon/loop/settings.h"

#define XXH_INLINE_ALL
#include <xxhash.h>

#include "base/cores.h"
#include "io/mount/mount_table.h"
#include "io/packet/interface.h"

namespace abreast::daemon {
namespace {

// Sending a whole image at each checkpoint takes far longer than any promise allows.
constexpr Duration kHoldLimitWhenVerifying = 60s;
constexpr size_t kHeaderBytes = 40;  // IP's and TCP's
constexpr size_t kMostSenderThreads = 8;

// A burst wakes them all, and they must not crowd the main loop out.
size_t affordable_senders(size_t cores) { return std::min(cores / 2, 2 + cores / 8); }

// Locally administered, and the same after a restart, but different for each machine and service.
wire::MacAddress own_mac(const config::Config& config) {
  // The address can't be the hash's seed, which a short name's last letter would cancel.
  std::string identity = config.machine.name + ' ' + config.service.address.text();
  return wire::local_mac(XXH3_64bits(identity.data(), identity.size()));
}

// The same on every machine, and different for each service.
std::optional<wire::MacAddress> shared_mac(const config::Config& config) {
  if (!config.service.both_hear) return std::nullopt;
  std::string identity = config.service.address.text();
  return wire::with_prefix(wire::kSharedMacPrefix,
                           wire::local_mac(XXH3_64bits(identity.data(), identity.size())));
}

}  // namespace

replica::Settings replica_settings(const config::Config& config) {
  const config::Service& service = config.service;
  bool periodic = service.mode == config::Mode::kPeriodic;
  replica::Settings settings{
      .name = config.machine.name,
      .host = config.machine.host,
      .link_address = config.link.address.text(),
      .runs_guest = !config.is_keeper(),
      .service_address = service.address,
      .mac = own_mac(config),
      .shared_mac = shared_mac(config),
      .probed_gateway = service.gateway,
      .replicas_are_neighbours = config.overlay.routers.empty(),
      .routes = service.routes,
      .destinations = config.outbound.allow,
      .gateway = config.outbound.gateway,
      .subnet = config.outbound.subnet,
      .local_subnets = io::machines_subnets(),
      .mode = service.mode,
      // The guests keep the limit, which may be raised as they run. This only bounds the tables.
      .max_connections = row_of(guest::Limit::kConnections).most,
      .warm_spare = config.machine.warm_spare,
      .pause_when_alone = service.when_alone == config::Reaction::kPause,
      .restarts_server = config.guest.restart,
      .pause_without_arbiter = service.when_arbiter_lost == config::Reaction::kPause,
      .stores = config.storage.is_on(),
      .logs_input = config.storage.mode == config::StorageMode::kLog,
      .logs_unread_code = config.storage.log_unread_code,
      .waits_only_for_syncs = config.storage.mode == config::StorageMode::kFsync,
      .save_beside_log_every = config.storage.checkpoint_every,
      .checkpoint_spacing = periodic ? config.checkpoint.period : config.checkpoint.spacing,
      .heartbeat = config.timing.heartbeat,
      .peer_timeout = config.timing.peer_timeout,
      .guest_timeout = config.timing.guest_timeout,
      .self_doubt = config::self_doubt(config),
      .drains_fast = config.timing.profile == config::TimingProfile::kFast,
      .max_frames_per_s = service.max_frames_per_s,
      .lag_limit = config.timing.lag_limit,
      .hold_limit = config.timing.hold_limit};
  if (service.keeper && !config.is_keeper())
    settings.seat_addresses.push_back(service.keeper->text());
  if (settings.subnet) settings.local_subnets.push_back(*settings.subnet);
  // A pair that pauses without the arbiter needs its word before the last has run out.
  settings.touch_interval = settings.pause_without_arbiter
                                ? std::min(config.arbiter.touch_interval, settings.touch_interval)
                                : config.arbiter.touch_interval;
  for (guest::Limit limit : guest::kEveryLimit) {
    if (row_of(limit).setting.empty()) continue;
    settings.least_limits.push_back(
        {.limit = static_cast<uint8_t>(limit), .only_raises = 1, .value = config.limits[limit]});
  }
  if (config.checkpoint.verify) settings.hold_limit = kHoldLimitWhenVerifying;
  return settings;
}

std::vector<launch::Volume> volumes_at(const std::vector<config::Path>& paths) {
  std::vector<launch::Volume> volumes;
  volumes.reserve(paths.size());
  for (const config::Path& path : paths)
    volumes.push_back({path, io::disk_folder_of(launch::real_volume_path(path))});
  return volumes;
}

launch::GuestProcess::Options guest_options(const config::Config& config, size_t mtu_bytes) {
  const config::Guest& guest = config.guest;
  config::Path runtime = guest.runtime;
  if (runtime.empty()) {
    runtime = std::filesystem::read_symlink("/proc/self/exe").parent_path() / "libabreast-guest.so";
  }
  return {
      .command = guest.command,
      .environment = guest.environment,
      .user = guest.user,
      .folder = guest.folder,
      .limits = config.limits,
      .logs = guest.logs,
      .volumes = volumes_at(guest.volumes),
      .inject = guest.inject,
      .reports_draws = config.storage.mode == config::StorageMode::kLog,
      .runtime = runtime,
      .service = config.service.address,
      .destinations = config.outbound.allow,
      .name_servers = config.outbound.name_servers,
      .mtu_bytes = static_cast<uint32_t>(std::min(mtu_bytes, config.service.mss + kHeaderBytes)),
      .most_mss = static_cast<uint32_t>(config.service.mss),
      .cores = guest.cores,
      .max_processes = guest.max_processes,
      .portable = guest.processor == config::Processor::kPortable,
      .hidden_features = guest.hidden_features,
      .spin = config.machine.spin};
}

io::PacketPort::Options port_options(const config::Config& config) {
  // Waking a thread that doesn't spin costs as much as sending one frame. But only a thread can
  // wait for its frames' turn.
  const size_t limit = config.service.max_frames_per_s;
  const size_t least_threads = limit > 0 || config.machine.spin > Duration{} ? 1 : 0;
  return {.mac = own_mac(config),
          .sender_threads =
              std::clamp(affordable_senders(usable_cores()), least_threads, kMostSenderThreads),
          .sender_spin = config.machine.spin,
          .max_frames_per_s = limit,
          .connections = config.limits[guest::Limit::kConnections],
          .shared_mac = shared_mac(config),
          .sends_light_load_itself = least_threads == 0};
}

}  // namespace abreast::daemon
