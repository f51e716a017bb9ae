#include "guest/threads/phase.h"

#include <csignal>
#include <utility>

#include "guest/core/refusals.h"
#include "guest/threads/turns.h"

namespace abreast::guest {
namespace {

using Ending = wire::Consumed::Ending;
using wire::ServerPhase;

ServersEnd unreported_end;

void note_end(Ending how, int number) {
  server_phase = ServerPhase::kEnded;
  servers_end = unreported_end = {how, static_cast<uint8_t>(number)};
}

[[noreturn]] void end_server(Ending how, int number) {
  note_end(how, number);
  running_thread->signals.blocked = UINT64_MAX;
  begin_sole_call();
  while (true) suspend_until(kNever);
}

}  // namespace

bool leaves_pages_in_place() { return server_has_ended() && !machine().hands_over_copies; }

// Until something has been served there is nothing to lose, and a server that can't start should
// end the command that started it.
bool outlasts_server() {
  if (machine().has_called_libc) return false;
  return is_rehearsing ||
         (control().outlasts_server != 0 && (has_begun_serving() || has_served_mount));
}

void end_server_by_exit(int status) {
  if (server_phase == ServerPhase::kEnding || outlasts_server()) end_server(Ending::kExit, status);
}

void end_server_by_signal(int signal) {
  if ((server_phase == ServerPhase::kEnding && signal == SIGTERM) || outlasts_server())
    end_server(Ending::kSignal, signal);
}

void kill_server() {
  note_end(Ending::kSignal, SIGKILL);
  hold_all_threads();
}

ServersEnd take_unreported_end() {
  if (unreported_end.how == Ending::kNone) return {};  // a store each time would dirty the page
  return std::exchange(unreported_end, {});
}

}  // namespace abreast::guest
