// Unix datagram sockets. All that they can reach is NOTIFY_SOCKET: see sd_notify(3).
#pragma once

namespace abreast::guest {

// Gives a descriptor. `type` is that of socket().
[[nodiscard]] long open_notify_socket(int type);

}  // namespace abreast::guest
