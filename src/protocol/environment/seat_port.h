// Small messages between the machines of a service, whatever their roles and whatever links they
// have. Each arrives as Node::on_seat_message(). An address is a machine's Settings::link_address.
#pragma once

#include <string>
#include <vector>

#include "base/bytes.h"

namespace abreast::replica {

inline constexpr size_t kLongestSeatMessage = 16384;

class SeatPort {
 public:
  virtual ~SeatPort() = default;

  // Keeps a connection open to each of these, and to no others. Any machine that has dialled this
  // one is heard too, and can be answered.
  virtual void set_seat_addresses(const std::vector<std::string>& /*addresses*/) {}
  // It may be lost, late or overtaken, but it never waits behind an image or a tail.
  virtual void send_to_seat(const std::string& /*address*/, Bytes /*message*/) {}
};

}  // namespace abreast::replica
