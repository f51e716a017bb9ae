// The real timers that take a thread's turn away. All their state is this machine's.
//
// The watchdog counts the processor time that the guest uses, and is wound up again every so often.
// So while batches flow it never ticks, and costs one system call in each 10 ms.
#pragma once

#include <csignal>

#include "guest/core/clock.h"
#include "guest/core/cores.h"
#include "guest/core/machine.h"
#include "guest/core/slots.h"

namespace abreast::guest::watchdog {

inline constexpr int kSignal = cores::kInterruptSignal;
inline constexpr int64_t kTickNs = 10 * kMillisecond;

void create();
void wind_up();
// Each vessel has timers of its own, which must run only while it holds the baton.
void before_sleep();
void after_waking();

// A restore can take the clock back.
inline void wind_up_if_due() {
  if (static_cast<uint64_t>(now_ns() - machine().wound_at_ns) >= kTickNs) wind_up();
}

inline void begin_batch() {
  Machine::Watchdog& state = machine().watchdog;
  wind_up_if_due();
  if (cores::are_several()) machine().progressed_at_ticks = ticks();
  if (slots::are_several()) state.batch_began_at_ns = real_time_ns();
  state.ticks = 0;
  state.wants_turn = false;
}

// False while input is waiting, unless that has kept the busy threads waiting for long enough.
bool short_turn_is_due();
void begin_short_turn();
void end_short_turns();

}  // namespace abreast::guest::watchdog
