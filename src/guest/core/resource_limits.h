// The server's own limits, of setrlimit(). As for an unprivileged process on Linux, it may lower a
// hard limit but never raise one. They are in the image.
#pragma once

#include <sys/resource.h>

namespace abreast::guest {

// Whatever owns a resource checks this before it hands out more.
rlim_t soft_limit(int resource);

// Call when the operator has moved max_descriptors. RLIMIT_NOFILE follows it, but never above what
// the server has lowered it to, since a server that does so sizes its tables by that.
void apply_descriptor_limit();

long sys_getrlimit(unsigned resource, rlimit* limit);
long sys_setrlimit(unsigned resource, const rlimit* limit);

}  // namespace abreast::guest
