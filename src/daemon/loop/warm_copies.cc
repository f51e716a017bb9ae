#include "daemon/loop/warm_copies.h"

#include <spdlog/spdlog.h>

#include <nlohmann/json.hpp>

#include "base/random.h"
#include "config/machine_memory.h"
#include "daemon/admin/admin_socket.h"
#include "daemon/loop/arbiter.h"

namespace abreast::daemon {

constexpr Duration kLookEvery = 500ms;
// The agent must get back to watching for places, however many copies have stalled.
constexpr Duration kCopyAnswersWithin = 100ms;

WarmCopies::WarmCopies(const config::Config& config, const config::Path& program,
                       const config::Path& file, const Upkeep& upkeep)
    : config_(config),
      program_(program),
      file_(file),
      upkeep_(upkeep),
      plan_(config.machine.host, config.link.address.text(), uint64_t{config.fleet.warm_mib} << 20,
            random_number()) {}

void WarmCopies::keep(io::Etcd& etcd, const std::string& replicas_service) {
  if (!config_.machine.warm_spare) return;
  const Time now = Clock::now();
  look_at_copies(now);
  const guest::Gauge memory = config::machine_memory();
  fleet::WarmingPlan::Sight sight{
      .copies = states(), .free_bytes = memory.room(), .total_bytes = memory.limit};
  if (plan_.wants_machines(now)) {
    const std::string folder = etcd_folder(config_) + fleet::kMachinesFolder;
    const io::EtcdReply reply = etcd.execute({folder, io::EtcdRequest::Kind::kList});
    if (reply.outcome == io::EtcdReply::Outcome::kDone) sight.machines = reply.listing;
    sight.services = config::list_services(config_.fleet);
    sight.services.erase(replicas_service);
  }
  const std::set<std::string> wanted = plan_.step(now, sight);
  for (const auto& [service, state] : sight.copies) {
    if (!wanted.contains(service) || copies_.at(service).has_old_settings) end(service);
  }
  for (const std::string& service : wanted) {
    if (!copies_.contains(service)) start(service, replicas_service);
  }
}

void WarmCopies::look_at_copies(Time now) {
  std::erase_if(copies_, [](const auto& entry) {
    const std::optional<std::string> ending = entry.second.process->ending();
    if (ending) spdlog::info("The copy of {} has ended. {}", entry.first, *ending);
    return ending.has_value();
  });
  for (auto& [service, copy] : copies_) {
    if (now < copy.looked_at + kLookEvery || Clock::now() > now + kCopyAnswersWithin) continue;
    copy.looked_at = now;
    copy.has_old_settings = copy.process->has_old_settings();
    try {
      const auto status =
          nlohmann::json::parse(admin::ask(copy.socket, "status", kCopyAnswersWithin));
      copy.state = status.at("spare").is_null() ? "" : status.at("spare");
    } catch (const std::exception&) {  // It is starting, or has stalled.
      copy.state.clear();
    }
  }
}

WarmCopies::Network WarmCopies::network_of(const std::string& service) const {
  const config::Config its = config::load_config(file_, service, upkeep_.credentials().settings);
  return {its.service.interface, its.overlay};
}

void WarmCopies::start(const std::string& service, const std::string& replicas_service) {
  try {
    Copy copy{.network = network_of(service)};
    const auto keep_clear_of = [&](const std::string& other_service, const Network& other) {
      if (copy.network.clashes_with(other))
        throw Error(fmt::format("Its overlay needs the interface that {}'s has.", other_service));
    };
    if (!replicas_service.empty()) keep_clear_of(replicas_service, network_of(replicas_service));
    std::set<config::Path> sockets{replicas_old_socket_};
    for (const auto& [other_service, other] : copies_) {
      sockets.insert(other.socket);
      keep_clear_of(other_service, other.network);
    }
    for (size_t number = 1; copy.socket.empty() || sockets.contains(copy.socket); ++number)
      copy.socket =
          config::Path(config_.machine.admin_socket).concat(fmt::format(".copy{}", number));
    copy.process = std::make_unique<ReplicaProcess>(program_, file_, service, upkeep_.credentials(),
                                                    copy.socket);
    copies_[service] = std::move(copy);
    spdlog::info("Keeping a copy of {}.", service);
  } catch (const Error& error) {
    spdlog::info("Cannot keep a copy of {}. {}", service, error.what());
  }
}

void WarmCopies::end(const std::string& service) {
  spdlog::info("Ending the copy of {}.", service);
  Copy copy = std::move(copies_.extract(service).mapped());
  copy.process->kill_copy();
  unlink(copy.socket.c_str());
  ending_.push_back(std::move(copy.process));
}

std::unique_ptr<ReplicaProcess> WarmCopies::make_way_for(const std::string& service) {
  const Network network = network_of(service);
  std::unique_ptr<ReplicaProcess> kept;
  // One that isn't fed has nothing worth keeping, and may have stalled.
  if (auto copy = copies_.find(service);
      copy != copies_.end() && !copy->second.state.empty() &&
      rename(copy->second.socket.c_str(), replica_socket(config_).c_str()) == 0) {
    kept = std::move(copy->second.process);
    replicas_old_socket_ = copy->second.socket;
    copies_.erase(copy);
  }
  plan_.forget(service);
  for (const auto& [other, state] : states()) {
    if (other != service && !copies_.at(other).network.clashes_with(network)) continue;
    end(other);
    plan_.forget(other);
  }
  return kept;
}

void WarmCopies::end_all() {
  while (!copies_.empty()) end(std::string(copies_.begin()->first));
  plan_.clear();
}

void WarmCopies::reap() {
  std::erase_if(ending_, [](const auto& process) { return process->ending().has_value(); });
}

fleet::Copies WarmCopies::states() const {
  fleet::Copies states;
  for (const auto& [service, copy] : copies_) states[service] = copy.state;
  return states;
}

std::set<std::string> WarmCopies::warm() const {
  std::set<std::string> services;
  for (const auto& [service, copy] : copies_) {
    if (copy.state == fleet::kWarm) services.insert(service);
  }
  return services;
}

}  // namespace abreast::daemon
