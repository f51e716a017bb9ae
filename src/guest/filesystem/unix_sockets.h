// Unix stream sockets, by which a server can reach only itself. Their names are in the image.
#pragma once

namespace abreast::guest {

// Gives a descriptor. `type` is that of socket().
[[nodiscard]] long open_unix_socket(int type);
long sys_socketpair(int family, int type, int protocol, int* fds);

}  // namespace abreast::guest
