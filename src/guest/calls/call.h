// How a table of system calls passes on the registers.
#pragma once

#include <cstddef>
#include <utility>

namespace abreast::guest {

// Calls `function` with as many of the registers as it takes.
template <typename... Parameters>
[[nodiscard]] long call(long (*function)(Parameters...), const long* arguments) {
  return [&]<size_t... kIndex>(std::index_sequence<kIndex...>) {
    return function((Parameters)arguments[kIndex]...);
  }
  (std::index_sequence_for<Parameters...>());
}

}  // namespace abreast::guest

#define ABREAST_SERVE(name) \
  case SYS_##name:          \
    return call(sys_##name, arguments)
