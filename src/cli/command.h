// What the subcommands of `abreast` share. Each is in a file of its own, and is listed here and in
// main.cc. One fails by throwing Error, whose sentence is printed before exit status 1.
#pragma once

#include <CLI/CLI.hpp>
#include <nlohmann/json.hpp>

#include "base/error.h"
#include "config/config.h"
#include "daemon/loop/signs_of_life.h"

namespace abreast::cli {

inline constexpr const char* kDefaultFile = "/etc/abreast/abreast.toml";

// What a command line says about which configuration is meant.
struct Target {
  std::string file = kDefaultFile;
  std::string service;  // one of a fleet's, or empty

  // Throws Error on a keeper, which has no server to act on.
  config::Config load() const;
  config::Config load_any() const { return config::load_config(file, service); }
};

using Action = std::function<void(const Target&)>;

// `target` must last as long as the command.
void add_file_argument(CLI::App& command, Target& target);
// Adds a subcommand that takes the machine's FILE. The caller may add options to what is returned.
CLI::App* add_command(CLI::App& app, const char* name, const char* help, const Action& action);
// The same, and takes --service.
CLI::App* add_service_command(CLI::App& app, const char* name, const char* help,
                              const Action& action);

// Asks this machine's running `abreast`. Throws Error if it refuses or doesn't answer.
nlohmann::json ask(const config::Config& config, const std::string& command);

// Has the operator confirm what can't be undone, by typing the name. Throws Error otherwise.
void demand_service_name(const config::Config& config);

// Before a record is written afresh. Throws Error if any replica gives a sign of life.
daemon::Census refuse_if_state_lives(const config::Config& config);
// Tells the operator whom a command could not ask.
void name_the_silent(const daemon::Census& census);

void add_check_command(CLI::App& app);
void add_checkpoint_command(CLI::App& app);
void add_create_command(CLI::App& app);
void add_deploy_command(CLI::App& app);
void add_describe_command(CLI::App& app);
void add_doctor_command(CLI::App& app);
void add_extract_command(CLI::App& app);
void add_history_command(CLI::App& app);
void add_init_command(CLI::App& app);
void add_limits_command(CLI::App& app);
void add_miscompares_command(CLI::App& app);
void add_mount_command(CLI::App& app);
void add_overlay_command(CLI::App& app);
void add_points_command(CLI::App& app);
void add_restore_command(CLI::App& app);
void add_restore_record_command(CLI::App& app);
void add_rewind_command(CLI::App& app);
void add_run_command(CLI::App& app);
void add_save_command(CLI::App& app);
void add_serve_alone_command(CLI::App& app);
void add_seal_key_command(CLI::App& app);
void add_signal_command(CLI::App& app);
void add_status_command(CLI::App& app);
void add_restart_command(CLI::App& app);
void add_stop_command(CLI::App& app);
void add_switchover_command(CLI::App& app);
void add_verify_command(CLI::App& app);
void add_wait_command(CLI::App& app);

// CLI11 takes a word in square brackets for a list. So main() shields those that follow `--`, and
// the option that takes a server's command gives them back as they were typed.
std::string shielded(std::string word);
CLI::Option* add_server_command(CLI::App& command, std::vector<std::string>& words,
                                const char* help);

}  // namespace abreast::cli
