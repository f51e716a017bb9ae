#include "guest/signals/alarms.h"

#include <climits>

#include "guest/core/gauges.h"
#include "guest/core/process.h"
#include "guest/core/window.h"
#include "guest/signals/signals.h"
#include "guest/threads/bad_pointers.h"

namespace abreast::guest {

constexpr size_t kMaxAlarms = row_of(Limit::kTimers).most;

struct Alarm final : Timer, heap::Allocated {
  void fire(uint64_t expirations) override {
    Thread* thread = thread_id == 0 ? nullptr : find_thread(thread_id);
    if (details.si_signo == 0 || (thread_id != 0 && thread == nullptr)) return;
    bool counts = details.si_code == SI_TIMER;
    if (counts) details.si_overrun = std::min<uint64_t>(expirations - 1, INT_MAX / 2);
    const ActingAs owner(*process);
    const siginfo_t* sent = send_signal(details, thread);
    if (counts) overrun = sent->si_overrun;
  }

  Process* process = running_process;
  clockid_t clock = CLOCK_MONOTONIC;
  siginfo_t details{};  // no signal is sent if its number is 0
  int thread_id = 0;    // 0 for the process
  int overrun = 0;
};

struct Alarms {
  std::array<Alarm, ITIMER_PROF + 1> interval_timers;
  std::span<Alarm*> created;  // by their numbers; empty until the first
  int created_ceiling = 0;    // none from here up has been
};

namespace {

Alarms& alarms() {
  Alarms*& own = this_process().alarms;
  if (own == nullptr) own = window::make_for_runtime<Alarms>();
  return *own;
}

Alarm* interval_timer(int which) {
  constexpr std::array kSignals = {SIGALRM, SIGVTALRM, SIGPROF};
  if (which < ITIMER_REAL || which > ITIMER_PROF) return nullptr;
  Alarm& alarm = alarms().interval_timers[which];
  alarm.details = {.si_signo = kSignals[which], .si_code = SI_KERNEL};
  return &alarm;
}

Alarm* find_created(int id) {
  return static_cast<size_t>(id) < alarms().created.size() ? alarms().created[id] : nullptr;
}

}  // namespace

void delete_alarms() {
  if (this_process().alarms == nullptr) return;
  for (Alarm& alarm : alarms().interval_timers) (void)alarm.set(alarm.clock, false, {}, nullptr);
  delete_created_alarms();
}

void delete_created_alarms() {
  if (this_process().alarms == nullptr) return;
  for (int id = 0; id < alarms().created_ceiling; ++id) sys_timer_delete(id);
}

long sys_alarm(unsigned seconds) {
  itimerval setting{.it_value = {.tv_sec = seconds}};
  itimerval previous{};
  sys_setitimer(ITIMER_REAL, &setting, &previous);
  int64_t left_ns = to_nanoseconds(previous.it_value);
  return left_ns == 0 ? 0 : std::max<int64_t>((left_ns + kSecond / 2) / kSecond, 1);
}

long sys_setitimer(int which, const itimerval* setting, itimerval* previous) {
  Alarm* alarm = interval_timer(which);
  if (alarm == nullptr) return -EINVAL;
  itimerval wanted = setting != nullptr ? *setting : itimerval{};
  if (previous != nullptr) sys_getitimer(which, previous);
  return alarm->set(alarm->clock, false,
                    {to_timespec(wanted.it_interval), to_timespec(wanted.it_value)}, nullptr);
}

long sys_getitimer(int which, itimerval* setting) {
  Alarm* alarm = interval_timer(which);
  if (alarm == nullptr) return -EINVAL;
  *setting = {.it_interval = to_timeval(to_nanoseconds(alarm->setting().it_interval)),
              .it_value = to_timeval(to_nanoseconds(alarm->setting().it_value))};
  return 0;
}

long sys_timer_create(clockid_t clock, const sigevent* event, int* id) {
  if (!is_clock(clock)) return -EINVAL;
  if (!gauge(Limit::kTimers).has_room()) return refuse_at(Limit::kTimers, "timer_create", EAGAIN);
  if (alarms().created.empty()) {
    alarms().created = {static_cast<Alarm**>(window::take_for_runtime(kMaxAlarms * sizeof(void*))),
                        kMaxAlarms};
  }
  auto slot = std::ranges::find(alarms().created, nullptr);
  int number = slot - alarms().created.begin();
  sigevent usual{.sigev_value = {.sival_int = number}, .sigev_signo = SIGALRM};
  if (event == nullptr) event = &usual;
  bool silent = event->sigev_notify == SIGEV_NONE;
  int thread_id = event->sigev_notify == SIGEV_THREAD_ID ? event->_sigev_un._tid : 0;
  if (!silent && (event->sigev_signo < 1 || event->sigev_signo > kLastSignal)) return -EINVAL;
  if (event->sigev_notify == SIGEV_THREAD_ID) {
    const Thread* thread = find_thread(thread_id);
    if (thread == nullptr || thread->process != running_process) return -EINVAL;
  }
  touch_for_writing(*id);

  Alarm& alarm = *(*slot = new Alarm);
  ++gauge(Limit::kTimers).used;
  alarms().created_ceiling = std::max(alarms().created_ceiling, number + 1);
  alarm.clock = clock;
  alarm.thread_id = thread_id;
  alarm.details = {.si_signo = silent ? 0 : event->sigev_signo, .si_code = SI_TIMER};
  alarm.details.si_timerid = *id = number;
  alarm.details.si_value = event->sigev_value;
  return 0;
}

long sys_timer_settime(int id, int flags, const itimerspec* setting, itimerspec* previous) {
  Alarm* alarm = find_created(id);
  if (alarm == nullptr) return -EINVAL;
  return alarm->set(alarm->clock, (flags & TIMER_ABSTIME) != 0, *setting, previous);
}

long sys_timer_gettime(int id, itimerspec* setting) {
  Alarm* alarm = find_created(id);
  if (alarm == nullptr) return -EINVAL;
  *setting = alarm->setting();
  return 0;
}

long sys_timer_getoverrun(int id) {
  Alarm* alarm = find_created(id);
  return alarm == nullptr ? -EINVAL : alarm->overrun;
}

long sys_timer_delete(int id) {
  if (find_created(id) == nullptr) return -EINVAL;
  delete std::exchange(alarms().created[id], nullptr);
  --gauge(Limit::kTimers).used;
  return 0;
}

}  // namespace abreast::guest
