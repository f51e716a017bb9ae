// Keeps the image within what the host has last allowed: see daemon/loop/memory_watch.h.
//
// Linux can't refuse a touch. So each core looks at the image on a real timer, and stands still
// while that is too large. The server sees nothing of this but a slow machine.
#pragma once

#include <csignal>

namespace abreast::guest::allowance {

inline constexpr int kSignal = SIGVTALRM;

// On each core, once kSignal is caught.
void start_looking();
// For the handler of kSignal. It touches neither the image nor libc.
void look();

}  // namespace abreast::guest::allowance
