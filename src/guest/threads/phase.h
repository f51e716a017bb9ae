// How far the server is in ending, or in taking over from another build.
#pragma once

#include "protocol/wire/guest_records.h"

namespace abreast::guest {

inline wire::ServerPhase server_phase = wire::ServerPhase::kServing;
// The host will roll the guest back, so not even a crash of the server may end its process.
inline bool is_rehearsing = false;
inline bool has_served_mount = false;

struct ServersEnd {
  int shell_status() const {
    return how == wire::Consumed::Ending::kSignal ? 128 + number : number;
  }

  wire::Consumed::Ending how = wire::Consumed::Ending::kNone;
  uint8_t number = 0;
};
inline ServersEnd servers_end;

inline bool server_has_ended() { return server_phase == wire::ServerPhase::kEnded; }
// The next guest is to find the large mappings and the files' pages where they are.
bool leaves_pages_in_place();

// Whether the guest goes on however the server ends. Any core may ask.
bool outlasts_server();
// Call these where the server's process would end. They return only if the guest is to end too.
// Otherwise the server's threads stop, for good.
void end_server_by_exit(int status);
void end_server_by_signal(int signal);
// Stops them wherever they are. Only for the batch after a cut, before any has run.
void kill_server();
// Gives it once.
ServersEnd take_unreported_end();

}  // namespace abreast::guest
