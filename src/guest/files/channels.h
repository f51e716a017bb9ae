// The ways in which a server talks to itself.
#pragma once

namespace abreast::guest {

long sys_eventfd(unsigned count);
long sys_eventfd2(unsigned count, int flags);
long sys_pipe(int* fds);
long sys_pipe2(int* fds, int flags);

}  // namespace abreast::guest
