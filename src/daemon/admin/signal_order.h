// An operator's signal for the server, on its way through the admin socket.
#pragma once

#include <optional>
#include <string>
#include <string_view>

#include "protocol/wire/guest_records.h"

namespace abreast::admin {

struct SignalOrder {
  // `name` is such as HUP or SIGHUP. Both throw Error if that can't be given, or the id is 0.
  static SignalOrder parse(std::string_view name, uint64_t id);
  static std::optional<SignalOrder> from_command(const std::string& command);

  std::string name() const;
  std::string command() const;
  // The guest knows an order by this alone, so it differs for each signal that has the same id.
  uint64_t key() const;
  wire::Order order() const {
    return {.kind = wire::Order::kSignal, .signal = signal, .value = key()};
  }

  uint8_t signal = 0;
  uint64_t id = 0;
  bool only_asks = false;  // what has become of that id
};

}  // namespace abreast::admin
