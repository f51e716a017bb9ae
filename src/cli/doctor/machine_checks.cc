#include <fmt/core.h>
#include <sys/sysinfo.h>
#include <sys/utsname.h>

#include <fstream>

#include "base/cores.h"
#include "cli/doctor/checks.h"
#include "cli/doctor/service_privileges.h"
#include "cli/doctor/trial.h"
#include "io/dirty/fault_log.h"
#include "io/dirty/tracked_image.h"
#include "io/launch/program.h"
#include "io/packet/interface.h"

namespace abreast::doctor {
namespace {

// One each for the guest, the main loop and the mirror, and one for the kernel's share.
constexpr unsigned kLeastCores = 4;

// Gives `if_it_works`, or `if_it_fails` with the text of the Error that `attempt` throws.
template <typename Attempt>
Finding try_out(const char* check, const char* if_it_works, Grade if_it_fails, const char* advice,
                Attempt attempt) {
  try {
    attempt();
    return {check, Grade::kGood, if_it_works};
  } catch (const Error& error) {
    return {check, if_it_fails, error.what(), advice};
  }
}

void check_tracking(const launch::GuestProcess& guest, Findings& findings) {
  const ServicePrivileges as_the_service;
  const bool unmaps = dirty::tracks_by_unmapping(guest, config::Tracking::kAuto);
  findings.push_back(try_out(
      "write tracking",
      unmaps
          ? "Writes are found by unmapping pages, which needs the fault log. Linux 6.7 is faster."
          : "userfaultfd write protection and PAGEMAP_SCAN work.",
      Grade::kWarning,
      "Each checkpoint will compare the whole image, which suits only small guests. Use Linux 6.7 "
      "or later.",
      [&] {
        checkpoint::PageList pages;
        dirty::WriteProtection protection(guest, 0, unmaps);
        if (!unmaps) protection.take_written(pages);
      }));
  findings.push_back(try_out(
      "fault log", "Performance events report the guest's page faults.", Grade::kWarning,
      "Each checkpoint will scan the whole image, which is slower. Give abreast CAP_PERFMON, and "
      "CAP_SYS_ADMIN too if kernel.perf_event_paranoid is above 2, as on Debian.",
      [&] { dirty::FaultLog log(guest.pid()); }));
}

// With a program that is known to be fit, so that any failure is the machine's.
void check_guests(const Plan& plan, Findings& findings) {
  launch::GuestProcess::Options options = plan.guest;
  options.command = {"/bin/true"};
  options.environment.clear();
  std::optional<Trial> trial;
  findings.push_back(try_out(
      "guests", "A guest starts as its user, and its system calls are trapped.", Grade::kObstacle,
      "A guest needs Linux 5.11 or later, and abreast needs CAP_SETUID, CAP_SETGID and "
      "CAP_SYS_PTRACE.",
      [&] {
        if (trial.emplace(options, plan.patience).alive()) return;
        std::string output = trial->end_of_output();
        throw Error("The runtime could not start. " + output.substr(0, output.find('\n')));
      }));
  if (trial && trial->alive()) check_tracking(trial->process(), findings);
}

void check_resources(const Plan& plan, Findings& findings) {
  findings.push_back(try_out("addresses", "The guest's image and its shadow can be reserved.",
                             Grade::kObstacle, "Each takes 16 TiB of addresses, but no memory.",
                             [] {
                               dirty::Mapping image(guest::kImageBytes);
                               dirty::Mapping shadow(guest::kImageBytes);
                             }));

  struct sysinfo system {};
  or_throw(sysinfo(&system), "ask how much memory there is");
  findings.push_back(system.totalswap == 0
                         ? Finding{"swap", Grade::kGood, "There is none."}
                         : Finding{"swap", Grade::kWarning, "The guest's memory may reach a disk.",
                                   "Turn swap off, or set MemorySwapMax=0 for the service."});

  uint64_t total_mib = system.totalram * system.mem_unit >> 20;
  Finding& memory = findings.emplace_back(
      Finding{"memory", Grade::kGood, fmt::format("There are {} MiB.", total_mib)});
  if (uint64_t most_mib =
          2 * (plan.guest.limits[guest::Limit::kMemory] + plan.guest.limits[guest::Limit::kFiles]);
      total_mib < most_mib) {
    memory.grade = Grade::kWarning;
    memory.advice = fmt::format(
        "A guest that used all of memory_mib and files_mib would need {} MiB with its shadow.",
        most_mib);
  }

  unsigned count = usable_cores();
  findings.push_back({"cores", count < kLeastCores ? Grade::kWarning : Grade::kGood,
                      fmt::format("{} can be used.", count),
                      count < kLeastCores ? "Under load a replica keeps four busy." : ""});
}

// The one setting that matters to the link, and that no socket can choose for itself.
void check_slow_start(Findings& findings) {
  int restarts = 0;
  std::ifstream("/proc/sys/net/ipv4/tcp_slow_start_after_idle") >> restarts;
  findings.push_back(
      restarts == 0
          ? Finding{"slow start", Grade::kGood, "The link keeps its window while it is idle."}
          : Finding{
                "slow start", Grade::kWarning,
                "A large checkpoint after a lull takes extra round trips.",
                "If the replicas are over 1 ms apart, set net.ipv4.tcp_slow_start_after_idle=0."});
}

}  // namespace

void check_machine(const Plan& plan, Report& report) {
  utsname names{};
  uname(&names);
  report.machine.push_back({"kernel", Grade::kGood, fmt::format("Linux {}.", names.release)});
  check_guests(plan, report.machine);
  report.machine.push_back(try_out("packets", "A packet socket can be opened.", Grade::kObstacle,
                                   "Run as root, or with the service's capabilities.",
                                   io::open_packet_socket));
  check_resources(plan, report.machine);
  check_slow_start(report.machine);
}

}  // namespace abreast::doctor
