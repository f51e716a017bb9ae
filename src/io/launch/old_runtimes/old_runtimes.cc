#include "io/launch/old_runtimes/old_runtimes.h"

#include <algorithm>
#include <array>

namespace abreast::launch {

// A change that only lets the interface grow adds the previous release's here: see
// docs/internals/compatibility.md.
std::span<const Runtime> old_runtimes() {
  static const std::array kAll{runtime_of_0_1_0(), runtime_of_0_2_0()};
  return kAll;
}

Runtime runtime_with(std::string_view interface) {
  const auto found = std::ranges::find(old_runtimes(), interface, &Runtime::interface);
  return found != old_runtimes().end() ? *found : Runtime{};
}

}  // namespace abreast::launch
