// Decides when connections send, and send again.
#pragma once

#include "guest/core/timer.h"
#include "guest/tcp/connection.h"

namespace abreast::guest::tcp {

class Sender {
 public:
  // Has flush() visit the connection.
  void flush_later(Connection& connection) {
    if (!connection.flush_link.is_linked()) changed_.push_back(connection);
  }
  void flush();

  // See wire::Batch::kResend. `last_batch_ns` is the stamp of the batch before.
  void resend_everything(Stack& stack, bool reports_idle, int64_t last_batch_ns);
  // When that was last done, which is when the last failure ended.
  int64_t last_resend_ns() const { return resent_at_ns_; }
  // Asks for a batch once the client has surely been told. Otherwise an idle guest would take all
  // of its rest for an outage.
  void note_reopened_window();

 private:
  class Reminder final : public Timer {
    void fire(uint64_t) override {}
    bool keeps_house() const override { return true; }
  };

  Reminder reminder_;
  Reminder repeats_in_doubt_;  // while it is set, the outage counts as going on
  int64_t outage_began_ns_ = 0;
  List<Connection, &Connection::flush_link> changed_;
  int64_t resent_at_ns_ = 0;
};

// For when nothing was acknowledged in time: resends the first segment, or probes a shut window.
// The connection must be in focus.
void retransmit(Connection& connection);

}  // namespace abreast::guest::tcp
