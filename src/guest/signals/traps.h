// The real signals that take the server into the runtime: trapped calls, faults, and the watchdog.
//
// A signal frame belongs to this machine's kernel, so none may be live when the guest parks. Each
// real handler only copies the registers to a Frame and returns, towards
// abreast_enter_with_frame().
#pragma once

namespace abreast::guest {

void set_traps();

}  // namespace abreast::guest
