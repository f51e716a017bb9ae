#include <fmt/format.h>

#include "cli/doctor/checks.h"
#include "cli/doctor/trial.h"
#include "io/launch/program.h"

namespace abreast::doctor {
namespace {

// Long enough for most servers' housekeeping to come round.
constexpr Duration kConnectedFor = 1s;
constexpr Duration kSettleWithin = 200ms;
// Redis, for one, saves a single change after an hour.
constexpr Duration kSkipped = 2h;
constexpr const char* kOneProcess =
    "Raise guest.max_processes, and try again with --max-processes. A server that can use threads "
    "or an event loop instead is faster with those.";

size_t count_new_processes(const launch::GuestProcess& guest) {
  return std::ranges::count_if(guest.remarks().refusals, &launch::Remarks::Refusal::makes_process);
}

// Redis forks for a snapshot only once a key has changed, and refuses all writes when that fails.
std::string_view usual_request(const Plan& plan) {
  const std::string program = std::filesystem::path(plan.guest.command.front()).filename();
  const bool is_redis = program.starts_with("redis-") || program.starts_with("valkey-");
  return is_redis && plan.client.empty() ? "SET abreast-doctor 1\r\n" : "";
}

Finding judge_program(const Plan& plan) {
  const launch::ProgramKind kind = launch::kind_of_program(plan.guest.command.front());
  if (kind == launch::ProgramKind::kScript)
    return {"program", Grade::kGood, "It is a script, whose interpreter the guest executes."};
  if (kind == launch::ProgramKind::kDynamic)
    return {"program", Grade::kGood, "It is a dynamically linked x86-64 program."};
  return {"program", Grade::kGood, "It is a statically linked x86-64 program.",
          "Each of its system calls is trapped. A build that calls libc.so would be faster."};
}

// What keeps the server from running, if anything does.
std::optional<Finding> failure_of(const Trial& trial, const Plan& plan) {
  if (auto why = trial.process().unprotectable()) {
    return Finding{"processes", Grade::kObstacle, fmt::format("It can't be a guest: {}.", *why)};
  }
  if (auto how = trial.process().exit_reason()) {
    return Finding{"running", Grade::kObstacle, fmt::format("The server {}.", *how),
                   fmt::format("It ran as {}, in an empty environment. Its output and the refused "
                               "calls may say why.",
                               plan.guest.user)};
  }
  if (trial.stuck()) {
    return Finding{"running", Grade::kObstacle, "The server ran on without ever waiting.",
                   "If it is only slow to start, give it longer with --seconds."};
  }
  if (trial.listening()) return std::nullopt;
  return Finding{"listening", Grade::kObstacle,
                 "The server has no TCP port that clients can reach.",
                 "It must listen on all IPv4 addresses, or on the service's. If it is only slow to "
                 "start, give it longer with --seconds."};
}

Finding judge_connection(const launch::GuestProcess& guest, const Plan& plan) {
  if (count_new_processes(guest) > 0) {
    return {"processes", Grade::kObstacle,
            "The server tried to start a process when a client connected.", kOneProcess};
  }
  if (!guest.has_accepted()) {
    return {"listening", Grade::kObstacle,
            fmt::format("The server listens on port {}, but did not accept a connection.",
                        guest.listening_port()),
            "If it is only slow to start, give it longer with --seconds."};
  }
  return {"listening", Grade::kGood,
          fmt::format("It accepted a connection on port {}.", guest.listening_port()),
          plan.client.empty() && usual_request(plan).empty()
              ? "It was sent no request. To see what requests make it do, give --client."
              : ""};
}

std::string quoted(const wire::Tuple& peer) {
  return fmt::format("\"{}:{}\"", peer.client.text(), peer.client_port);
}

Finding try_client(Trial& trial, const Plan& plan) {
  std::optional<int> status;
  try {
    Client client(plan.client, plan.guest.service, trial.process().listening_port());
    trial.serve(client);
    status = client.exit_status();
  } catch (const Error& error) {
    return {"client", Grade::kObstacle, error.what()};
  }
  if (status == 0) return {"client", Grade::kGood, "The client succeeded."};
  std::vector<std::string> peers;
  std::ranges::transform(trial.peers(), std::back_inserter(peers), quoted);
  return {"client", Grade::kObstacle,
          status ? fmt::format("The client exited with status {}.", *status)
                 : "The client did not end. If it is only slow, give it longer with --seconds.",
          peers.empty()
              ? ""
              : fmt::format("The server has sent to {}. It can reach only a stand-in that the "
                            "client's command starts, after `ip address add ADDRESS dev lo`.",
                            fmt::join(peers, ", "))};
}

// Names the setting for each destination that the server was kept from.
void judge_destinations(const launch::GuestProcess& guest, Grade grade, Findings& findings) {
  std::vector<std::string> peers;
  std::vector<std::string> name_servers;
  for (const uint64_t packed : guest.refused_destinations()) {
    const wire::Tuple peer = wire::Tuple::unpack(packed);
    if (peer.client_port == wire::kNameServerPort) {
      name_servers.push_back(fmt::format("\"{}\"", peer.client.text()));
    } else if (packed != 0) {
      peers.push_back(quoted(peer));
    }
  }
  if (!name_servers.empty()) {
    findings.push_back(
        {"names", grade, "The server looked a name up, and may ask no name server.",
         fmt::format("Set outbound.name_servers = [{}].", fmt::join(name_servers, ", "))});
  }
  if (peers.empty()) return;
  findings.push_back({"outbound", grade, "The server tried to reach a peer that is not allowed.",
                      fmt::format("Add {} to outbound.allow.", fmt::join(peers, ", "))});
}

Finding judge_data(const std::vector<std::string>& folders) {
  return {"data", Grade::kWarning,
          "The server reads the machine's files as it serves, and each machine has its own copy.",
          fmt::format("Add \"{}\" to guest.volumes.", fmt::join(folders, "\", \""))};
}

Finding try_housekeeping(Trial& trial) {
  trial.skip(kSkipped);
  if (count_new_processes(trial.process()) > 0) {
    return {"processes", Grade::kObstacle,
            "The server tried to start a process within two hours of its clock.",
            "Turn off what it does in the background, such as Redis's snapshots (--save ''), or "
            "raise guest.max_processes."};
  }
  if (trial.alive())
    return {"housekeeping", Grade::kGood, "It went through two hours of its clock."};
  return {"housekeeping", Grade::kWarning, "The server ended or hung when its clock jumped ahead.",
          "The clock does so after an outage. See whether the server has a watchdog of its own."};
}

Finding judge_batches(Duration longest, const Plan& plan) {
  bool slow = longest > plan.guest_timeout / 2;
  return {"checkpoints", slow ? Grade::kWarning : Grade::kGood,
          fmt::format("It stopped for one, and never kept its host waiting over {:.1f} ms.",
                      to_milliseconds(longest)),
          slow ? "A guest that does so for timing.guest_timeout_ms is taken to be sick." : ""};
}

// Two launches on one machine must at least agree.
Finding judge_twin(const launch::GuestProcess& guest, const Plan& plan) {
  Trial twin(plan.guest, plan.patience);
  if (auto obstacle = obstacle_to_joining(twin.process().fingerprint(), guest.fingerprint())) {
    return {"twins", Grade::kObstacle, fmt::format("On this one machine {}.", *obstacle),
            "Nothing may randomize the guest's addresses, as some containers' rules do."};
  }
  return {"twins", Grade::kGood, "A second guest starts as the first one's twin."};
}

void run_server(Trial& trial, const Plan& plan, Findings& findings) {
  trial.run_until_listening();
  trial.run_for(kSettleWithin);
  if (trial.listening()) {
    trial.connect();
    trial.run_until_accepted();  // some listen long before they have started
    if (!usual_request(plan).empty()) trial.say(usual_request(plan));
    trial.run_for(kConnectedFor);
    trial.cut();
    trial.hang_up();
    if (!plan.client.empty() && trial.alive()) findings.push_back(try_client(trial, plan));
    trial.run_for(kSettleWithin);
  }
  if (auto failure = failure_of(trial, plan)) return findings.push_back(*failure);
  findings.push_back(judge_connection(trial.process(), plan));
  findings.push_back(judge_batches(trial.longest_batch(), plan));
  findings.push_back(judge_twin(trial.process(), plan));
  if (count_new_processes(trial.process()) == 0) findings.push_back(try_housekeeping(trial));
}

}  // namespace

void check_server(const Plan& plan, Report& report) {
  try {
    Trial trial(plan.guest, plan.patience);
    report.server.push_back(judge_program(plan));
    run_server(trial, plan, report.server);
    launch::Remarks remarks = trial.process().remarks();
    for (const std::string& advice : remarks.advice) {
      report.server.push_back({"advice", Grade::kWarning, advice});
    }
    report.data_folders = remarks.data_folders;
    if (!report.data_folders.empty()) report.server.push_back(judge_data(report.data_folders));
    // Which of its refusals a server gave up over can't be known, so all are suspects.
    bool gave_up = !trial.process().has_accepted() && !trial.process().unprotectable();
    gave_up |= std::ranges::any_of(report.server, [](const Finding& each) {
      return each.check == "client" && each.grade == Grade::kObstacle;
    });
    judge_destinations(trial.process(), gave_up ? Grade::kObstacle : Grade::kWarning,
                       report.server);
    for (const auto& refusal : remarks.refusals) {
      report.refused_calls.push_back(
          {refusal.call, refusal.reason, gave_up || refusal.makes_process()});
    }
    report.server_output = trial.end_of_output();
  } catch (const Error& error) {
    report.server.push_back({"program", Grade::kObstacle, error.what(),
                             "A guest is an x86-64 program, or a script with a #! line, that its "
                             "user may run."});
  }
}

}  // namespace abreast::doctor
