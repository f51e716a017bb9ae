#include "daemon/loop/fleet_keeper_loop.h"

#include <spdlog/spdlog.h>

#include <nlohmann/json.hpp>

#include "daemon/admin/status_json.h"
#include "daemon/loop/stop_signal.h"

namespace abreast::daemon {

constexpr Duration kReadFilesEvery = 250ms;

FleetKeeperLoop::FleetKeeperLoop(const config::Config& config)
    : config_(config),
      admin_(config.machine.admin_socket, [this](auto command) { return answer(command); }),
      web_(admin::serve_web(config.http, [this](auto command) { return answer(command); })) {}

KeeperEnding FleetKeeperLoop::run() {
  for (const StopSignal stop;; std::this_thread::sleep_for(kReadFilesEvery)) {
    const bool is_leaving = stop.received();
    follow_files(is_leaving);
    if (is_leaving && seats().empty()) return KeeperEnding::kLeft;
  }
}

FleetKeeperLoop::Seats FleetKeeperLoop::seats() const {
  const std::lock_guard lock(mutex_);
  return seats_;
}

bool FleetKeeperLoop::is_stuck() const {
  return std::ranges::any_of(seats(),
                             [](const auto& seat) { return seat.second->loop.is_stuck(); });
}

// Throws Error if the service's file has a mistake.
std::optional<config::Config> FleetKeeperLoop::settings_for(const std::string& service) const {
  config::Config config = config::load_config(config_.machine.file, service, config_.machine.text);
  const std::optional<config::SocketAddress> own = config.service.keeper;
  if (!own || own->host != config_.link.address.host) return std::nullopt;
  config.link.address = *own;
  config.machine.admin_socket += "." + service;
  config.http.enabled = false;
  return config;
}

// One service's trouble never disturbs another's seat, and a mistake in its file not even its own.
void FleetKeeperLoop::follow_files(bool is_leaving) {
  Seats next = seats();
  std::vector<std::string> troubles;
  const std::set<std::string> listed = config::list_services(config_.fleet);
  std::set<std::string> services = listed;
  for (const auto& [service, seat] : next) services.insert(service);
  for (const std::string& service : services) {
    try {
      const std::shared_ptr<Seat> seat = next.contains(service) ? next.at(service) : nullptr;
      if (seat && seat->ending.wait_for(0s) == std::future_status::ready) {
        next.erase(service);
        seat->ending.get();
        continue;
      }
      auto wanted = is_leaving || !listed.contains(service) ? std::nullopt : settings_for(service);
      if (!seat && wanted) next.emplace(service, std::make_shared<Seat>(std::move(*wanted)));
      if (seat && (!wanted || wanted->link.address != seat->config.link.address))
        seat->loop.leave();
    } catch (const std::exception& error) {
      troubles.push_back(fmt::format("The seat of {}: {}", service, error.what()));
      if (std::ranges::count(troubles_, troubles.back()) == 0) spdlog::warn(troubles.back());
    }
  }
  const std::lock_guard lock(mutex_);
  seats_.swap(next);
  troubles_ = std::move(troubles);
}

// The machine's status is a keeper's of no service. It sums up its seats, so that the alerts see
// them, and has the status of each.
std::string FleetKeeperLoop::answer(std::string_view command) const {
  if (command != "status" && command != "measures") throw Error(admin::kNotOnKeeper);
  admin::MachineStatus machine{.name = config_.machine.name};
  {
    const std::lock_guard lock(mutex_);
    machine.advice = troubles_;
  }
  auto keeps = nlohmann::json::object();
  std::string state = "idle";
  for (const auto& [service, seat] : seats()) {
    const auto& its = keeps[service] = nlohmann::json::parse(seat->loop.ask("status"));
    for (const std::string advice : its.at("advice")) {
      if (std::ranges::count(machine.advice, advice) == 0) machine.advice.push_back(advice);
    }
    const auto& keeping = its.at("keeping");
    if (state != "failing" && keeping.at("state") != "idle") state = keeping.at("state");
    machine.keeping.stored_bytes += keeping.at("stored_bytes").get<uint64_t>();
    machine.keeping.written_bytes += keeping.at("written_bytes_total").get<uint64_t>();
    machine.keeping_limit_bytes = keeping.at("limit_bytes");
    if (const std::string note = keeping.at("note"); !note.empty())
      machine.keeping.trouble = fmt::format("For {}: {}", service, note);
  }
  auto status = nlohmann::json::parse(admin::status_json({.role = "keeper"}, machine));
  status["keeping"]["state"] = state;
  status["keeps"] = std::move(keeps);
  return status.dump();
}

}  // namespace abreast::daemon
