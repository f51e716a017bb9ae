// Connections that the server opens itself, up to the end of their handshakes.
#pragma once

#include "guest/tcp/connection.h"
#include "guest/tcp/segment.h"

namespace abreast::guest::tcp {

class Dialler {
 public:
  // Sends a SYN, from any port if the tuple's own is 0. The server holds the new connection.
  // Gives a negated errno if it can't.
  [[nodiscard]] long dial(Stack& stack, wire::Tuple tuple, Connection*& made);
  // The connection was dialled, and is leaving the table.
  void free_port(const Connection& connection) { count_port(connection.incarnation(), -1); }
  // These three are for a hand-over.
  void take_port(const Connection& connection) { count_port(connection.incarnation(), +1); }
  Bytes counts() const { return bytes_of(counts_); }
  void restore_counts(Bytes bytes) {
    counts_ = Reader(bytes).take<decltype(counts_)>().value_or(counts_);
  }

 private:
  static constexpr int kCountBits = 44;
  static constexpr size_t kCounts = 1 << (wire::kDialLeapShift - kCountBits);

  void count_port(wire::Incarnation name, int change);

  // Each destination counts its dials, and the count gives both the port and the name (much as in
  // RFC 6056, 3.3.4). So twins agree on them in whatever order they dial different places, and a
  // port comes round again only after all the others. The counts are in the image: a promoted
  // backup goes on from beyond every SYN that was released.
  std::array<uint64_t, kCounts> counts_{};
  // Destinations that share a count are added together, so the gauge errs on the high side.
  std::array<uint32_t, kCounts> ports_in_use_{};
};

// A segment with an ACK, for a connection that is dialling. Any payload is ignored.
void receive_answer(Connection& connection, const Segment& answer);

}  // namespace abreast::guest::tcp
