#include "cli/fleet_revival.h"

#include <fmt/core.h>

#include <thread>

#include "cli/command.h"
#include "daemon/loop/fleet_agent_loop.h"
#include "daemon/loop/signs_of_life.h"

namespace abreast::cli {

constexpr Duration kLookEvery = 100ms;
constexpr Duration kKeeperIsHeardWithin = 10s;

void revive_on_spare(const config::Config& config, const std::function<void()>& restore) {
  const std::string call = daemon::kCallToRevive + config.service.name;
  ask(config, call);
  // The operator may take any time to confirm.
  const std::jthread caller([&](const std::stop_token& stop) {
    for (; !stop.stop_requested(); std::this_thread::sleep_for(kLookEvery)) {
      try {
        ask(config, call);
      } catch (const Error&) {  // The next question below meets the same.
      }
    }
  });
  for (const Time deadline = Clock::now() + kKeeperIsHeardWithin; Clock::now() < deadline;) {
    const auto own = daemon::ask_machine(config, config.link.address.text());
    if (own && own->service_address == config.service.address.value && own->recoverable) break;
    std::this_thread::sleep_for(kLookEvery);
  }
  restore();
  for (std::string last_note;; std::this_thread::sleep_for(kLookEvery)) {
    const nlohmann::json status = ask(config, "status");
    if (status.at("service") == config.service.name && status.at("serving") == true)
      return fmt::print("{} serves {}.\n", config.machine.name, config.service.name);
    const std::string note = status.at("note");
    if (std::exchange(last_note, note) != note && !note.empty()) fmt::print(stderr, "{}\n", note);
  }
}

}  // namespace abreast::cli
