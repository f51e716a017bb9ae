#include "cli/command.h"

#include <fmt/core.h>

#include <iostream>

#include "daemon/admin/admin_socket.h"

namespace abreast::cli {
namespace {

CLI::App* add(CLI::App& app, const char* name, const char* help, const Action& action,
              const std::shared_ptr<Target>& target) {
  CLI::App* command = app.add_subcommand(name, help);
  add_file_argument(*command, *target);
  return command->callback([=] { action(*target); });
}

}  // namespace

config::Config Target::load() const {
  config::Config config = load_any();
  if (config.is_keeper()) throw Error(admin::kNotOnKeeper);
  return config;
}

void add_file_argument(CLI::App& command, Target& target) {
  command.add_option("FILE", target.file, "This machine's configuration")
      ->envname("ABREAST_CONFIG")
      ->capture_default_str();
}

CLI::App* add_command(CLI::App& app, const char* name, const char* help, const Action& action) {
  return add(app, name, help, action, std::make_shared<Target>());
}

CLI::App* add_service_command(CLI::App& app, const char* name, const char* help,
                              const Action& action) {
  auto target = std::make_shared<Target>();
  CLI::App* command = add(app, name, help, action, target);
  command->add_option("--service", target->service, "Which of a fleet's services");
  return command;
}

nlohmann::json ask(const config::Config& config, const std::string& command) {
  auto answer = nlohmann::json::parse(admin::ask(config.machine.admin_socket, command));
  if (answer.contains("error")) throw Error(answer["error"].get<std::string>());
  return answer;
}

void name_the_silent(const daemon::Census& census) {
  for (const std::string& address : census.silent)
    std::cerr << "No answer from " << address << ".\n";
}

daemon::Census refuse_if_state_lives(const config::Config& config) {
  daemon::Census census = daemon::take_wide_census(config);
  if (auto sign = daemon::sign_of_life(config, census)) {
    throw Error(fmt::format("The state of {} is not lost: {}. To discard it, stop its replicas.",
                            config.service.name, *sign));
  }
  return census;
}

void demand_service_name(const config::Config& config) {
  std::cerr << "Type the service's name to go on: ";
  std::string typed;
  if (!std::getline(std::cin, typed) || typed != config.service.name) {
    throw Error("That is not the service's name, so nothing was changed.");
  }
}

// No word of a command line can hold a NUL.
std::string shielded(std::string word) {
  if (word.starts_with('[') && word.ends_with(']')) word.push_back('\0');
  return word;
}

CLI::Option* add_server_command(CLI::App& command, std::vector<std::string>& words,
                                const char* help) {
  return command.add_option("COMMAND", words, help)->transform([](std::string word) {
    if (word.ends_with('\0')) word.pop_back();
    return word;
  });
}

}  // namespace abreast::cli
