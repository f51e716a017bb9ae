// Timers that send signals, on the agreed clock. Processor time passes just as that clock does.
#pragma once

#include <sys/time.h>

#include <csignal>
#include <ctime>

namespace abreast::guest {

// For a process that ends.
void delete_alarms();
// Only those of timer_create().
void delete_created_alarms();

long sys_alarm(unsigned seconds);
long sys_setitimer(int which, const itimerval* setting, itimerval* previous);
long sys_getitimer(int which, itimerval* setting);

long sys_timer_create(clockid_t clock, const sigevent* event, int* id);
long sys_timer_settime(int id, int flags, const itimerspec* setting, itimerspec* previous);
long sys_timer_gettime(int id, itimerspec* setting);
long sys_timer_getoverrun(int id);
long sys_timer_delete(int id);

}  // namespace abreast::guest
