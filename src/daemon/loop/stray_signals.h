// Stray signals: those that nobody meant for Abreast, such as the SIGHUP of a log's rotation. The
// same one may reach both machines, so none may end a replica. They are only logged.
#pragma once

#include <thread>

#include "base/time.h"
#include "io/launch/guest_process.h"

namespace abreast::daemon {

// For those sent to this process. Every thread blocks them, so no call is interrupted, and one
// thread waits for them. A real fault or abort() overrides the mask, and still ends the process.
//
// SIGTERM is left to StopSignal, and SIGINT is taken for SIGTERM. That includes Ctrl-C: whoever
// presses it may not know that this replica has the only state.
class StraySignals {
 public:
  // Call it before any thread is started.
  static void block();

  StraySignals();
  ~StraySignals();

 private:
  std::jthread thread_;
};

// For those that a guest has dropped.
class GuestSignalLog {
 public:
  // Costs a comparison, except a few times a second. That also bounds the lines of a flood.
  void look(launch::GuestProcess& guest, Time now);

 private:
  Time next_look_{};
};

}  // namespace abreast::daemon
