// The options of a UDP socket. Each is a number.
#pragma once

#include "guest/files/socket.h"

namespace abreast::guest::udp {

class Options {
 public:
  Options();

  [[nodiscard]] long set(int level, int name, Bytes value);
  // Nothing for one that is not supported.
  std::optional<int> get(int level, int name) const;
  bool is_on(int level, int name) const { return get(level, name).value_or(0) != 0; }

 private:
  std::array<int, 24> values_{};
};

}  // namespace abreast::guest::udp
