#include "guest/threads/watchdog.h"

#include "guest/core/kernel.h"
#include "guest/core/own_timer.h"

namespace abreast::guest::watchdog {
namespace {

constexpr int64_t kShortTurnNs = kMillisecond;
// Each vessel's timer counts only its own time, so many could take a turn each without a tick.
constexpr int64_t kLongestBatchOfVesselsNs = 10 * kTickNs;

void set_timer(int timer, int64_t first_ns, int64_t interval_ns) {
  itimerspec setting{.it_interval = to_timespec(interval_ns), .it_value = to_timespec(first_ns)};
  or_die(kernel(SYS_timer_settime, timer, 0, &setting, nullptr), "set a timer");
}

}  // namespace

void create() {
  create_own_timer(CLOCK_THREAD_CPUTIME_ID, kSignal, machine().batch_timer);
  // A timer of processor time is only as fine as the kernel's tick.
  create_own_timer(CLOCK_MONOTONIC, kSignal, machine().turn_timer);
}

void wind_up() {
  machine().wound_at_ns = now_ns();
  set_timer(machine().batch_timer, 2 * kTickNs, kTickNs);
}

void before_sleep() {
  if (machine().watchdog.has_short_turns) set_timer(machine().turn_timer, 0, 0);
}

void after_waking() {
  wind_up_if_due();
  Machine::Watchdog& state = machine().watchdog;
  if (state.has_short_turns) return begin_short_turn();
  if (!chance::is_replay() && real_time_ns() > state.batch_began_at_ns + kLongestBatchOfVesselsNs)
    state.wants_turn = true;
}

bool short_turn_is_due() {
  return machine().input.empty() ||
         real_time_ns() >= machine().watchdog.turns_ended_at_ns + kShortTurnNs;
}

void begin_short_turn() {
  set_timer(machine().turn_timer, kShortTurnNs, kShortTurnNs);
  machine().watchdog.wants_turn = false;
  machine().watchdog.has_short_turns = true;
}

void end_short_turns() {
  set_timer(machine().turn_timer, 0, 0);
  machine().watchdog.has_short_turns = false;
  machine().watchdog.turns_ended_at_ns = real_time_ns();
}

}  // namespace abreast::guest::watchdog
