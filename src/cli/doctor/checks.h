// `abreast doctor`. Each check tries the real thing, where it can, rather than reading a version.
// Call these from the main thread.
#pragma once

#include "cli/doctor/report.h"
#include "config/config.h"
#include "io/launch/guest_process.h"

namespace abreast::doctor {

struct Plan {
  launch::GuestProcess::Options guest;
  std::string client;  // a shell's command, or empty
  Duration patience =
      10s;  // for the server to listen, for the client to end, and for any one batch
  Duration guest_timeout{};
  Duration peer_timeout{};
  Duration watch{};         // for scheduling gaps
  config::Arbiter arbiter;  // without endpoints, it is not timed
  std::string record_key;
};

void check_machine(const Plan& plan, Report& report);
// Measures scheduling gaps and the arbiter's swaps, and says which timing profile fits.
void check_timing(const Plan& plan, Report& report);
// Runs the server as a guest until it listens, and for about a second more with one silent client.
// Then come the operator's client, and two hours of the guest's clock.
void check_server(const Plan& plan, Report& report);

}  // namespace abreast::doctor
