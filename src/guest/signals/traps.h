// The real signals that take the server into the runtime: trapped calls, faults, and the watchdog.
//
// A signal frame belongs to this machine's kernel, so none may be live when the guest parks. Each
// real handler only copies the registers to a Frame and returns, towards
// abreast_enter_with_frame().
#pragma once

#include <csignal>

#include "guest/core/frame.h"

namespace abreast::guest {

// These see each fault first. The first two return true if it was the runtime's own doing and is
// dealt with, and are called only on core 0.
struct FaultResolvers {
  bool (*any)(const siginfo_t& details, mcontext_t& context);
  bool (*store)(uintptr_t address);  // to a protected page
  bool (*has_use_for_stores)();
};

void set_traps(const FaultResolvers& resolvers);
// For a frame of kStore, on core 0. Returns what abreast_serve_frame() should.
Frame* serve_store(Frame& frame);
// Each core calls this for itself. It inherits the rest.
void trap_system_calls();

}  // namespace abreast::guest
