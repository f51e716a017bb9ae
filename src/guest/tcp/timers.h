// A connection has two kinds of timer. Those for transmission decide when packets are sent, and
// differ between twins. That for its lifetime decides when it is given up, which the server can
// see, so it depends only on what the twins agree on.
#pragma once

#include "guest/tcp/client_budgets.h"
#include "guest/tcp/delivery_clock.h"
#include "guest/tcp/repeat_budget.h"
#include "guest/tcp/roll_call.h"
#include "guest/tcp/timer_wheel.h"

namespace abreast::guest::tcp {

inline constexpr int64_t kTransmissionTickNs = 10 * kMillisecond;

class Timers {
 public:
  // Starts or stops the retransmission and delayed-ACK timers, to suit what is outstanding.
  void arm_for_transmission(Connection& connection);
  // The client has acknowledged so many whole segments, and each earns its connection two more
  // repeats by timer. A byte now and then earns none. Call it before the timer is restarted.
  void credit_acknowledged(Connection& connection, int segments);
  // The segment that was being timed has been acknowledged. Call it before the timer is restarted.
  void note_delivery(const Connection& connection, int64_t sent_ns);
  // Something new has been acknowledged. The timer starts afresh when it is next armed.
  void note_progress(Connection& connection);

  void schedule_lifetime_check(Connection& connection);
  void begin_roll_call(const Stack& stack) { roll_call_.begin(stack); }

  // See wire::Batch::kBacklog.
  void fire(Stack& stack, bool backlog);
  int64_t next_ns() const;

 private:
  int64_t retransmission_timeout_ns(const Connection& connection) const;
  bool holds_back_repeat(const Connection& connection, bool backlog) const;
  bool may_repeat_to_silent_client(const Connection& connection);
  void remind_of_transmission(Connection& connection, int64_t due_ns);
  void notice_end_of_outage(Connection& connection) const;
  void check_transmission(Connection& connection, bool backlog);

  RepeatBudget repeat_budget_;
  RollCall roll_call_;
  TimerWheel<kTransmissionTickNs, &WheelTicks::transmission> transmission_wheel_;
  TimerWheel<kSecond, &WheelTicks::lifetime> lifetime_wheel_;
  // Apart from the stack's, so that an address's silent connections can't hinder its others.
  ClientBudgets silent_client_budgets_;
  DeliveryClock delivery_clock_;
};

// Like Timers::note_progress(), but it also forgets the backoff: whatever kept the ACKs away, it
// was not a full network.
void restart_retransmission_timer(Connection& connection);
// Its client has acknowledged nothing for longer than any single failure lasts, and more than a few
// segments wait for it.
bool is_silent_download(const Connection& connection);
// Like restart_retransmission_timer(), but it still counts as silent.
void restart_silent_timer(Connection& connection);

// Whether only an ACK of something new is a sign of life.
bool awaits_progress(const Connection& connection);
void note_sign_of_life(Connection& connection);

}  // namespace abreast::guest::tcp
