#include <fmt/core.h>

#include "cli/command.h"
#include "host/arbiter.h"

namespace abreast::cli {
namespace {

// A fleet's machine starts a service only when it is free, which one with a role may never be.
void refuse_if_busy(const config::Config& config) {
  nlohmann::json status;
  try {
    status = ask(config, "status");
  } catch (const Error&) {
    return;  // It isn't running yet.
  }
  if (status["role"] == "spare") return;
  throw Error(fmt::format("This machine works for {}: start the service on a spare.",
                          status["service"].get<std::string>()));
}

void create(const config::Config& config, const config::Path& file, bool discard_state) {
  if (config.in_fleet()) {
    if (config.service.name.empty()) throw Error("In a fleet, say which service with --service.");
    config::check_services(file);
    refuse_if_busy(config);
  }
  host::create_record(config, discard_state);
}

}  // namespace

void add_create_command(CLI::App& app) {
  auto discard_state = std::make_shared<bool>();
  add_service_command(
      app, "create", "Creates the pair's record, allowing this machine to start the service empty",
      [=](const Target& target) { create(target.load(), target.file, *discard_state); })
      ->add_flag("--discard-state", *discard_state, "Replaces a record whose replicas are lost");
}

}  // namespace abreast::cli
