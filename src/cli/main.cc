// The `abreast` command.
#include <malloc.h>
#include <spdlog/sinks/stdout_sinks.h>
#include <spdlog/spdlog.h>
#include <sys/mman.h>
#include <sys/prctl.h>
#include <sys/resource.h>
#include <sys/sysinfo.h>

#include <CLI/CLI.hpp>
#include <csignal>
#include <nlohmann/json.hpp>

#include "cli/doctor_command.h"
#include "cli/overlay_command.h"
#include "host/arbiter.h"
#include "host/fleet_status.h"
#include "host/loop.h"
#include "host/steward_loop.h"
#include "net/overlay.h"

namespace abreast {
namespace {

void keep_card_data_off_disks() {
  rlimit no_core{0, 0};
  or_throw(setrlimit(RLIMIT_CORE, &no_core), "forbid core dumps");
  or_throw(prctl(PR_SET_DUMPABLE, 0), "forbid core dumps");
  struct sysinfo system {};
  if (sysinfo(&system) == 0 && system.totalswap != 0) {
    spdlog::warn("This machine has swap, so the guest's memory may reach a disk.");
  }
}

// With many connections each lookup misses the TLB, which in a virtual machine costs more than the
// cache miss itself. So the heap is grown once, in huge pages, and the first of them filled now.
void put_heap_in_huge_pages() {
  constexpr size_t kHugePageBytes = 2 << 20;
  constexpr size_t kHeapBytes = 256 << 20;
  constexpr size_t kFilledBytes = 32 << 20;
  mallopt(M_MMAP_MAX, 0);
  mallopt(M_TRIM_THRESHOLD, 2 * kHeapBytes);
  void* heap = std::aligned_alloc(kHugePageBytes, kHeapBytes);
  madvise(heap, kHeapBytes, MADV_HUGEPAGE);
  madvise(heap, kFilledBytes, MADV_POPULATE_WRITE);
  std::free(heap);
  // Other threads' large buffers should still go back to the system when they are done with.
  constexpr int kUsualMappings = 65536;
  mallopt(M_MMAP_MAX, kUsualMappings);
}

void begin_running(const config::Config& config) {
  spdlog::set_default_logger(spdlog::stderr_logger_mt(config.machine.name));
  spdlog::set_pattern("%Y-%m-%dT%H:%M:%S.%e %n %v");
  std::signal(SIGPIPE, SIG_IGN);
}

void run_replica(const config::Config& config) {
  begin_running(config);
  keep_card_data_off_disks();
  put_heap_in_huge_pages();
  prctl(PR_SET_TIMERSLACK, 1000);
  if (!config.overlay.routers.empty()) net::join_overlay(config.service.interface, config.overlay);
  host::Loop loop(config);
  // A fleet's steward has just heard from it.
  if (!config.in_fleet()) host::wait_for_arbiter(config);
  loop.run();
}

void run(const config::Config& config, const config::Path& file) {
  if (!config.in_fleet()) return run_replica(config);
  config::check_services(file);
  begin_running(config);
  host::StewardLoop(config, file).run();
}

nlohmann::json ask(const config::Config& config, const std::string& command) {
  auto answer = nlohmann::json::parse(admin::ask(config.machine.admin_socket, command));
  if (answer.contains("error")) throw Error(answer["error"].get<std::string>());
  return answer;
}

void restore_record(const config::Config& config) {
  auto restoring = [&] { return ask(config, "restore-record")["restoring"].get<bool>(); };
  if (!restoring()) throw Error("This replica has no record that the arbiter lacks.");
  for (Time deadline = Clock::now() + 5s; restoring(); std::this_thread::sleep_for(50ms)) {
    if (Clock::now() > deadline) throw Error("The arbiter did not take the record.");
  }
}

void checkpoint(const config::Config& config) {
  auto total = [&](const char* command) { return ask(config, command)["checkpoints_total"]; };
  auto before = total("checkpoint");
  for (Time deadline = Clock::now() + 5s; total("status") <= before;
       std::this_thread::sleep_for(5ms)) {
    if (Clock::now() > deadline) throw Error("The backup did not confirm a checkpoint.");
  }
}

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

void print_status(const config::Config& config, bool as_json, bool machine_only) {
  if (!config.in_fleet() || machine_only) {
    std::puts(ask(config, "status").dump().c_str());
    return;
  }
  fleet::Overview overview = host::survey_fleet(config);
  std::puts((as_json ? overview.json() : overview.table()).c_str());
}

int run_command(int argc, char** argv) {
  CLI::App app("Runs a TCP server on two machines, so that its connections outlive either.");
  app.require_subcommand(1);
  std::string file;
  std::string service;
  auto add = [&](const char* name, const char* help, auto action) {
    CLI::App* command = app.add_subcommand(name, help);
    command->add_option("FILE", file, "This machine's configuration")->required();
    return command->callback([&, action] { action(config::load_config(file, service)); });
  };

  bool discard_state = false;
  CLI::App* creating =
      add("create", "Creates the pair's record, allowing this machine to start the service empty",
          [&](const config::Config& config) { create(config, file, discard_state); });
  creating->add_flag("--discard-state", discard_state, "Replaces a record whose replicas are lost");
  creating->add_option("--service", service, "Which of a fleet's services");

  add("run", "Runs this machine: as a pair's replica, or for whichever pair of a fleet needs it",
      [&](const config::Config& config) { run(config, file); });

  pid_t steward = 0;
  CLI::App* replica = app.add_subcommand("replica", "What a fleet's steward runs")->group("");
  replica->add_option("FILE", file)->required();
  replica->add_option("SERVICE", service)->required();
  replica->add_option("STEWARD", steward)->required();
  replica->callback([&] {
    host::be_replica_process(steward, [&] { run_replica(config::load_config(file, service)); });
  });

  bool as_json = false;
  bool machine_only = false;
  CLI::App* status =
      add("status", "Prints a pair's machine's status as JSON, or a whole fleet's as a table",
          [&](const config::Config& config) { print_status(config, as_json, machine_only); });
  status->add_flag("--json", as_json, "Prints the fleet's as JSON");
  status->add_flag("--machine", machine_only, "Prints only this machine's, as JSON");

  add("checkpoint", "Has this primary copy its guest's state over the backup's", checkpoint);
  add("restore-record", "Writes this replica's record back into an etcd that has lost it",
      restore_record);
  add_doctor_command(app);
  add_overlay_command(app);
  CLI11_PARSE(app, argc, argv);
  return 0;
}

}  // namespace
}  // namespace abreast

int main(int argc, char** argv) {
  try {
    return abreast::run_command(argc, argv);
  } catch (const std::exception& error) {
    std::fprintf(stderr, "abreast: %s\n", error.what());
    return 1;
  }
}
