#include <spdlog/spdlog.h>
#include <sys/prctl.h>
#include <sys/stat.h>
#include <systemd/sd-daemon.h>

#include <csignal>
#include <list>
#include <thread>

#include "cli/command.h"
#include "daemon/loop/mount_advice.h"
#include "daemon/loop/stray_signals.h"
#include "daemon/mount/mount_loop.h"
#include "daemon/mount/read_denier.h"
#include "io/log/process_log.h"

namespace abreast::cli {
namespace {

// A fleet's machine mounts the volumes of all its services, since it may be given any.
std::vector<config::Config> services_of(const Target& target) {
  std::vector<config::Config> services{target.load_any()};
  if (services.front().in_fleet()) {
    const std::set<std::string> names = config::list_services(services.front().fleet);
    services.clear();
    for (const std::string& name : names) {
      try {
        services.push_back(config::load_config(target.file, name));
      } catch (const Error& error) {
        spdlog::warn("{} The volumes of {} are not mounted.", error.what(), name);
      }
    }
  }
  return services;
}

void refuse_shared_paths(const std::vector<config::Config>& services) {
  std::map<config::Path, std::string> owners;
  for (const config::Config& service : services) {
    for (const config::Path& volume : daemon::MountLoop::volumes_of(service)) {
      for (const auto& [path, owner] : owners) {
        const auto [first, second] = std::ranges::mismatch(path, volume);
        if (first != path.end() && second != volume.end()) continue;
        throw Error(fmt::format("The volumes {} of {} and {} of {} overlap. Give each its own.",
                                path.string(), owner, volume.string(), service.service.name));
      }
      owners[volume] = service.service.name;
    }
  }
}

void mount(const Target& target) {
  daemon::StraySignals::block();
  io::start_process_log("mount");
  const daemon::StraySignals stray_signals;
  std::signal(SIGPIPE, SIG_IGN);
  or_throw(prctl(PR_SET_DUMPABLE, 0), "forbid core dumps");  // files pass through its memory
  umask(S_IWGRP | S_IWOTH);                                  // for the folders above a volume
  const std::vector<config::Config> services = services_of(target);
  refuse_shared_paths(services);
  std::list<daemon::MountLoop> loops;
  for (const config::Config& service : services) {
    if (!service.guest.volumes.empty()) loops.emplace_back(service);
    daemon::cover_notes(service).note_mounted();
  }
  if (loops.empty()) spdlog::info("guest.volumes names nothing to mount.");
  sd_notify(0, "READY=1");
  std::vector<std::jthread> threads;
  for (daemon::MountLoop& loop : loops) threads.emplace_back([&loop] { loop.run(); });
}

}  // namespace

void add_mount_command(CLI::App& app) {
  add_command(app, "mount", "Shows the service's volumes to this machine's other programs", mount);
  app.add_subcommand(daemon::kReadDenierCommand, "What outlives a mount")
      ->group("")
      ->callback(daemon::deny_reads);
}

}  // namespace abreast::cli
