// TCP, and its state but for the sockets themselves. Each of those knows its stack. A guest has
// only one, which core 0 runs.
#pragma once

#include "guest/tcp/client_budgets.h"
#include "guest/tcp/dial.h"
#include "guest/tcp/flight_budget.h"
#include "guest/tcp/listener.h"
#include "guest/tcp/output.h"
#include "guest/tcp/sender.h"
#include "guest/tcp/table.h"
#include "guest/tcp/timers.h"

namespace abreast::guest::tcp {

class Stack {
 public:
  // Call once entropy has been seeded.
  void start();

  bool is_listening() { return ports.has_listener(); }

  // Reads the batch's packets from the ring, and fires the timers that its stamp has made due.
  void take_packets(const wire::Batch& batch);
  // Sends what can be sent on every connection that has changed since the last call.
  void flush() { sender.flush(); }
  // For a revival or a restart. The server reads nothing more from any connection.
  void reset_everything() const;
  int64_t next_timer_ns() const { return timers.next_ns(); }

  // Its parts, for this folder alone. Those that every request writes to come first, on one page.
  size_t segment_count = 0;  // unacknowledged, of all connections. Twins differ in this
  Output output;
  Sender sender;
  int64_t last_batch_ns = 0;
  FlightBudget flight_budget;
  Table table;
  Ports ports;
  Timers timers;
  ClientBudgets client_budgets;
  Dialler dialler;
  ConnectionQueue left_open;  // by the last build as it ended. The first batch closes them

 private:
  size_t take_some_packets(size_t most);
  void close_left_open();
};

Stack& only_stack();

}  // namespace abreast::guest::tcp
