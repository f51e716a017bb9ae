// How far the server is in giving way to another build, or in taking over from one.
#pragma once

#include "protocol/wire/guest_records.h"

namespace abreast::guest {

inline wire::ServerPhase server_phase = wire::ServerPhase::kServing;
inline int server_exit_status = 0;  // as a shell shows it
// The host will roll the guest back, so not even a crash of the server may end its process.
inline bool is_rehearsing = false;

inline bool server_has_ended() { return server_phase == wire::ServerPhase::kEnded; }

// Call it where the server's process would end. If it was told to, only its threads stop, for good.
void end_server_if_told(int exit_status);

}  // namespace abreast::guest
