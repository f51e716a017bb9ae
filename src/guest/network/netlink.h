// As much of rtnetlink(7) as it takes to list interfaces and their addresses. Those never change,
// so a socket that subscribes to changes hears nothing.
#pragma once

namespace abreast::guest {

// Gives a descriptor. The arguments are those of socket().
[[nodiscard]] long open_netlink_socket(int type, int protocol);

}  // namespace abreast::guest
