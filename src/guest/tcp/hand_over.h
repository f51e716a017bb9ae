// Sockets on their way from one runtime to the next build's: see state_records.h.
#pragma once

#include "guest/state_records.h"
#include "guest/tcp/stack.h"

namespace abreast::guest::tcp {

// All that the store of descriptors doesn't hold. For those, see TcpSocket::hand_over().
void hand_over_unstored(Stack& stack, state::Writer& writer);

// The connections that the server has open, and has not stored.
uint32_t count_left_open(const Stack& stack);
// Connections with other machines that neither side has begun to close.
uint32_t count_unfinished(const Stack& stack);

// Rebuilds sockets in a stack that has taken no batch yet. It sends nothing.
class Heir {
 public:
  explicit Heir(Stack& stack) : stack_(stack) {}

  // False if the record is not about sockets.
  bool take(const state::Record& record);
  // Ends the latest socket, and gives it if it is the store's.
  TcpSocket* finish(const state::Holder& holder);

 private:
  Stack& stack_;
  TcpSocket* socket_ = nullptr;  // one of the next two
  Listener* listener_ = nullptr;
  Connection* connection_ = nullptr;
};

}  // namespace abreast::guest::tcp
