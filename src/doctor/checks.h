// `abreast doctor`. Each check tries the real thing, where it can, rather than reading a version.
// Call these from the main thread.
#pragma once

#include "doctor/report.h"
#include "launch/guest_process.h"

namespace abreast::doctor {

struct Plan {
  launch::GuestProcess::Options guest;
  Duration patience = 10s;  // for the server to listen, and for any one batch
  Duration guest_timeout{};
};

void check_machine(const Plan& plan, Report& report);
// Runs the server as a guest until it listens, and for about a second more with one silent client.
void check_server(const Plan& plan, Report& report);

}  // namespace abreast::doctor
