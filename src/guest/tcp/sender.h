// Decides when connections send, and send again.
#pragma once

#include "guest/tcp/connection.h"
#include "guest/tcp/connection_block.h"

namespace abreast::guest::tcp {

class Sender {
 public:
  // Has flush() visit the connection, which must have been noted.
  void flush_later(Connection& connection);
  void flush();

  // See wire::Batch::kResend.
  void resend_everything(Stack& stack, bool reports_idle);
  // When that was last done, which is when the last failure ended.
  int64_t last_resend_ns() const { return resent_at_ns_; }

 private:
  ConnectionBlock* first_changed_ = nullptr;
  ConnectionBlock* last_changed_ = nullptr;
  int64_t resent_at_ns_ = 0;
};

// For when nothing was acknowledged in time: resends the first segment, or probes a shut window.
// The connection must be in focus.
void retransmit(Connection& connection);

}  // namespace abreast::guest::tcp
