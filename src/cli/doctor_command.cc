#include "cli/command.h"
#include "cli/doctor/checks.h"
#include "daemon/loop/arbiter.h"
#include "daemon/loop/settings.h"

namespace abreast::cli {
namespace {

constexpr wire::Ipv4Address kAnyService = {0xc000020a};  // 192.0.2.10, which is kept for examples

struct Arguments {
  config::Guest guest;
  std::string file;
  std::string service;
  std::string client;
  std::vector<std::string> endpoints;
  int seconds = 10;
  int watch_seconds = 1;
  bool as_json = false;
};

void examine(const Arguments& arguments) {
  config::Config config{.service = {.address = kAnyService},
                        .arbiter = {arguments.endpoints},
                        .guest = arguments.guest};
  if (!arguments.file.empty()) config = config::load_config(arguments.file, arguments.service);
  if (config.guest.command.empty()) throw Error("Give the server's command after --, or --config.");
  doctor::Plan plan{.guest = daemon::guest_options(config),
                    .client = arguments.client,
                    .patience = std::chrono::seconds(arguments.seconds),
                    .guest_timeout = config.timing.guest_timeout,
                    .peer_timeout = config.timing.peer_timeout,
                    .watch = std::chrono::seconds(arguments.watch_seconds),
                    .arbiter = config.arbiter,
                    .record_key = daemon::record_key(config)};
  doctor::Report report;
  doctor::check_machine(plan, report);
  doctor::check_timing(plan, report);
  doctor::check_server(plan, report);
  std::fputs((arguments.as_json ? as_json(report) : as_text(report)).c_str(), stdout);
  if (!report.can_protect()) throw CLI::RuntimeError(1);
}

}  // namespace

void add_doctor_command(CLI::App& app) {
  auto arguments = std::make_shared<Arguments>();
  config::Guest& guest = arguments->guest;
  CLI::App* doctor = app.add_subcommand(
      "doctor", "Runs a server briefly, and says whether this machine can protect it");
  doctor->footer(
      "For example: abreast doctor -- redis-server --save ''\n"
      "Or, with a real client: abreast doctor --client 'redis-cli -h $HOST set a 1' -- "
      "redis-server\n"
      "The server runs as a guest without a network, and is given one silent connection.\n"
      "It writes to nothing but its logs. The exit status is 1 if there is an obstacle.");
  CLI::Option* file = doctor->add_option("--config", arguments->file,
                                         "Takes the guest and its settings from this file");
  doctor->add_option("--service", arguments->service, "Which of a fleet's services")->needs(file);
  for (CLI::Option* setting :
       {add_server_command(*doctor, guest.command, "The server and its arguments, after --"),
        doctor->add_option("--user", guest.user, "As guest.user")->capture_default_str(),
        doctor->add_option("--max-processes", guest.max_processes, "As guest.max_processes")
            ->check(CLI::Range(size_t{1}, guest::kMaxProcesses)),
        doctor->add_option("--folder", guest.folder, "As guest.folder"),
        doctor->add_option("--environment", guest.environment, "One more NAME=value")
            ->allow_extra_args(false),
        doctor->add_option("--etcd", arguments->endpoints, "One more member of etcd, to be timed")
            ->allow_extra_args(false),
        doctor->add_option("--volume", guest.volumes, "One more of guest.volumes")
            ->allow_extra_args(false),
        doctor->add_option("--log", guest.logs, "One more of guest.logs")
            ->allow_extra_args(false)}) {
    setting->excludes(file);
  }
  doctor->add_option("--client", arguments->client,
                     "A shell's command that uses the server at $HOST and $PORT, and must succeed");
  doctor
      ->add_option("--seconds", arguments->seconds,
                   "How long the server may take to listen, and the client to end")
      ->capture_default_str()
      ->check(CLI::Range(1, 3600));
  doctor->add_option("--watch", arguments->watch_seconds, "Seconds to watch for scheduling gaps")
      ->capture_default_str()
      ->check(CLI::Range(1, 86400));
  doctor->add_flag("--json", arguments->as_json, "Prints one JSON object");
  doctor->callback([arguments] { examine(*arguments); });
}

}  // namespace abreast::cli
