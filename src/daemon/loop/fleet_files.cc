#include "daemon/loop/fleet_files.h"

#include <spdlog/spdlog.h>

#include "daemon/loop/arbiter.h"
#include "daemon/loop/settings.h"
#include "protocol/fleet/overview.h"

namespace abreast::daemon {

constexpr Duration kLookEvery = 5s;
constexpr size_t kAnyMtuBytes = 1500;

void FleetFiles::keep(io::Etcd& etcd) {
  if (Clock::now() < look_at_) return;
  look_at_ = Clock::now() + kLookEvery;
  for (const std::string& service : config::list_services(config_.fleet)) read_service(service);
  for (auto& [key, server] : servers_) {
    if (server.origin.choose("") || !server.is_kept) keep_files_of(server);
  }
  prune(etcd);
}

// A server that no file names any more stays, since a service may still be running it.
void FleetFiles::read_service(const std::string& service) {
  const Digest settings = config::digest_of_settings(file_, service);  // before it reads them
  if (settings_[service] == settings) return;
  launch::GuestProcess::Options options;
  try {
    options = guest_options(config::load_config(file_, service), kAnyMtuBytes);
  } catch (const Error&) {  // Its replica would say what is wrong.
    return;
  }
  settings_[service] = settings;
  std::vector<std::string> key = options.environment;
  key.insert(key.end(), {options.command.front(), options.runtime, options.folder});
  options.logs.clear();
  options.cores = options.max_processes = 1;
  servers_[key].options = std::move(options);
}

// A set that is removed by mistake keeps this machine from a service, so any doubt keeps them all.
void FleetFiles::prune(io::Etcd& etcd) {
  auto has_old_sets = [](const auto& entry) { return entry.second.origin.has_old_sets(); };
  if (std::ranges::none_of(servers_, has_old_sets)) return;
  const io::EtcdReply machines =
      etcd.execute({etcd_folder(config_) + fleet::kMachinesFolder, io::EtcdRequest::Kind::kList});
  const auto in_use =
      fleet::kept_files_in_use(machines.listing, config::list_services(config_.fleet));
  if (machines.outcome != io::EtcdReply::Outcome::kDone || !in_use) return;
  for (const auto& [key, server] : servers_) server.origin.prune(*in_use);
}

void FleetFiles::keep_files_of(Server& server) {
  server.is_kept = false;
  try {
    std::optional<launch::GuestProcess> guest;
    server.origin.start(guest, server.options);
    server.is_kept = server.origin.has_kept_files();
    server.failure.clear();
  } catch (const Error& error) {
    if (std::exchange(server.failure, error.what()) == error.what()) return;
    spdlog::info("Cannot keep a copy of the files of {}. {}", server.options.command.front(),
                 error.what());
  }
}

}  // namespace abreast::daemon
