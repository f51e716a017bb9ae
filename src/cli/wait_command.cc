#include <fmt/format.h>

#include <thread>

#include "cli/command.h"
#include "cli/progress.h"
#include "daemon/admin/status_text.h"
#include "daemon/loop/arbiter.h"
#include "daemon/loop/fleet_status.h"
#include "daemon/loop/signs_of_life.h"

namespace abreast::cli {
namespace {

constexpr Duration kLookEvery = 100ms;
constexpr Duration kAskReplicasEvery = 400ms;  // each question costs them a handshake

// Each of these says what protection is still waiting for, if anything.
using Obstacle = std::optional<std::string>;

// A spare knows only the record, which outlives its replicas and shows none of their obstacles.
Obstacle ask_replicas(const config::Config& config, const replica::Record& record) {
  for (const replica::Member& member : {record.primary, record.backup.value()}) {
    const auto said = daemon::ask_machine(config, member.address);
    if (!said) return fmt::format("{} does not answer at {}", member.name, member.address);
    if (said->witness != member || said->record != record || !said->is_protected)
      return fmt::format("{} is not protected: see `abreast status` there", member.name);
  }
  return std::nullopt;
}

Obstacle look_at_fleet(const config::Config& config) {
  const fleet::Overview survey = daemon::survey_fleet(config);
  auto overview = nlohmann::json::parse(survey.json());
  std::vector<std::string> behind;
  std::vector<replica::Record> records;
  for (const auto& [name, pair] : overview["pairs"].items()) {
    if (!config.service.name.empty() && name != config.service.name) continue;
    if (pair["state"] == "protected") {
      records.push_back(survey.record_of(name).value());
    } else {
      behind.push_back(fmt::format("{} is {}", name, pair["state"].get<std::string>()));
    }
  }
  if (!behind.empty()) return fmt::format("{}", fmt::join(behind, ", "));
  // What a machine has said of itself outlives it by seconds.
  for (const replica::Record& record : records) {
    if (Obstacle obstacle = ask_replicas(config, record)) {
      std::this_thread::sleep_for(kAskReplicasEvery);
      return obstacle;
    }
  }
  return std::nullopt;
}

Obstacle look_at_pair(const config::Config& config) {
  nlohmann::json status = ask(config, "status");
  if (status["protected"]) return std::nullopt;
  if (status["role"] == "spare") {
    const auto record = daemon::read_record(config, daemon::kTryEachMember).record;
    if (record && record->backup) {
      Obstacle obstacle = ask_replicas(config, *record);
      if (obstacle) std::this_thread::sleep_for(kAskReplicasEvery);
      return obstacle;
    }
  }
  return admin::status_line(status);
}

void wait_until_protected(const config::Config& config, double timeout_s) {
  Progress progress;
  for (Time began = Clock::now();; std::this_thread::sleep_for(kLookEvery)) {
    Obstacle obstacle;
    try {
      obstacle = config.in_fleet() ? look_at_fleet(config) : look_at_pair(config);
    } catch (const Error& error) {
      obstacle = error.what();  // It may be about to start.
    }
    if (!obstacle) return;
    if (Clock::now() - began >= timeout_s * 1s) {
      throw Error(fmt::format("Not protected after {} s ({}).", timeout_s, *obstacle));
    }
    progress.show(*obstacle);
  }
}

}  // namespace

void add_wait_command(CLI::App& app) {
  auto timeout_s = std::make_shared<double>(std::numeric_limits<double>::infinity());
  CLI::App* wait = add_service_command(
      app, "wait", "Waits until the service has a backup in step, and shows the copy's progress",
      [=](const Target& target) {
        wait_until_protected(target.load(), *timeout_s);
        std::puts("Protected.");
      });
  wait->add_flag("--protected")
      ->description("What to wait for. In a fleet: every service, or --service")
      ->required();
  wait->add_option("--timeout", *timeout_s, "Gives up after this long, with exit status 1")
      ->check(CLI::NonNegativeNumber.description(""))
      ->type_name("SECONDS");
}

}  // namespace abreast::cli
