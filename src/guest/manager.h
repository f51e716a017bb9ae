// What the server's environment says of its service manager, which the runtime plays.
#pragma once

#include <array>
#include <string_view>

namespace abreast::guest {

inline constexpr std::string_view kNotifySocket = "@abreast/notify";
inline constexpr size_t kMaxStoredDescriptors = 1 << 24;

// An environment can't grow once the process exists. So the host sets these, empty, and the runtime
// puts LISTEN_FDS, LISTEN_PID and LISTEN_FDNAMES in their places if it has anything to pass on.
inline constexpr std::array<std::string_view, 3> kSpareVariables = {
    "ABREAST_SPARE_1=", "ABREAST_SPARE_2=", "ABREAST_SPARE_3="};

}  // namespace abreast::guest
