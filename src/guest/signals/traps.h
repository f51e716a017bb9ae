// The real signals that take the server into the runtime: trapped calls, faults, and the watchdog.
//
// A signal frame belongs to this machine's kernel, so none may be live when the guest parks. Each
// real handler only copies the registers to a Frame and returns, towards
// abreast_enter_with_frame().
#pragma once

#include <csignal>

namespace abreast::guest {

// Sees each fault first, and returns true if it was the runtime's own doing and is dealt with.
using FaultResolver = bool (*)(const siginfo_t& details, mcontext_t& context);

void set_traps(FaultResolver resolver);
// Each core calls this for itself. It inherits the rest.
void trap_system_calls();

}  // namespace abreast::guest
