#include "guest/threads/phase.h"

#include "guest/threads/turns.h"

namespace abreast::guest {

void end_server_if_told(int exit_status) {
  if (server_phase != wire::ServerPhase::kEnding) return;
  server_phase = wire::ServerPhase::kEnded;
  server_exit_status = exit_status;
  running_thread->signals.blocked = UINT64_MAX;
  begin_sole_call();
  while (true) suspend_until(kNever);
}

}  // namespace abreast::guest
