// Fetches what packets will need into the cache, while earlier ones are being received.
//
// A packet leads through four objects, each found in the last and each likely to be far from the
// processor. So it passes four steps, a few packets apart, and none of them has to wait.
#pragma once

#include <array>

#include "base/bytes.h"
#include "protocol/wire/address.h"

namespace abreast::guest::tcp {

class Connection;
class Table;

class Lookahead {
 public:
  static constexpr size_t kMaxPackets = 64;

  // The table and the packets must outlive it.
  Lookahead(const Table& table, std::span<const Bytes> packets);

  // Call before receiving each packet. Gives the table's hash of that one's tuple.
  uint64_t advance();

 private:
  // Only ever a hint. The connection may have ended by the next step, but stays readable.
  struct Trail {
    wire::Tuple tuple;
    uint64_t hash;
    const Connection* connection;
  };
  static constexpr size_t kTrails = 16;

  void take_steps();
  template <typename Step>
  void take_step(size_t step, Step on_trail);

  const Table& table_;
  std::span<const Bytes> packets_;
  std::array<Trail, kTrails> trails_;
  size_t time_ = 0;
};

}  // namespace abreast::guest::tcp
