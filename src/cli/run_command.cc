#include <malloc.h>
#include <spdlog/spdlog.h>
#include <sys/mman.h>
#include <sys/prctl.h>
#include <sys/resource.h>
#include <sys/sysinfo.h>

#include <csignal>
#include <fstream>
#include <thread>

#include "cli/command.h"
#include "cli/joining.h"
#include "daemon/loop/confinement.h"
#include "daemon/loop/fleet_agent_loop.h"
#include "daemon/loop/fleet_keeper_loop.h"
#include "daemon/loop/kept_record.h"
#include "daemon/loop/loop.h"
#include "daemon/loop/resident_code.h"
#include "daemon/loop/signs_of_life.h"
#include "daemon/loop/stray_signals.h"
#include "daemon/loop/supervisor.h"
#include "daemon/loop/watchdog.h"
#include "io/log/process_log.h"
#include "io/packet/overlay.h"

namespace abreast::cli {
namespace {

void keep_card_data_off_disks() {
  rlimit no_core{0, 0};
  or_throw(setrlimit(RLIMIT_CORE, &no_core), "forbid core dumps");
  // For the moments in which the flag below is not ours: see launch::DumpableGuard.
  std::ofstream("/proc/self/coredump_filter") << "0";
  or_throw(prctl(PR_SET_DUMPABLE, 0), "forbid core dumps");
  struct sysinfo system {};
  if (sysinfo(&system) == 0 && system.totalswap != 0) {
    spdlog::warn("This machine has swap, so the guest's memory may reach a disk.");
  }
}

// With many connections each lookup misses the TLB, which in a virtual machine costs more than the
// cache miss itself. So the heap is grown once, in huge pages, and the first of them filled now.
void put_heap_in_huge_pages() {
  constexpr size_t kHeapBytes = 256 << 20;
  constexpr size_t kFilledBytes = 32 << 20;
  mallopt(M_MMAP_MAX, 0);
  mallopt(M_TRIM_THRESHOLD, 2 * kHeapBytes);
  void* heap = std::aligned_alloc(guest::kHugePageBytes, kHeapBytes);
  madvise(heap, kHeapBytes, MADV_HUGEPAGE);
  madvise(heap, kFilledBytes, MADV_POPULATE_WRITE);
  std::free(heap);
  // Other threads' large buffers should still go back to the system when they are done with.
  constexpr int kUsualMappings = 65536;
  mallopt(M_MMAP_MAX, kUsualMappings);
  // But not the frames of a store, each of which would be mapped, faulted in and unmapped. glibc
  // no longer raises this by itself once any of its settings has been changed.
  constexpr int kLeastMappedBytes = 1 << 20;
  mallopt(M_MMAP_THRESHOLD, kLeastMappedBytes);
}

// When memory is short, malloc falls back on that heap only in a thread that has an arena. So all
// are made now, each by a thread that holds its own until the next has one.
void make_arenas(int count) {
  if (count == 0) return;
  std::jthread([count] {
    void* volatile first_use = std::malloc(1);
    std::free(first_use);
    make_arenas(count - 1);
  }).join();
}

void reserve_arenas() {
  constexpr int kArenas = 24;
  mallopt(M_ARENA_MAX, kArenas);
  make_arenas(kArenas);
}

void begin_running(const config::Config& config) {
  daemon::StraySignals::block();
  io::start_process_log(config.machine.name);
  std::signal(SIGPIPE, SIG_IGN);
}

// By the machine's own record, so that no other start waits for anybody. If this can't tell, the
// status does. A fleet never has storage but on its way from 0.2.0.
void refuse_to_end_needed_storage(const config::Config& config) {
  if (config.storage.is_on() || config.in_fleet()) return;
  const auto last =
      replica::decode_record(daemon::read_kept_record(daemon::kept_record_file(config)));
  if (!last || last->disks.empty()) return;
  for (const auto& member : {std::optional(last->primary), last->backup}) {
    if (!member || member->name == config.machine.name) continue;
    const auto said = daemon::ask_machine(config, member->address);
    if (const auto obstacle = said ? obstacle_to_ending_storage(*said) : std::nullopt)
      throw Error(*obstacle);
  }
}

void run_replica(const config::Config& config) {
  daemon::run_copies_of_libraries();
  daemon::confine_replica(launch::find_user(config.guest.user));
  begin_running(config);
  keep_card_data_off_disks();
  refuse_to_end_needed_storage(config);
  put_heap_in_huge_pages();
  reserve_arenas();
  daemon::keep_code_resident();
  const daemon::StraySignals stray_signals;
  prctl(PR_SET_TIMERSLACK, 1000);
  if (!config.overlay.routers.empty()) io::join_overlay(config.service.interface, config.overlay);
  daemon::Loop loop(config);
  std::optional<daemon::Supervisor> supervisor;
  // In a fleet the agent is the one that systemd listens to.
  if (!config.in_fleet())
    supervisor.emplace(config.machine.admin_socket, [&] { return loop.is_stuck(); });
  const daemon::Watchdog watchdog(
      {[&] { return loop.is_stuck(); }, [&] { return loop.is_left_out(); }});
  loop.run();
  if (loop.was_stopped()) throw CLI::RuntimeError(daemon::kStoppedStatus);
}

template <typename Loop>
void run_keeper(const config::Config& config) {
  daemon::confine_keeper();
  begin_running(config);
  const daemon::StraySignals stray_signals;
  Loop loop(config);
  const daemon::Supervisor supervisor(config.machine.admin_socket, [&] { return loop.is_stuck(); });
  // Without storage, what it holds would end with it.
  const daemon::Watchdog watchdog(
      {[&] { return loop.is_stuck(); }, [&] { return config.storage.is_on(); }});
  if (loop.run() == daemon::KeeperEnding::kStopped) throw CLI::RuntimeError(daemon::kStoppedStatus);
}

// The other services need this agent all the same, and one's lone primary may be waiting for it.
void warn_of_unusable_services(const config::Path& file) {
  try {
    config::check_services(file);
  } catch (const Error& error) {
    spdlog::warn("{} This machine still works for any service whose file is sound.", error.what());
  }
}

void run(const config::Config& config, const config::Path& file) {
  if (config.is_keeper() && config.in_fleet()) return run_keeper<daemon::FleetKeeperLoop>(config);
  if (config.is_keeper()) return run_keeper<daemon::KeeperLoop>(config);
  if (!config.in_fleet()) return run_replica(config);
  begin_running(config);
  warn_of_unusable_services(file);
  const daemon::StraySignals stray_signals;
  daemon::FleetAgentLoop agent(config, file);
  daemon::Supervisor supervisor(config.machine.admin_socket, [&] { return agent.is_stuck(); });
  const daemon::Watchdog watchdog(
      {[&] { return agent.is_stuck(); }, [&] { return agent.can_be_spared(); }});
  agent.run();
}

}  // namespace

void add_run_command(CLI::App& app) {
  add_command(
      app, "run",
      "Runs this machine: as a pair's replica or keeper, or for whichever pair of a fleet needs it",
      [](const Target& target) { run(target.load_any(), target.file); });

  struct Arguments {
    Target target;
    pid_t agent = 0;
    std::string copy_socket;
  };
  auto given = std::make_shared<Arguments>();
  CLI::App* replica = app.add_subcommand("replica", "What a fleet's agent runs")->group("");
  replica->add_option("FILE", given->target.file)->required();
  replica->add_option("SERVICE", given->target.service)->required();
  replica->add_option("AGENT", given->agent)->required();
  replica->add_option("COPY_SOCKET", given->copy_socket);
  replica->callback([given] {
    daemon::be_replica_process(given->agent, [&] {
      // Its own upkeep goes on from these to what the machine's files hold, once that works.
      const std::optional<daemon::Credentials> credentials = daemon::take_agents_credentials();
      config::Config config = config::load_config(given->target.file, given->target.service,
                                                  credentials ? credentials->settings : "");
      config.fleet.copy_socket = given->copy_socket;
      if (!credentials) return run_replica(config);
      run_replica(daemon::ConfigWithCredentials(config, *credentials).get());
    });
  });
}

}  // namespace abreast::cli
