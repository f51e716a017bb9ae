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
  for (auto& [key, server] : servers_) {
    if (server.origin.choose("")) keep_files_of(server);
  }
  for (const std::string& service : config::list_services(config_.fleet)) {
    if (services_.contains(service)) continue;
    launch::GuestProcess::Options options;
    try {
      options = guest_options(config::load_config(file_, service), kAnyMtuBytes);
    } catch (const Error&) {  // Its replica would say what is wrong.
      continue;
    }
    services_.insert(service);
    std::vector<std::string> key = options.environment;
    key.insert(key.end(), {options.command.front(), options.runtime, options.folder});
    if (servers_.contains(key)) continue;
    options.logs.clear();
    options.cores = 1;
    servers_[key].options = std::move(options);
    keep_files_of(servers_[key]);
  }
  prune(etcd);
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
  try {
    std::optional<launch::GuestProcess> guest;
    server.origin.start(guest, server.options);
  } catch (const Error& error) {
    spdlog::info("Cannot keep a copy of the files of {}. {}", server.options.command.front(),
                 error.what());
  }
}

}  // namespace abreast::daemon
